description: >
  The fleet, paths, faults and delays of peak, with the product's default trace settings, replies, and flows of 40 to
  1,000 packets a second.

cluster:
  controller_count: 3
  collector_count: 3
  switch_process_count: 20
  uses_trunks: true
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
  traffic: {pattern: steady, sizes: [128, 512, 1400], replies: true}
  trace: {directions: both}

faults:
  - {kind: swap_ids, switch: all, role: nat}

# 150 traces arrive each second, with the shares of the faults that peak has.
flows:
  - &healthy
    name: healthy
    arrivals: [{duration: 120s, per_second: 60}]
    rate_mix:
      - {weight: 90, packets_per_second: 40}
      - {weight: 7, packets_per_second: 100}
      - {weight: 2, packets_per_second: 300}
      - {weight: 1, packets_per_second: 1000}
    path_mix:
      - {weight: 25, path: [hypervisor, router, router, hypervisor]}
      - {weight: 10, path: [hypervisor, router, {role: router, branch_count: 2, link: vxlan_gpe}, router, hypervisor]}
      - {weight: 15, path: [hypervisor, router, {role: nat, link: vxlan_gpe}, router, gateway, outside]}
      - {weight: 15, path: [hypervisor, router, router, load_balancer, router, {role: hypervisor, branch_count: 3}]}
      - {weight: 5, path: [hypervisor, router, load_balancer, router, {same_as_first: true}]}
      - {weight: 10, path: [outside, gateway, {role: router, link: vxlan_gpe}, load_balancer, {role: router, link: geneve}, hypervisor]}
      - {weight: 10, path: [hypervisor, router, {role: router, link: vxlan_gpe}, nat, {role: router, link: geneve}, router, hypervisor]}
      - {weight: 10, path: [hypervisor, router, {role: nat, link: vxlan_gpe}, router, {role: router, link: geneve}, load_balancer, router, hypervisor]}

  - <<: *healthy
    name: denied
    arrivals: [{duration: 120s, per_second: 18}]
    fault_mix:
      - {weight: 4, faults: [{kind: acl_deny, hop: first, rule_id: "100"}]}
      - {weight: 8, faults: [{kind: acl_deny, hop: last, rule_id: "120"}]}

  - <<: *healthy
    name: hop-loss
    arrivals: [{duration: 120s, per_second: 31.5}]
    fault_mix:
      - {weight: 4, faults: [{kind: logged_drop, hop: middle, reason: no_route}]}
      - {weight: 4, faults: [{kind: exhaust_queue, hop: random, queue: transmit, probability: 0.3}]}
      - {weight: 5, faults: [{kind: silent_drop, hop: random}]}
      - {weight: 8, faults: [{kind: silent_drop, hop: random, probability: 0.15}]}

  - <<: *healthy
    name: link-loss
    arrivals: [{duration: 120s, per_second: 40.5}]
    fault_mix:
      - {weight: 5, faults: [{kind: link_drop, hop: random}]}
      - {weight: 8, faults: [{kind: link_drop, hop: random, probability: 0.3}]}
      - {weight: 4, faults: [{kind: link_drop, hop: random, probability: 0.02}]}
      - weight: 10
        faults:
          - {kind: silent_drop, hop: random, probability: 0.2}
          - {kind: link_drop, hop: random, probability: 0.25}

targets:
  - {key: conclusive_share, min: 0.999}
  - {key: wait_p99_s, max: 18}
  - {key: groups.denied.wait_p50_s, max: 3}
  - {key: groups.link-loss.wait_p50_s, max: 10}
  - {key: groups.hop-loss.wait_p50_s, max: 9}
