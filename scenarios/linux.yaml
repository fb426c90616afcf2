description: >-
  Real curl, ping and iperf3 traffic through six hosts that forward in the kernel, each with the eBPF agent: NAT, a load
  balancer, nftables denials, full queues, link loss, and agents that are killed and paused. It needs root and eBPF.

cluster: {attachment_period: 5s}

defaults:
  trace: {packet_cap: 80, marks_per_second: 20, window: 10s, deadline: 60s, interval: 200ms}

real_network:
  linux: true
  hops:
    - {id: hv-a}
    - {id: nat, role: nat}
    - {id: lb, role: load_balancer}
    - {id: router}
    - {id: firewall}
    - {id: hv-b}

  faults:
    - {kind: kill, at: nat, start: 17s, duration: 1s}
    - {kind: kill, at: hv-a, start: 31s, duration: 1s}
    - {kind: pause, at: firewall, start: 44s, duration: 2s}

  tenants:
    # No agent is killed or paused while these are traced.
    - name: healthy-curl
      program: curl
      flow_count: 4
      trace: {directions: both}
      expect: {outcome: no_loss, reply: no_loss, path: [hv-a, nat, lb, router, firewall, hv-b]}
    - name: healthy-ping
      program: ping
      flow_count: 4
      trace: {directions: both}
      expect: {outcome: no_loss, reply: no_loss}
    - name: healthy-iperf3
      program: iperf3-tcp
      flow_count: 4
      expect: {outcome: no_loss}
    - name: healthy-udp
      program: iperf3-udp
      flow_count: 4
      expect: {outcome: no_loss}
    - name: denied-curl
      program: curl
      flow_count: 4
      faults: [{kind: acl_deny, at: firewall, rule_cookie: 0x78}]
      expect: {outcome: denied, at: firewall, rule_id: "0x78", rule_group: inet lab acl}
    - name: denied-at-nat
      program: iperf3-udp
      flow_count: 4
      start: 1s
      faults: [{kind: acl_deny, at: nat, rule_cookie: 0x79, probability: 0.5}]
      expect: {outcome: denied, at: nat, rule_id: "0x79"}
    - name: denied-reply
      program: ping
      flow_count: 4
      start: 1s
      trace: {directions: both}
      faults: [{kind: acl_deny, at: hv-a, reply: true, rule_cookie: 0x7a}]
      expect: {outcome: denied, direction: reply, at: hv-a, rule_id: "0x7a"}
    - name: silent-drop
      program: ping
      flow_count: 4
      start: 2s
      faults: [{kind: silent_drop, at: firewall}]
      expect: {outcome: dropped, at: firewall, reason: unknown}
    - name: full-uplink
      program: iperf3-udp
      start: 1s
      faults: [{kind: exhaust_queue, at: nat, probability: 0.5}]
      expect: {outcome: dropped, at: nat, reason: queue_full, site_count: 1}
    - name: full-reply-uplink
      program: ping
      start: 1s
      trace: {directions: both}
      faults: [{kind: exhaust_queue, at: firewall, reply: true, probability: 0.6}]
      expect: {outcome: dropped, direction: reply, at: firewall, reason: queue_full, site_count: 1}
    - name: full-port
      program: iperf3-udp
      start: 1s
      faults: [{kind: exhaust_queue, at: hv-b, probability: 0.3}]
      expect: {outcome: dropped, at: hv-b, reason: queue_full, site_count: 1}
    - name: lossy-first-link
      program: iperf3-udp
      flow_count: 4
      start: 2s
      faults: [{kind: link_drop, at: hv-a, probability: 0.25}]
      expect: {outcome: dropped, from: hv-a, before: nat}
    - name: lossy-link-after-nat
      program: iperf3-tcp
      flow_count: 4
      start: 2s
      faults: [{kind: link_drop, at: nat, probability: 0.25}]
      expect: {outcome: dropped, from: nat, before: lb}
    - name: link-down
      program: iperf3-udp
      flow_count: 4
      start: 3s
      faults: [{kind: link_drop, at: router}]
      expect: {outcome: dropped, from: router, before: firewall}
    - name: two-sites
      program: ping
      flow_count: 4
      start: 3s
      faults: [{kind: silent_drop, at: lb, probability: 0.25}, {kind: link_drop, at: firewall, probability: 0.3}]
      expect: {outcome: dropped, site_count: 2}

    # A kill falls into these samples. Forwarding goes on, and nothing may be blamed for the missing records.
    - name: during-kill
      program: iperf3-udp
      flow_count: 4
      start: 14s
      expect: {excluded_outcome: dropped}
    - name: denied-during-kill
      program: iperf3-udp
      flow_count: 3
      start: 14s
      faults: [{kind: acl_deny, at: firewall, rule_cookie: 0x7b}]
      expect: {outcome: denied, at: firewall, rule_id: "0x7b", site_count: 1}
    - name: during-first-hop-kill
      program: curl
      flow_count: 3
      start: 28s
      expect: {excluded_outcome: dropped}

    # These connections were opened before the kills.
    - name: healthy-after-kills
      program: curl
      flow_count: 4
      start: 36s
      expect: {outcome: no_loss}
    - name: denied-after-kills
      program: ping
      flow_count: 4
      start: 36s
      faults: [{kind: acl_deny, at: nat, rule_cookie: 0x7c}]
      expect: {outcome: denied, at: nat, rule_id: "0x7c"}

    # The kernel keeps the events of a paused agent, with their times.
    - name: during-pause
      program: iperf3-udp
      flow_count: 2
      start: 42s
      expect: {outcome: no_loss}
