description: >
  The faults of restarts.yaml, but each restart also loses the record file, as a reboot does.

cluster:
  controller_count: 3
  collector_count: 2
  switch_process_count: 4
  attachment_period: 20s

fleet:
  hypervisor_count: 400
  router_count: 24
  nat_count: 6
  load_balancer_count: 6
  gateway_count: 4
  vm_count: 20000
  tenant_count: 200
  tenant_skew: 1.0
  gateway_skew: 0.8
  unlisted_share: 0.1

switches:
  arming_delay: {p50: 1500ms, p99: 5s}
  record_delay: {p50: 200ms, p99: 2s}

defaults:
  traffic: {packets_per_second: 40, sizes: [128, 512, 1400]}
  trace: {packet_cap: 300, marks_per_second: 30, window: 30s, deadline: 100s}

faults:
  - {kind: slow_arming, switch: all, probability: 0.1, delay: {min: 2s, max: 10s}}
  - {kind: refuse_arming, switch: random, count: 8, start: 15s, duration: 10s}
  - {kind: restart, switch: random, role: hypervisor, count: 3, start: 4s, repeat_count: 25, repeat_interval: 2s, loses_records: true}
  - {kind: restart, switch: random, role: router, start: 5s, repeat_count: 10, repeat_interval: 5s, loses_records: true}
  - {kind: restart, switch: random, count: 2, forwarding_gap: 2s, start: 8s, repeat_count: 8, repeat_interval: 6s, loses_records: true}
  - {kind: restart, switch: busiest, role: nat, start: 25s, loses_records: true}
  - {kind: stop_agent, switch: random, count: 3, start: 12s, duration: 6s, repeat_count: 3, repeat_interval: 15s, loses_records: true}
  - {kind: pause, switch: random, count: 3, start: 18s, duration: 4s, repeat_count: 3, repeat_interval: 12s}
  - {kind: stall_datapath, switch: busiest, role: router, start: 40s, duration: 3s}
  - {kind: fill_rule_table, switch: random, count: 4, start: 30s, duration: 8s}

flows:
  - name: restarting
    arrivals: [{duration: 55s, count: 600}]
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
