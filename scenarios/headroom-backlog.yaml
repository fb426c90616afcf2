description: >
  Every switch holds the records of 20,000 long traces until 7 GB of them wait, and then releases them out of order.
  It is meant for several machines (see README.md).

cluster:
  controller_count: 3
  collector_count: 8
  switch_process_count: 168
  attachment_period: 30s
  controller_arguments: [--max-running-traces=50000, --max-packet-cap=4500]

fleet:
  hypervisor_count: 40000
  router_count: 900
  nat_count: 250
  load_balancer_count: 200
  gateway_count: 150
  vm_count: 1000000
  tenant_count: 10000
  tenant_skew: 0.5
  gateway_skew: 0.3

switches:
  arming_delay: {p50: 1500ms, p99: 5s}
  record_delay: {p50: 200ms, p99: 2s}

defaults:
  traffic: {pattern: steady, packets_per_second: 21, sizes: [128, 512, 1400]}
  trace: {packet_cap: 4500, marks_per_second: 20, window: 300s, deadline: 600s, directions: forward}

faults:
  - {kind: swap_ids, switch: all, role: nat}
  # About 800 million records, of 9 bytes each.
  - {kind: hold_records, switch: all, start: 30s, duration: 225s, delay: {min: 0s, max: 3s}}

flows:
  - name: long
    arrivals: [{duration: 25s, count: 20000}]
    path_mix:
      - {weight: 25, path: [hypervisor, router, router, hypervisor]}
      - {weight: 10, path: [hypervisor, router, {role: router, branch_count: 2, link: vxlan_gpe}, router, hypervisor]}
      - {weight: 15, path: [hypervisor, router, {role: nat, link: vxlan_gpe}, router, gateway, outside]}
      - {weight: 15, path: [hypervisor, router, router, load_balancer, router, {role: hypervisor, branch_count: 3}]}
      - {weight: 5, path: [hypervisor, router, load_balancer, router, {same_as_first: true}]}
      - {weight: 10, path: [outside, gateway, {role: router, link: vxlan_gpe}, load_balancer, {role: router, link: geneve}, hypervisor]}
      - {weight: 10, path: [hypervisor, router, {role: router, link: vxlan_gpe}, nat, {role: router, link: geneve}, router, hypervisor]}
      - {weight: 10, path: [hypervisor, router, {role: nat, link: vxlan_gpe}, router, {role: router, link: geneve}, load_balancer, router, hypervisor]}
    fault_mix: # No total loss, which would end a trace before the hold.
      - {weight: 70} # Healthy.
      - {weight: 10, faults: [{kind: exhaust_queue, hop: random, queue: transmit, probability: 0.1}]}
      - {weight: 10, faults: [{kind: silent_drop, hop: random, probability: 0.15}]}
      - {weight: 10, faults: [{kind: link_drop, hop: random, probability: 0.15}]}
