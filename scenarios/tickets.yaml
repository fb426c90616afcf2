description: Tickets without an exact, live, outbound five-tuple. Replies, inbound flows, wildcards and probes.

cluster:
  attachment_period: 5s

switches:
  arming_delay: {p50: 300ms, p99: 1500ms}
  record_delay: {p50: 100ms, p99: 1s}

defaults:
  traffic: {packets_per_second: 40, replies: true}
  trace: {packet_cap: 300, marks_per_second: 30, window: 20s, deadline: 60s, directions: both}

flows:
  - name: both-directions-healthy
    path: &translated [host-1, router-1, {switch: nat-1, role: nat}, {switch: lb-1, role: load_balancer, link: vxlan_gpe}, router-2, host-2]
    expect: {outcome: no_loss, forward: no_loss, reply: no_loss}

  - name: replies-lost-behind-nat
    path: *translated
    faults: [{kind: link_drop, hop: nat-1, direction: reply, probability: 0.4}]
    expect: {outcome: dropped, direction: reply, from: nat-1, before: router-1, forward: no_loss}

  - name: loss-in-both-directions
    path: *translated
    faults:
      - {kind: silent_drop, hop: router-2, probability: 0.2}
      - {kind: acl_deny, hop: router-1, direction: reply, rule_id: "31"}
    expect: {forward: dropped, reply: denied, site_count: 2}

  - name: no-replies
    path: [host-1, router-1, router-2, host-2]
    protocol: udp
    traffic: {replies: false}
    expect: {outcome: no_loss, forward: no_loss}

  - name: replies-from-outside
    path: [host-1, router-1, router-2, {switch: nat-1, role: nat}, outside]
    faults: [{kind: logged_drop, hop: nat-1, direction: reply, reason: nat_no_session}]
    expect: {outcome: dropped, direction: reply, at: nat-1, reason: nat_no_session}

  - name: inbound-from-vm
    path: [host-2, router-2, router-1, host-3]
    trace: {vm: destination}
    faults: [{kind: acl_deny, hop: last, rule_id: "22"}]
    expect: {outcome: denied, at: host-3, rule_id: "22"}

  - name: inbound-from-outside
    description: the packets enter at one of the network's three gateways
    path: [outside, {switches: [gateway-1, gateway-2, gateway-3]}, router-1, router-2, host-3]
    faults: [{kind: link_drop, hop: router-1, probability: 0.3}]
    expect: {outcome: dropped, from: router-1, before: router-2}

  - name: inbound-healthy
    ip_version: 6
    path: [outside, {switches: [gateway-2, gateway-1]}, router-1, {switch: lb-1, role: load_balancer}, host-3]
    expect: {outcome: no_loss, forward: no_loss, reply: no_loss}

  - name: wildcard-port-over-ecmp
    path: [host-1, router-1, {switches: [router-2, router-3, router-4]}, host-2]
    traffic: {source_port_count: 64}
    faults: [{kind: silent_drop, hop: router-3}]
    expect: {outcome: dropped, at: router-3, site_count: 1}

  - name: wildcard-port-over-backends
    path: [host-1, router-1, {switch: lb-1, role: load_balancer}, {switches: [host-2, host-3, host-4]}]
    traffic: {source_port_count: 64}
    trace: {wildcards: [source_port, destination_port]}
    faults: [{kind: logged_drop, hop: host-4, reason: port_down}]
    expect: {outcome: dropped, at: host-4, reason: port_down, site_count: 1}

  - name: address-prefix
    path: [host-1, router-1, router-2, gateway-1, outside]
    trace: {wildcards: [destination_address, source_port]}
    expect: {outcome: no_loss}

  - name: whole-nic-healthy
    description: the request has only the VM, which sends TCP and UDP
    path: [host-1, router-1, router-2, host-2]
    traffic: {source_port_count: 4}
    trace: {wildcards: [flow]}
    expect: {outcome: no_loss, forward: no_loss, reply: no_loss}

  - name: whole-nic-one-protocol-denied
    ip_version: 6
    path: [host-1, router-1, router-2, {switch: host-2, acl: [{id: "41", action: deny, protocol: udp}, {id: "200", action: allow}]}]
    traffic: {source_port_count: 4}
    trace: {wildcards: [flow]}
    expect: {outcome: denied, at: host-2, rule_id: "41"}

  - name: whole-nic-replies-lost-behind-nat
    path: [host-1, router-1, router-2, {switch: nat-1, role: nat}, outside]
    traffic: {source_port_count: 4}
    trace: {wildcards: [flow]}
    faults: [{kind: link_drop, hop: nat-1, direction: reply, probability: 0.4}]
    expect: {outcome: dropped, direction: reply, from: nat-1, before: router-2}

  - name: inbound-of-any-protocol
    path: [outside, {switches: [gateway-2, gateway-1]}, router-1, host-3]
    traffic: {source_port_count: 4}
    trace: {wildcards: [protocol]}
    faults: [{kind: link_drop, hop: router-1, probability: 0.3}]
    expect: {outcome: dropped, from: router-1, before: host-3}

  - name: sparse-flow
    description: the window ends long before the cap
    path: [host-1, router-1, router-2, host-2]
    traffic: {pattern: sparse, packets_per_second: 1}
    expect: {outcome: no_loss}

  - name: probe-healthy
    path: *translated
    traffic: {pattern: idle}
    trace: {probe: true, directions: forward}
    expect: {outcome: no_loss}

  - name: probe-denied
    path: [host-1, router-1, router-2, {switch: host-2, acl: [{id: "40", action: deny, destination_port: 443}]}]
    traffic: {pattern: idle}
    trace: {probe: true, directions: forward}
    expect: {outcome: denied, at: host-2, rule_id: "40"}

  - name: probe-lost-on-link
    path: [host-1, router-1, router-2, {switch: nat-1, role: nat}, outside]
    traffic: {pattern: idle}
    trace: {probe: true, directions: forward}
    faults: [{kind: link_drop, hop: router-2}]
    expect: {outcome: dropped, from: router-2, before: nat-1}

  - name: cancelled
    path: [host-1, router-1, router-2, host-2]
    trace: {cancel_after: 3s}
    expect: {outcome: inconclusive, reason: cancelled}

  - name: stale-inventory
    description: the VM has moved, and the inventory does not know
    path: [old-host, router-1, router-2, host-2]
    trace: {count: 2, interval: 2s, window: 5s, deadline: 15s}
    faults: [{kind: migrate, hop: first, to: new-host, stale_inventory: true}]
    expect: {outcome: inconclusive, reason: nic_not_found, at: old-host}
