description: >
  The reference load. All controllers and collectors are down for 60 s, while 500 switches reboot.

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
  - {kind: kill, controller: all, start: 80s, duration: 60s}
  - {kind: kill, collector: all, start: 80s, duration: 60s}
  - {kind: restart, switch: random, role: hypervisor, count: 100, start: 100s, repeat_count: 5, repeat_interval: 2s, forwarding_gap: 10s, loses_records: true}

flows:
  - name: reference
    # A trace marks for 30 s, or for about 7 s if it ends early on a loss. At this rate, 5,000 or more mark at once
    # from 40 s to 220 s.
    arrivals: [{duration: 220s, per_second: 310}]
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
