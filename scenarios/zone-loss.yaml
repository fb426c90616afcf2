description: >
  A region of 100,000 switches in three zones. One loses power for 3 minutes, with the store's leader and a third of the
  collectors, while automation floods the API and engineers need their answers.

cluster:
  controller_count: 3
  collector_count: 6
  switch_process_count: 50
  uses_trunks: true
  attachment_period: 30s

fleet:
  hypervisor_count: 98520
  router_count: 888
  nat_count: 246
  load_balancer_count: 198
  gateway_count: 148
  vm_count: 7500000
  tenant_count: 75000
  tenant_skew: 1.0
  gateway_skew: 0.8
  zone_count: 3
  rack_size: 40
  has_failover_pairs: true

switches:
  arming_delay: {p50: 1500ms, p99: 5s}
  record_delay: {p50: 200ms, p99: 2s}

clients:
  allow_refusals: true
  callers:
    - {name: ticket-system, class: interactive}
    - {name: automation, class: batch}

defaults:
  traffic: {pattern: steady, packets_per_second: 12, sizes: [1450], thin_after: 6s}

faults:
  - {kind: swap_ids, switch: all, role: nat}
  - {kind: power_loss, switch: all, zone: zone-1, start: 20s, duration: 180s}
  - {kind: power_loss, controller: leader, collector: random, count: 2, start: 20s, duration: 180s}

# Each caller has a quarter of its flows on each overlay of default-overlays.
flows:
  - &automation
    name: automation-vxlan
    caller: automation
    report_groups: [automation, vxlan]
    overlay: &vxlan {links: [vxlan], mtu: 1450}
    arrivals: [{start: 20s, duration: 60s, per_second: 750}, {duration: 150s, per_second: 125}]
    trace: {packet_cap: 60, marks_per_second: 10}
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
  - {<<: *automation, name: automation-geneve, report_groups: [automation, geneve-full-mtu], overlay: &geneve {links: [geneve], mtu: 1450}}
  - {<<: *automation, name: automation-mixed, report_groups: [automation, mixed], overlay: &mixed {links: [vxlan, geneve, vxlan_gpe], mtu: 1470}}
  - <<: *automation
    name: automation-offload
    report_groups: [automation, offload]
    traffic: {pattern: burst, burst_size: 3, packets_per_second: 30}
    faults: &offload_faults
      - {kind: use_offload, hop: first}
      - {kind: use_offload, hop: last}
      - {kind: retransmit, hop: first, probability: 0.02, delay: {min: 5ms, max: 200ms}}

  - &engineer
    <<: *automation
    name: engineer-vxlan
    caller: ticket-system
    report_groups: [engineer, vxlan]
    arrivals: [{duration: 230s, per_second: 1.25}]
    traffic: {packets_per_second: 40, replies: true}
    trace: {directions: both}
  - {<<: *engineer, name: engineer-geneve, report_groups: [engineer, geneve-full-mtu], overlay: *geneve}
  - {<<: *engineer, name: engineer-mixed, report_groups: [engineer, mixed], overlay: *mixed}
  - <<: *engineer
    name: engineer-offload
    report_groups: [engineer, offload]
    traffic: {pattern: burst, burst_size: 8, packets_per_second: 80, replies: true}
    faults: *offload_faults

targets:
  - {clause: "1", key: failed_gate_count, max: 0}
  - {clause: "2", key: groups.vxlan.conclusive_share_of_live, min: 0.99}
  - {clause: "2", key: groups.geneve-full-mtu.conclusive_share_of_live, min: 0.99}
  - {clause: "2", key: groups.mixed.conclusive_share_of_live, min: 0.99}
  - {clause: "2", key: groups.offload.conclusive_share_of_live, min: 0.99}
  - {clause: "3", key: groups.engineer.refused_count, max: 0}
  - {clause: "3", key: groups.engineer.acknowledgement_p99_s, max: 1}
  - {clause: "3", key: groups.engineer.wait_p99_s, max: 25}
  # The baseline is the report of the same seed with --omit-group automation.
  - {clause: "3", key: groups.engineer.wait_p99_s, max: 1, is_relative: true}
  - {clause: "4", key: groups.automation.flood_verdicts_per_second, min: 1000, is_scaled: true}
  - {clause: "4", key: groups.automation.wait_p99_s, max: 45}
  - {clause: "4", key: groups.automation.small_tenant_refused_count, max: 0}
  - {clause: "5", key: zone_notice_s, max: 30}
  - {clause: "5", key: incident_row_count, max: 10}
  - {clause: "5", key: dead_switch_wait_p99_s, max: 20}
  - {clause: "6", key: busiest_switch_marks_per_second, max: 20000}
  - {clause: "7", key: peak_cpu_cores, max: 16}
  - {clause: "7", key: peak_rss_bytes, max: 17179869184} # 16 GiB.
