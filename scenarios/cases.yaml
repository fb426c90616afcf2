description: Situations that mislead other tracers, each with the right answer.

cluster:
  attachment_period: 10s

switches:
  arming_delay: {p50: 300ms, p99: 1500ms}
  record_delay: {p50: 100ms, p99: 1s}

defaults:
  traffic: {packets_per_second: 40}
  trace: {packet_cap: 200, marks_per_second: 30, window: 15s, deadline: 60s}

flows:
  - name: outside-destination
    description: the packets leave the cloud, and nobody is blamed
    path: [host-1, router-1, {switch: nat-1, role: nat}, gateway-1, outside]
    expect: {outcome: no_loss, path: [host-1, router-1, nat-1, gateway-1]}

  - name: hairpin
    description: a load balancer picks a backend on the sender's own host
    path: [host-1, router-1, {switch: lb-1, role: load_balancer}, router-1, host-1]
    expect: {outcome: no_loss, path: [host-1, router-1, lb-1, router-1, host-1]}

  - name: mark-stripped
    description: the mark is removed on a link, and the packets are delivered
    path: [host-1, router-1, router-2, host-2]
    faults: [{kind: strip_mark, hop: router-1, on_link: true}]
    expect: {outcome: inconclusive, reason: mark_lost}

  - name: mark-corrupted
    description: the mark is corrupted on a link, and the packets are delivered
    path: [host-1, router-1, router-2, host-2]
    faults: [{kind: corrupt_mark, hop: router-1, on_link: true}]
    expect: {outcome: inconclusive, reason: mark_lost}

  - name: plain-vxlan-leg
    description: a leg cannot carry the mark, and its underlay resets the TTL
    path: [host-1, {switch: router-1, link: vxlan}, {switch: router-2, link: geneve}, host-2]
    faults: [{kind: reset_ttl, hop: router-1}]
    expect: {outcome: inconclusive, reason: mark_lost}

  - name: no-mtu-headroom
    description: packets fill the MTU and the underlay resets the TTL, so they are delivered without a mark
    path: [host-1, {switch: router-1, mtu: 1400}, router-2, host-2]
    faults: [{kind: reset_ttl, hop: router-1}]
    traffic: {sizes: [1400], dont_fragment: true}
    expect: {outcome: inconclusive, reason: mark_lost}

  - name: rule-refused
    description: a switch refuses the trace rule
    path: [host-1, router-1, router-2, refusing-host]
    trace: {deadline: 25s}
    faults: [{kind: refuse_arming, hop: last}]
    expect: {outcome: inconclusive, reason: hop_not_armed, at: refusing-host}

  - name: rule-refused-and-dropping
    description: the switch that refuses the trace rule also drops the packets, and still is not blamed
    path: [host-1, router-1, refusing-router, host-2]
    trace: {deadline: 25s}
    faults: [{kind: refuse_arming, hop: refusing-router}, {kind: silent_drop, hop: refusing-router}]
    expect: {outcome: inconclusive, reason: hop_not_armed, at: refusing-router}

  - name: rule-refused-and-cleared
    description: a later hop sees every packet, which clears the switch that refuses the trace rule
    path: [host-1, router-1, refusing-router, host-2]
    faults: [{kind: refuse_arming, hop: refusing-router}]
    expect: {outcome: no_loss}

  - name: records-pile-up
    description: unread records pile up at a switch, while further traces are armed there and packets are forwarded
    path: [host-2, router-2, backlogged-router, host-1]
    arrivals: [{duration: 10s, count: 5, pattern: steady}]
    expect: {outcome: no_loss}

  - name: late-release
    description: the requests of earlier traces, releases included, reach a switch again while later traces run there
    path: [host-2, router-2, replaying-router, host-1]
    arrivals: [{duration: 16s, count: 8, pattern: steady}]
    trace: {packet_cap: 100}
    expect: {outcome: no_loss}

  - name: clocks-differ
    description: the clocks of the hops differ by minutes
    path: [skewed-host-1, skewed-router-1, skewed-router-2, skewed-host-2]
    faults:
      - {kind: skew_clock, hop: all, offset: 10m, rate_error_ppm: 100, randomize: true}
      - {kind: step_clock, hop: skewed-router-2, offset: 5m, start: 3s}
      - {kind: link_drop, hop: skewed-router-1, probability: 0.3}
    expect: {outcome: dropped, from: skewed-router-1, before: skewed-router-2}

  - name: buffer-overflow
    description: a burst overflows the record buffer of the last hop, which is never a drop
    path: [host-1, router-1, router-2, small-buffer-host]
    traffic: {pattern: burst, burst_size: 100, packets_per_second: 200}
    trace: {marks_per_second: 200}
    faults: [{kind: limit_buffers, hop: last, max_trace_record_count: 20}]
    expect: {outcome: inconclusive, reason: records_incomplete, at: small-buffer-host}

  - name: default-deny
    description: no rule matches, and the default is to deny
    path: [host-1, router-1, router-2, {switch: host-2, acl: [{id: "10", action: allow, protocol: tcp, destination_port: 22}]}]
    expect: {outcome: denied, at: host-2, rule_id: none}

  - name: silent-translation
    description: a translation step discards packets and logs nothing
    path: [host-1, router-1, {switch: nat-1, role: nat}, router-2, host-2]
    faults: [{kind: silent_drop, hop: nat}]
    expect: {outcome: dropped, at: nat-1, reason: unknown}

  - name: large-packets
    description: only large packets vanish
    path: [host-1, router-1, {switch: router-2, mtu: 1300}, host-2]
    traffic: {sizes: [200, 1400], dont_fragment: true}
    expect: {outcome: dropped, at: router-2, reason: mtu_exceeded, mtu: 1300}

  - name: routing-loop
    description: packets circle between two routers
    path: [host-1, router-1, router-2, host-2]
    faults: [{kind: loop, hop: router-2}]
    expect: {outcome: dropped, reason: ttl_expired, loop: [router-1, router-2]}

  - name: later-fragment-dropped
    description: the first fragment arrives and a later one is dropped
    protocol: udp
    path: [host-1, router-1, router-2, host-2]
    traffic: {sizes: [1400]}
    faults:
      - {kind: fragment, hop: router-1, mtu: 800}
      - {kind: acl_deny, hop: router-2, rule_id: "7", later_fragments_only: true}
    expect: {outcome: denied, at: router-2, rule_id: "7"}

  - name: dead-ecmp-branch
    description: one of two equal-cost routers is down
    path: [host-1, router-1, {switches: [router-2, dead-router]}, host-2]
    traffic: {source_port_count: 32}
    trace: {deadline: 25s}
    faults: [{kind: kill, hop: dead-router}]
    expect: {outcome: inconclusive, reason: hop_unreachable, at: dead-router, from: router-1}

  - name: stale-location
    description: a VM migrates, and the sender keeps the old location
    path: [host-1, router-1, router-2, old-host]
    faults: [{kind: migrate, hop: last, to: new-host, stale_routes: true, start: 3s}]
    expect: {outcome: dropped, at: old-host, from: router-2}

  - name: replies-refused
    description: requests arrive, and a rule refuses the replies
    path: [host-1, router-1, router-2, host-2]
    traffic: {replies: true}
    trace: {directions: both}
    faults: [{kind: acl_deny, hop: last, direction: reply, rule_id: "200"}]
    expect: {outcome: denied, direction: reply, at: host-2, rule_id: "200", forward: no_loss, reply: denied}

  - name: rerouted
    description: the path changes in mid-trace, to a router that loses packets
    path: [host-1, router-1, router-2, host-2]
    trace: {packet_cap: 300}
    faults: [{kind: reroute, hop: router-1, to: lossy-detour, start: 3s}]
    expect: {outcome: dropped, at: lossy-detour, reason: no_neighbor}

  - name: process-killed
    description: a switch is killed in mid-trace, and its silence is not a drop
    path: [host-1, router-1, killed-router, router-2, host-2]
    trace: {packet_cap: 300}
    faults:
      - {kind: kill_process, hop: killed-router, start: 3s, duration: 2s}
      - {kind: silent_drop, hop: router-2, probability: 0.5}
    expect: {outcome: dropped, at: router-2}

  - name: process-paused
    description: packets wait in the socket of a stopped process, and are not lost
    path: [host-1, router-1, paused-router, host-2]
    faults: [{kind: pause_process, hop: paused-router, start: 3s, duration: 6s}]
    expect: {outcome: no_loss}

  - name: source-migrates
    description: the traced VM migrates in mid-trace
    path: [first-host, router-1, router-2, host-2]
    faults:
      - {kind: migrate, hop: first, to: second-host, start: 3s}
      - {kind: silent_drop, hop: router-2, probability: 0.3}
    expect: {outcome: dropped, at: router-2}

faults:
  - {kind: hold_records, switch: backlogged-router, duration: 15s}
  - {kind: replay_requests, switch: replaying-router, delay: {min: 1s, max: 8s}}
  - {kind: logged_drop, switch: lossy-detour, reason: no_neighbor, probability: 0.5}
