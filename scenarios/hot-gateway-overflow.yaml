description: >
  5,000 traces are submitted within 5 s, and all cross one NAT gateway. They offer it up to 60,000 packets a second,
  and its receive queue serves 40,000, so it overflows until enough of them have ended.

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
  traffic: {pattern: steady, packets_per_second: 12, sizes: [128, 512, 1400]}
  trace: {packet_cap: 300, marks_per_second: 10, window: 60s, deadline: 300s, directions: forward}

faults:
  - {kind: swap_ids, switch: all, role: nat}
  - {kind: exhaust_queue, switch: nat-1, queue: receive, capacity: 8000, packets_per_second: 40000}

flows:
  - name: storm
    arrivals: [{duration: 5s, count: 5000}]
    path_mix:
      - {weight: 3, path: [hypervisor, router, router, {switch: nat-1, role: nat}, outside]}
      - {weight: 1, path: [hypervisor, router, {switch: nat-1, role: nat, link: vxlan_gpe}, router, router, hypervisor]}
      - {weight: 1, path: [hypervisor, router, {switch: nat-1, role: nat, link: vxlan_gpe}, router, {role: router, link: geneve}, load_balancer, router, hypervisor]}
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
