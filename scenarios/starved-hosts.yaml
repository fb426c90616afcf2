description: >
  Switch processes are paused again and again, and links hold packets for up to 4 times the transit bound, at any time of the
  sample. A link that loses nothing must not be named.

cluster: {switch_process_count: 6, attachment_period: 10s}

fleet: {hypervisor_count: 600, router_count: 30, tenant_count: 100}

switches:
  arming_delay: {p50: 300ms, p99: 1500ms}
  record_delay: {p50: 50ms, p99: 500ms}

defaults:
  traffic: {packets_per_second: 12}
  trace: {packet_cap: 100, marks_per_second: 10, window: 30s, deadline: 90s}

faults:
  - {kind: pause_process, switch: random, start: 5s, duration: {min: 100ms, max: 700ms}, repeat_count: 40, repeat_interval: 1s}

# The delays of several link_delay faults add up, so a repeated one exceeds the transit bound.
flows:
  - name: healthy
    arrivals: &arrivals [{duration: 30s, per_second: 3}]
    path: &path [hypervisor, router, router, hypervisor]
    expect: {outcome: no_loss}

  - name: abrupt-delay
    arrivals: *arrivals
    path: *path
    faults: [{kind: link_delay, hop: 2, delay: 750ms, start: 9s, repeat_count: 4, repeat_interval: 1ms}]

  - name: gradual-delay
    arrivals: *arrivals
    path: *path
    faults: [{kind: link_delay, hop: 2, delay: 100ms, start: 8s, repeat_count: 30, repeat_interval: 200ms}]

  # Every packet also waits in the receiver's queue, as on a machine that is short of processor time.
  - name: delay-and-backlog
    arrivals: *arrivals
    path: *path
    faults:
      - {kind: link_delay, hop: 2, delay: 750ms, start: 4s, repeat_count: 3, repeat_interval: 1ms}
      - {kind: exhaust_queue, hop: last, queue: receive, capacity: 1000, packets_per_second: 5, duration: 1s}
      - {kind: exhaust_queue, hop: last, queue: receive, capacity: 1000, packets_per_second: 11.8}

  - name: rare-delay
    arrivals: *arrivals
    path: *path
    faults:
      - {kind: link_delay, hop: 1, delay: 900ms, probability: 0.07, repeat_count: 2, repeat_interval: 1ms}

  # No marked packet arrives until a total loss would have ended the trace.
  - name: delay-from-the-start
    arrivals: *arrivals
    path: *path
    traffic: {packets_per_second: 100, start: 2s}
    trace: {marks_per_second: 100}
    faults: [{kind: link_delay, hop: 1, delay: 950ms, repeat_count: 4, repeat_interval: 1ms}]

  - name: loss-and-gradual-delay
    arrivals: *arrivals
    path: *path
    faults:
      - {kind: link_drop, hop: 2, probability: 0.2}
      - {kind: link_delay, hop: 2, delay: 100ms, start: 8s, repeat_count: 30, repeat_interval: 200ms}

  - name: loss
    arrivals: *arrivals
    path: *path
    faults: [{kind: link_drop, hop: 2, probability: 0.2}]
    expect: {outcome: dropped}
