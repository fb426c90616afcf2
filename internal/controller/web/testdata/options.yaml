description: Tickets that a default trace of an exact five-tuple does not answer.

cluster: {controller_count: 1, collector_count: 1, switch_process_count: 1, attachment_period: 5s}

defaults:
  traffic: {packets_per_second: 100}

flows:
  - name: healthy
    path: [host-1, router-1, host-2]

  - name: new-connections
    path: [host-1, router-1, host-2]
    traffic: {tcp_flags: [syn, ack, ack, ack, ack, psh+ack, psh+ack, psh+ack, psh+ack, psh+ack]}
    faults: [{kind: logged_drop, hop: router-1, reason: nat_exhausted, tcp_flags: syn}]

  - name: large-packets
    path: [host-1, router-1, host-2]
    traffic: {sizes: [128, 128, 128, 1400]}
    faults: [{kind: silent_drop, hop: router-1, min_size: 1000}]

  - name: slow-hop
    path: [host-1, router-2, host-2]
    faults: [{kind: hop_delay, hop: router-2, delay: 250ms}]

  - name: slow-link
    path: [host-1, router-3, host-2]
    faults: [{kind: link_delay, hop: router-3, delay: 800ms}]

  - name: very-slow-link
    path: [host-1, router-6, host-2]
    faults: [&delay {kind: link_delay, hop: router-6, delay: 750ms}, *delay, *delay, *delay, *delay, *delay, *delay, *delay]

  - name: intermittent
    path: [host-1, router-4, host-2]

  - name: public
    path: [outside, {switch: nat-1, role: nat}, router-1, host-3]
    faults: [{kind: acl_deny, hop: last, rule_id: "22"}]

  - name: dead-router
    path: [host-1, router-5, host-2]
