description: >
  The fleet, paths, faults and delays of peak with 100 traces a second, on the networks that clouds ship. Packets
  have 1,450 bytes. Only the Geneve links of the group mixed have space for the 16-byte mark.

cluster:
  controller_count: 3
  collector_count: 3
  switch_process_count: 20
  attachment_period: 30s

fleet:
  hypervisor_count: 40000
  router_count: 360
  nat_count: 100
  load_balancer_count: 80
  gateway_count: 60
  vm_count: 3000000
  tenant_count: 30000
  tenant_skew: 1.0
  gateway_skew: 0.8

switches:
  arming_delay: {p50: 1500ms, p99: 5s}
  record_delay: {p50: 200ms, p99: 2s}

defaults:
  traffic: {pattern: steady, packets_per_second: 12, sizes: [1450]}
  trace: {packet_cap: 300, marks_per_second: 10, window: 60s, deadline: 300s, directions: forward}

faults:
  - {kind: swap_ids, switch: all, role: nat}

flows:
  - &vxlan
    name: vxlan
    overlay: {links: [vxlan], mtu: 1450}
    arrivals: [{duration: 220s, per_second: 25}]
    path_mix:
      - {weight: 25, path: [hypervisor, router, router, hypervisor]}
      - {weight: 10, path: [hypervisor, router, {role: router, branch_count: 2}, router, hypervisor]}
      - {weight: 15, path: [hypervisor, router, nat, router, gateway, outside]}
      - {weight: 15, path: [hypervisor, router, router, load_balancer, router, {role: hypervisor, branch_count: 3}]}
      - {weight: 5, path: [hypervisor, router, load_balancer, router, {same_as_first: true}]}
      - {weight: 10, path: [outside, gateway, router, load_balancer, router, hypervisor]}
      - {weight: 10, path: [hypervisor, router, router, nat, router, router, hypervisor]}
      - {weight: 10, path: [hypervisor, router, nat, router, router, load_balancer, router, hypervisor]}
    fault_mix:
      - {weight: 40} # Healthy.
      - {weight: 4, faults: [{kind: acl_deny, hop: first, rule_id: "100"}]}
      - {weight: 8, faults: [{kind: acl_deny, hop: last, rule_id: "120"}]}
      - {weight: 4, faults: [{kind: logged_drop, hop: middle, reason: no_route}]}
      - {weight: 4, faults: [{kind: exhaust_queue, hop: random, queue: transmit, probability: 0.3}]}
      - {weight: 5, faults: [{kind: silent_drop, hop: random}]}
      - {weight: 5, faults: [{kind: link_drop, hop: random}]}
      - {weight: 8, faults: [{kind: silent_drop, hop: random, probability: 0.15}]}
      - {weight: 8, faults: [{kind: link_drop, hop: random, probability: 0.3}]}
      - {weight: 4, faults: [{kind: link_drop, hop: random, probability: 0.02}]}
      - weight: 10
        faults:
          - {kind: silent_drop, hop: random, probability: 0.2}
          - {kind: link_drop, hop: random, probability: 0.25}
  - {<<: *vxlan, name: geneve-full-mtu, overlay: {links: [geneve], mtu: 1450}}
  - {<<: *vxlan, name: mixed, overlay: {links: [vxlan, geneve, vxlan_gpe], mtu: 1470}}
  # Bulk TCP over plain VXLAN. The first and the last hop mark and count as the Linux agent does.
  - <<: *vxlan
    name: offload
    traffic: {pattern: burst, burst_size: 8, packets_per_second: 80}
    faults:
      - {kind: use_offload, hop: first}
      - {kind: use_offload, hop: last}
      - {kind: retransmit, hop: first, probability: 0.02, delay: {min: 5ms, max: 200ms}}

targets:
  - {key: groups.vxlan.conclusive_share_of_live, min: 0.99}
  - {key: groups.geneve-full-mtu.conclusive_share_of_live, min: 0.99}
  - {key: groups.mixed.conclusive_share_of_live, min: 0.99}
  - {key: groups.offload.conclusive_share_of_live, min: 0.99}
  - {key: wait_p99_s, max: 40}
