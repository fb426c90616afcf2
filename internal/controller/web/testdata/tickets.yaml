description: Flows whose tickets lack an exact, live, outbound five-tuple.

cluster: {controller_count: 1, collector_count: 1, switch_process_count: 1, attachment_period: 5s}

defaults:
  traffic: {packets_per_second: 100}

flows:
  - name: both-directions
    path: [host-1, {switch: nat-1, role: nat, link: vxlan_gpe}, router-1, host-2]
    traffic: {replies: true}
    faults:
      - {kind: silent_drop, hop: router-1, probability: 0.4}
      - {kind: acl_deny, hop: first, direction: reply, rule_id: "31"}

  - name: inbound-from-vm
    path: [host-2, router-1, host-3]
    trace: {vm: destination}
    faults: [{kind: acl_deny, hop: last, rule_id: "22"}]

  - name: inbound-from-outside
    path: [outside, {switches: [gateway-1, gateway-2]}, router-1, host-3]

  - name: backends
    path: [host-1, {switch: lb-1, role: load_balancer}, {switches: [host-2, host-3]}]
    traffic: {source_port_count: 64}
    trace: {wildcards: [destination_address, destination_port]}
    faults: [{kind: logged_drop, hop: host-3, reason: port_down}]

  - name: sizes
    path: [host-1, router-1, host-2]
    traffic: {sizes: [128, 1400], dont_fragment: true}
    faults: [{kind: logged_drop, hop: router-1, reason: mtu_exceeded, mtu: 1300}]

  - name: dead-link
    path: [host-3, router-2, host-1]
    faults: [{kind: link_drop, hop: router-2}]

  - name: idle
    path: [host-1, router-1, host-2]
    traffic: {pattern: idle}
