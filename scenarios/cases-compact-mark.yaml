description: Paths of plain VXLAN, which carry only the compact mark, each with the right answer.

cluster: {controller_count: 1, collector_count: 1, switch_process_count: 1, attachment_period: 5s}

defaults:
  traffic: {packets_per_second: 20}
  trace: {packet_cap: 60, marks_per_second: 10}

flows:
  - name: denied-at-the-last-hop
    path: [host-1, router-1, router-2, host-2]
    overlay: &vxlan {links: [vxlan], mtu: 1450}
    faults: [{kind: acl_deny, hop: last, rule_id: "120"}]
    expect: {outcome: denied, at: host-2, rule_id: "120"}

  - name: dropped-at-a-router
    path: [host-3, router-3, router-4, host-4]
    overlay: *vxlan
    faults: [{kind: logged_drop, hop: router-4, reason: no_route}]
    expect: {outcome: dropped, at: router-4, reason: no_route}
