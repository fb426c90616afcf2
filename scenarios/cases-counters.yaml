description: Loss that is too rare for a sample, and paths on which some agents have no flow counters.

# In one process a guest cannot outrun the switches, so no socket overflows on a busy machine.
cluster: {controller_count: 1, switch_process_count: 1, attachment_period: 5s}

flows:
  - name: rare-loss-in-a-hop
    description: 5,000 packets a second, of which a router loses 0.1%
    path: [host-1, router-1, {switch: nat-1, role: nat}, host-2]
    traffic: {packets_per_second: 5000}
    faults: [{kind: silent_drop, hop: router-1, probability: 0.001}]
    expect: {excluded_outcome: no_loss, missing_at: router-1, min_missing_count: 10, coverage: counts_complete}

  - name: rare-loss-on-a-link
    description: the same on a link behind a NAT
    arrivals: [{start: 15s}]
    path: [host-3, {switch: nat-2, role: nat}, router-2, host-4]
    traffic: {packets_per_second: 5000}
    faults: [{kind: link_drop, hop: nat-2, probability: 0.001}]
    expect: {excluded_outcome: no_loss, missing_before: router-2, min_missing_count: 10, coverage: counts_complete}

  - name: counts-balance
    description: branches, a load balancer, fragments and replies, and nothing is lost
    path: [host-5, {switches: [router-3, router-4]}, {switch: lb-1, role: load_balancer}, router-5, {switches: [host-6, host-7]}]
    traffic: {packets_per_second: 100, source_port_count: 4, replies: true, sizes: [128, 1400]}
    trace: {directions: both}
    faults: [{kind: fragment, hop: router-5, mtu: 1000}]
    expect: {outcome: no_loss}

  - name: uncounted-router
    description: the ends of the path count, although an agent between them does not
    path: [host-8, router-6, host-9]
    faults: [{kind: omit_capabilities, hop: router-6}]
    expect: {outcome: no_loss, coverage: counts_complete}

  - name: uncounted-path
    description: no agent counts, and the verdict says so
    path: [host-10, router-7, host-11]
    faults: [{kind: omit_capabilities, hop: all}]
    expect: {outcome: no_loss, coverage: counts_absent}

  - name: uncounted-path-with-a-lossy-link
    path: [host-12, router-8, router-9, host-13]
    faults: [{kind: omit_capabilities, hop: all}, {kind: link_drop, hop: router-8, probability: 0.3}]
    expect: {outcome: inconclusive, reason: mark_unverified}

  - name: uncounted-receiver-of-a-dead-link
    path: [host-14, router-10, router-11, host-15]
    faults: [{kind: omit_capabilities, hop: router-11}, {kind: link_drop, hop: router-10}]
    expect: {outcome: dropped, from: router-10, before: router-11}

  - name: mtu-black-hole
    description: a link loses every large packet and no small one, and the trace selects the large ones
    path: [host-16, router-12, router-13, host-17]
    traffic: {packets_per_second: 100, sizes: [128, 1400]}
    trace: {filter: {min_size: 1000}}
    faults: [{kind: link_drop, hop: router-12, min_size: 1000}]
    expect: {outcome: dropped, from: router-12, before: router-13}

  - name: link-loses-new-connections
    path: [host-18, router-14, router-15, host-19]
    traffic: {packets_per_second: 100, tcp_flags: [syn, ack, ack, ack, ack]}
    trace: {filter: {tcp_flags: syn, excluded_tcp_flags: ack}}
    faults: [{kind: link_drop, hop: router-14, tcp_flags: syn}]
    expect: {outcome: dropped, from: router-14, before: router-15}

  - name: selected-packets-lose-their-marks
    description: the large packets are fragmented, and a later link delivers the fragments without their marks
    path: [host-20, router-16, router-17, host-21]
    traffic: {packets_per_second: 100, sizes: [128, 1400]}
    trace: {filter: {min_size: 1000}}
    faults: [{kind: fragment, hop: host-20, mtu: 800}, {kind: strip_mark, hop: router-16, on_link: true}]
    expect: {outcome: inconclusive, reason: mark_lost}
