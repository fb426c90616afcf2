description: Flows whose loss a careless sample misses, each with the right answer.

# In one process a guest cannot outrun the switches, so no socket overflows on a busy machine.
cluster: {controller_count: 1, switch_process_count: 1, attachment_period: 5s}

flows:
  - name: burst-tails-at-a-nic
    description: a NIC's queue keeps 11 packets of each burst of 40
    arrivals: [{duration: 2s, count: 20, pattern: steady}]
    path: [host-1]
    traffic: {pattern: burst, burst_size: 40, packets_per_second: 200}
    faults: [{kind: exhaust_queue, hop: first, queue: vm_nic, capacity: 10, packets_per_second: 400}]
    expect: {outcome: dropped, at: host-1, reason: queue_full, min_lost_share: 0.4, max_lost_share: 0.95}

  - name: burst-tails-at-a-router
    description: a burst of 500 comes every 4 s, and a transmit queue keeps 151
    arrivals: [{duration: 5s, count: 10}]
    path: [host-2, router-1, router-2, host-3]
    traffic: {pattern: burst, burst_size: 500, packets_per_second: 125}
    trace: {marks_per_second: 10}
    faults: [{kind: exhaust_queue, hop: router-1, queue: transmit, capacity: 150, packets_per_second: 1000}]
    expect: {outcome: dropped, at: router-1, reason: queue_full}

  - name: every-fifth-packet
    description: the loss is periodic in packets, and a mark is due for every fifth
    arrivals: [{duration: 2s, count: 10}]
    path: [host-4, router-3, router-4, host-5]
    trace: {marks_per_second: 10}
    faults: [{kind: silent_drop, hop: router-3, packet_interval: 5}]
    expect: {outcome: dropped, at: router-3, max_lost_share: 0.5}

  - name: every-sixth-packet
    description: the rate limit leaves out every sixth packet too, so only the flow counts have the loss rate
    arrivals: [{duration: 2s, count: 5}]
    path: [host-16, router-12, host-17]
    traffic: {packets_per_second: 36}
    faults: [{kind: silent_drop, hop: router-12, packet_interval: 6}]
    expect: {excluded_outcome: no_loss, min_missing_share: 0.14, max_missing_share: 0.18}

  - name: poisson-through-a-short-queue
    description: a queue serves 80% of a Poisson flow, and overflows when the rate limit refuses most marks
    arrivals: [{duration: 2s, count: 5}]
    path: [host-18, router-13, host-19]
    traffic: {pattern: poisson, packets_per_second: 200}
    faults: [{kind: exhaust_queue, hop: router-13, queue: transmit, capacity: 4, packets_per_second: 160}]
    expect: {outcome: dropped, at: router-13, reason: queue_full, min_missing_share: 0.17}

  - name: periodic-outage
    description: a link is down for 30 ms of every 100 ms, and a mark is due every 100 ms
    arrivals: [{duration: 2s, count: 5}]
    path: [host-6, router-5, router-6, host-7]
    traffic: {packets_per_second: 200}
    trace: {marks_per_second: 10}
    faults: [{kind: link_drop, hop: router-5, start: 1ms, duration: 30ms, repeat_count: 400, repeat_interval: 100ms}]
    expect: {outcome: dropped, from: router-5, before: router-6, max_lost_share: 0.6}

  - name: shared-flow
    description: 500 traces compete for the packets of one flow that loses a fifth
    path: [host-8, router-7, router-8, host-9]
    trace: {count: 500, window: 20s, deadline: 60s}
    faults: [{kind: silent_drop, hop: router-7, probability: 0.2}]
    expect: {excluded_outcome: no_loss, mentions: '(?i)competing'}

  - name: only-syns
    description: one packet in ten is a SYN, only those are denied, and the trace asks for them
    path: [host-10, router-9, host-11]
    traffic: {packets_per_second: 100, tcp_flags: [syn, ack, ack, ack, ack, ack, ack, ack, ack, ack]}
    trace: {filter: {tcp_flags: syn, excluded_tcp_flags: ack}}
    faults: [{kind: acl_deny, hop: last, rule_id: "30", tcp_flags: syn}]
    expect: {outcome: denied, at: host-11, rule_id: "30", min_lost_share: 1}

  - name: only-large-packets
    description: large packets vanish in a hop, and the trace asks for them
    path: [host-12, router-10, host-13]
    traffic: {sizes: [128, 128, 128, 1400]}
    trace: {filter: {min_size: 1000}}
    faults: [{kind: silent_drop, hop: router-10, min_size: 1000}]
    expect: {outcome: dropped, at: router-10, min_lost_share: 1}

  - name: loss-that-comes-later
    description: a plain sample would end 20 s before the loss begins
    path: [host-14, router-11, host-15]
    trace: {wait_for_loss: true}
    faults: [{kind: silent_drop, hop: router-11, probability: 0.3, start: 30s}]
    expect: {outcome: dropped, at: router-11}
