description: >
  The reference load during an incident. A third of the traces cross an overloaded NAT gateway, 3% a dead router, and 2%
  a leg that carries no mark. 500 hypervisors reboot, and the busiest collector and then the store's leader are killed.

cluster:
  controller_count: 3
  collector_count: 3
  switch_process_count: 20
  uses_trunks: true
  attachment_period: 30s

fleet:
  hypervisor_count: 40000
  router_count: 359 # And router-360, which is dead.
  nat_count: 99 # And nat-100, which is overloaded.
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
  traffic: {pattern: steady, packets_per_second: 12, sizes: [128, 512, 1400]}
  trace: {packet_cap: 300, marks_per_second: 10, window: 60s, deadline: 300s, directions: forward}

faults:
  - {kind: swap_ids, switch: all, role: nat}
  # The gateway's receive queue loses 10% to 60%. Its agent connections stall, and lose messages.
  - {kind: exhaust_queue, switch: nat-100, queue: receive, duration: 40s, probability: 0.35}
  - {kind: exhaust_queue, switch: nat-100, queue: receive, start: 40s, duration: 40s, probability: 0.1}
  - {kind: exhaust_queue, switch: nat-100, queue: receive, start: 80s, duration: 40s, probability: 0.6}
  - {kind: exhaust_queue, switch: nat-100, queue: receive, start: 120s, duration: 40s, probability: 0.2}
  - {kind: exhaust_queue, switch: nat-100, queue: receive, start: 160s, duration: 40s, probability: 0.5}
  - {kind: exhaust_queue, switch: nat-100, queue: receive, start: 200s, probability: 0.3}
  - {kind: partition, switch: nat-100, start: {min: 1ms, max: 1s}, duration: {min: 100ms, max: 1s}, repeat_count: 130, repeat_interval: 2s}
  - {kind: lose_requests, switch: nat-100, probability: 0.05}
  - {kind: lose_statuses, switch: nat-100, probability: 0.05}
  - {kind: lose_records, switch: nat-100, probability: 0.05}
  - {kind: kill, switch: router-360, start: 1ms}
  - {kind: restart, switch: random, role: hypervisor, count: 100, start: 70s, repeat_count: 5, repeat_interval: 2s, forwarding_gap: 10s, loses_records: true}
  - {kind: kill, collector: busiest, start: 100s, duration: 20s}
  - {kind: kill, controller: leader, start: 140s, duration: 20s}

# 440 traces arrive each second, so that 5,000 mark at once. Of each kind, half trace both directions, and a tenth come
# in 12 bursts a second.
flows:
  - &reference
    name: reference
    arrivals: [{duration: 220s, per_second: 122.1}]
    path_mix:
      - {weight: 25, path: [hypervisor, router, router, hypervisor]}
      - {weight: 10, path: [hypervisor, router, {role: router, branch_count: 2, link: vxlan_gpe}, router, hypervisor]}
      - {weight: 15, path: [hypervisor, router, {role: nat, link: vxlan_gpe}, router, gateway, outside]}
      - {weight: 15, path: [hypervisor, router, router, load_balancer, router, {role: hypervisor, branch_count: 3}]}
      - {weight: 5, path: [hypervisor, router, load_balancer, router, {same_as_first: true}]}
      - {weight: 10, path: [outside, gateway, {role: router, link: vxlan_gpe}, load_balancer, {role: router, link: geneve}, hypervisor]}
      - {weight: 10, path: [hypervisor, router, {role: router, link: vxlan_gpe}, nat, {role: router, link: geneve}, router, hypervisor]}
      - {weight: 10, path: [hypervisor, router, {role: nat, link: vxlan_gpe}, router, {role: router, link: geneve}, load_balancer, router, hypervisor]}
    fault_mix: &fault_mix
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
  - {<<: *reference, name: reference-both, trace: &both {directions: both}, traffic: &replies {replies: true}}
  - {<<: *reference, name: reference-bursts, arrivals: [{duration: 220s, per_second: 13.57}], traffic: &bursts {pattern: burst, burst_size: 3, packets_per_second: 36}}
  - {<<: *reference, name: reference-both-bursts, arrivals: [{duration: 220s, per_second: 13.57}], trace: *both, traffic: &answered_bursts {<<: *bursts, replies: true}}

  - &gateway
    name: gateway
    arrivals: [{duration: 220s, per_second: 66}]
    path_mix:
      - {weight: 3, path: [hypervisor, router, router, {switch: nat-100, role: nat}, outside]}
      - {weight: 1, path: [hypervisor, router, {switch: nat-100, role: nat, link: vxlan_gpe}, router, router, hypervisor]}
      - {weight: 1, path: [hypervisor, router, {switch: nat-100, role: nat, link: vxlan_gpe}, router, {role: router, link: geneve}, load_balancer, router, hypervisor]}
    fault_mix: *fault_mix
  - {<<: *gateway, name: gateway-both, trace: *both, traffic: *replies}
  - {<<: *gateway, name: gateway-bursts, arrivals: [{duration: 220s, per_second: 7.33}], traffic: *bursts}
  - {<<: *gateway, name: gateway-both-bursts, arrivals: [{duration: 220s, per_second: 7.33}], trace: *both, traffic: *answered_bursts}

  - &dead_router
    name: dead-router
    arrivals: [{duration: 220s, per_second: 5.94}]
    path_mix:
      - {weight: 2, path: [hypervisor, router, router-360, hypervisor]}
      - {weight: 1, path: [hypervisor, router-360, {role: nat, link: vxlan_gpe}, router, gateway, outside]}
    fault_mix: *fault_mix
  - {<<: *dead_router, name: dead-router-both, trace: *both, traffic: *replies}
  - {<<: *dead_router, name: dead-router-bursts, arrivals: [{duration: 220s, per_second: 0.66}], traffic: *bursts}
  - {<<: *dead_router, name: dead-router-both-bursts, arrivals: [{duration: 220s, per_second: 0.66}], trace: *both, traffic: *answered_bursts}

  - &unmarked_leg
    name: unmarked-leg
    arrivals: [{duration: 220s, per_second: 3.96}]
    path_mix:
      - {weight: 1, path: [hypervisor, {role: router, link: vxlan}, {role: router, link: geneve}, hypervisor]}
      - {weight: 1, path: [hypervisor, router, {role: nat, link: vxlan}, {role: router, link: geneve}, gateway, outside]}
    # The underlay resets the outer TTL, so the plain VXLAN leg carries no compact mark either.
    faults: [{kind: reset_ttl, hop: all}]
    fault_mix: *fault_mix
  - {<<: *unmarked_leg, name: unmarked-leg-both, trace: *both, traffic: *replies, faults: &all_ttl_resets [{kind: reset_ttl, hop: all}, {kind: reset_ttl, hop: all, direction: reply}]}
  - {<<: *unmarked_leg, name: unmarked-leg-bursts, arrivals: [{duration: 220s, per_second: 0.44}], traffic: *bursts}
  - {<<: *unmarked_leg, name: unmarked-leg-both-bursts, arrivals: [{duration: 220s, per_second: 0.44}], trace: *both, traffic: *answered_bursts, faults: *all_ttl_resets}
