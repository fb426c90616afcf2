description: >-
  Real curl, ping and iperf3 traffic through stand-in and Open vSwitch hops, with ct() NAT, a load balancer, an
  encapsulation change, deny rules, link loss, a kill and a pause. It needs root and Open vSwitch.

cluster: {attachment_period: 5s}

defaults:
  trace: {packet_cap: 80, marks_per_second: 20, window: 10s, deadline: 60s, interval: 200ms}

real_network:
  hops:
    - {id: hv-a}
    - {id: ovs-nat, open_vswitch: true, role: nat}
    - {id: lb, role: load_balancer, link: vxlan_gpe}
    - {id: router}
    - {id: ovs-firewall, open_vswitch: true}
    - {id: hv-b}

  faults:
    - {kind: kill, at: ovs-nat, start: 15s, duration: 1s}
    - {kind: pause, at: ovs-firewall, start: 31s, duration: 2s}

  tenants:
    # No switch is killed or paused while these are traced.
    - name: healthy-curl
      program: curl
      flow_count: 4
      trace: {directions: both}
      expect: {outcome: no_loss, reply: no_loss, path: [hv-a, ovs-nat, lb, router, ovs-firewall, hv-b]}
    - name: healthy-ping
      program: ping
      flow_count: 4
      trace: {directions: both}
      expect: {outcome: no_loss, reply: no_loss}
    - name: healthy-iperf3
      program: iperf3-tcp
      flow_count: 4
      expect: {outcome: no_loss}
    - name: denied-curl
      program: curl
      flow_count: 4
      faults: [{kind: acl_deny, at: ovs-firewall, rule_cookie: 0x78}]
      expect: {outcome: denied, at: ovs-firewall, rule_id: "0x78"}
    - name: denied-after-nat
      program: iperf3-udp
      flow_count: 4
      start: 1s
      faults: [{kind: acl_deny, at: ovs-nat, rule_cookie: 0x79}]
      expect: {outcome: denied, at: ovs-nat, rule_id: "0x79"}
    - name: denied-reply
      program: ping
      flow_count: 4
      start: 1s
      trace: {directions: both}
      faults: [{kind: acl_deny, at: ovs-firewall, reply: true, rule_cookie: 0x7a}]
      expect: {outcome: denied, direction: reply, at: ovs-firewall, rule_id: "0x7a"}
    - name: silent-drop
      program: ping
      flow_count: 4
      start: 2s
      faults: [{kind: silent_drop, at: ovs-firewall}]
      expect: {outcome: dropped, at: ovs-firewall, reason: unknown}
    - name: loss-before-ovs
      program: iperf3-udp
      flow_count: 4
      start: 2s
      faults: [{kind: link_drop, at: hv-a, probability: 0.25}]
      expect: {outcome: dropped, from: hv-a, before: ovs-nat}
    - name: loss-after-ovs
      program: iperf3-tcp
      flow_count: 4
      start: 2s
      faults: [{kind: link_drop, at: ovs-nat, probability: 0.25}]
      expect: {outcome: dropped, from: ovs-nat, before: lb}
    - name: link-down
      program: iperf3-udp
      flow_count: 4
      start: 3s
      faults: [{kind: link_drop, at: router}]
      expect: {outcome: dropped, from: router, before: ovs-firewall}
    - name: two-sites
      program: ping
      flow_count: 4
      start: 3s
      faults: [{kind: silent_drop, at: lb, probability: 0.25}, {kind: link_drop, at: ovs-firewall, probability: 0.3}]
      expect: {outcome: dropped, site_count: 2}
    - name: vxlan-peer
      program: curl
      flow_count: 2
      vxlan_server: true
      trace: {deadline: 25s}
      start: 3s
      expect: {outcome: inconclusive, reason: hop_unreachable, at: vxlan-peer.vxlan}

    # The kill of ovs-nat falls into these samples, and its silence must not be blamed on it or on its link.
    # The outcome of during-kill is no_loss if marking is held before a marked packet is lost, and inconclusive otherwise.
    - name: during-kill
      program: ping
      flow_count: 4
      start: 12s
      expect: {outcome: inconclusive, alternative: {outcome: no_loss}}
    - name: denied-during-kill
      program: iperf3-udp
      flow_count: 3
      start: 12s
      faults: [{kind: acl_deny, at: ovs-firewall, rule_cookie: 0x7b}]
      expect: {outcome: denied, at: ovs-firewall, rule_id: "0x7b", site_count: 1}

    # These connections were opened before the kill.
    - name: healthy-after-kill
      program: curl
      flow_count: 4
      start: 22s
      expect: {outcome: no_loss}
    - name: denied-after-kill
      program: ping
      flow_count: 4
      start: 22s
      faults: [{kind: acl_deny, at: ovs-nat, rule_cookie: 0x7c}]
      expect: {outcome: denied, at: ovs-nat, rule_id: "0x7c"}

    # These packets wait in the socket buffer of the paused switch for longer than the transit bound.
    - name: during-pause
      program: iperf3-udp
      start: 29s
      expect: {outcome: no_loss}
