description: Every collector is paused until long after the deadline. No verdict may suspect a switch.

cluster: {switch_process_count: 2, attachment_period: 5s}

defaults:
  traffic: {packets_per_second: 10, replies: true}
  trace: {window: 10s, deadline: 20s, directions: both}

flows:
  - name: outbound
    description: a sample that its first grant covers can still end in no_loss
    arrivals: [{duration: 4s, count: 60, pattern: steady}]
    path: [host-1, router-1, router-2, host-2]
    expect: &outage {outcome: inconclusive, reason: tracer_unavailable, alternative: {outcome: no_loss}}

  - name: submitted-during-the-pause
    arrivals: [{start: 5s, duration: 1s, count: 15, pattern: steady}]
    path: [host-1, router-1, router-2, host-2]
    expect: {outcome: inconclusive, reason: tracer_unavailable}

  - name: inbound
    description: the flow starts and ends during the pause
    arrivals: [{duration: 4s, count: 40, pattern: steady}]
    path: [outside, {switches: [gateway-1, gateway-2]}, router-3, host-3]
    traffic: {start: 3s, duration: 5s}
    expect: *outage

faults:
  - {kind: pause, collector: all, start: 3s, duration: 50s}
