description: >
  50,000 traces mark at once on 100,000 switches for 10 minutes, across the loss of a collector and of the leader. It is
  meant for several machines (see README.md). In the overload at the end, the cluster may refuse traces, and must
  finish those that it acknowledges.

cluster:
  controller_count: 3
  collector_count: 12
  switch_process_count: 208
  attachment_period: 30s
  controller_arguments: [--max-running-traces=70000, --max-running-traces-per-tenant=70000, --store-quota-bytes=8589934592]

fleet:
  hypervisor_count: 98500
  router_count: 900
  nat_count: 250
  load_balancer_count: 200
  gateway_count: 150
  vm_count: 7500000
  tenant_count: 75000
  # With the skew of peak.yaml, the busiest router would get more packets than a stand-in switch can forward.
  tenant_skew: 0.5
  gateway_skew: 0.3

switches:
  arming_delay: {p50: 1500ms, p99: 5s}
  record_delay: {p50: 200ms, p99: 2s}

clients:
  allow_refusals: true
  judged_share: 0.05

defaults:
  traffic: {pattern: steady, packets_per_second: 12, sizes: [128, 512, 1400]}
  trace: {packet_cap: 300, marks_per_second: 10, window: 60s, deadline: 300s, directions: forward}

faults:
  - {kind: swap_ids, switch: all, role: nat}
  - {kind: kill, collector: busiest, start: 240s, duration: 20s}
  - {kind: kill, controller: leader, start: 420s, duration: 20s}

flows:
  - name: reference
    arrivals:
      - {duration: 630s, per_second: 3100}
      - {duration: 5s, per_second: 8000} # Overload.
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
