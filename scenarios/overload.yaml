description: >
  Automation offers 100 traces a second for 3 minutes, whose flows keep sending while they wait. Pin the nodes to few cores of
  their own, and multiply per_second, to measure the throughput beyond their capacity.

cluster:
  controller_count: 3
  collector_count: 2
  switch_process_count: 6
  uses_trunks: true
  attachment_period: 30s

fleet:
  hypervisor_count: 8000
  router_count: 72
  nat_count: 20
  load_balancer_count: 16
  gateway_count: 12
  vm_count: 100000
  tenant_count: 6000
  tenant_skew: 1.0
  gateway_skew: 0.8

switches:
  arming_delay: {p50: 1500ms, p99: 5s}
  record_delay: {p50: 200ms, p99: 2s}

clients:
  allow_refusals: true
  callers:
    - {name: automation, class: batch}

defaults:
  traffic: {pattern: steady, packets_per_second: 12, sizes: [128], never_pauses: true}
  trace: {packet_cap: 60, marks_per_second: 10, directions: forward}

faults:
  - {kind: swap_ids, switch: all, role: nat}

flows:
  - name: automation
    caller: automation
    report_groups: [automation]
    arrivals: [{duration: 180s, per_second: 100}]
    path_mix:
      - {weight: 25, path: [hypervisor, router, router, hypervisor]}
      - {weight: 10, path: [hypervisor, router, {role: router, branch_count: 2, link: vxlan_gpe}, router, hypervisor]}
      - {weight: 15, path: [hypervisor, router, {role: nat, link: vxlan_gpe}, router, gateway, outside]}
      - {weight: 15, path: [hypervisor, router, router, load_balancer, router, {role: hypervisor, branch_count: 3}]}
      - {weight: 5, path: [hypervisor, router, load_balancer, router, {same_as_first: true}]}
      - {weight: 10, path: [outside, gateway, {role: router, link: vxlan_gpe}, load_balancer, {role: router, link: geneve}, hypervisor]}
      - {weight: 10, path: [hypervisor, router, {role: router, link: vxlan_gpe}, nat, {role: router, link: geneve}, router, hypervisor]}
      - {weight: 10, path: [hypervisor, router, {role: nat, link: vxlan_gpe}, router, {role: router, link: geneve}, load_balancer, router, hypervisor]}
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
