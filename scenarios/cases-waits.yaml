description: Traces whose answer is known long before their window or deadline ends.

cluster: {controller_count: 1, switch_process_count: 1, attachment_period: 2s}

flows:
  - name: dead-router
    description: the trace ends once the router has been down for a minute
    path: [host-1, router-1, router-2, host-2]
    faults: [{kind: kill, hop: router-2}]
    expect: {outcome: inconclusive, reason: hop_unreachable, at: router-2, end_cause: path_unobservable}

  - name: leg-without-marks
    description: no reply origin can be found behind the leg, so nothing waits for one
    path: [host-3, {switch: router-3, link: vxlan}, router-4, host-4]
    faults: [{kind: reset_ttl, hop: router-3}, {kind: reset_ttl, hop: router-4, direction: reply}]
    traffic: {replies: true}
    trace: {directions: both}
    expect: {outcome: inconclusive, reason: mark_lost, max_wait: 2m}

  - name: denied-connection-attempts
    description: five packets are denied, and no more follow
    path: [host-5, router-5, host-6]
    traffic: {packets_per_second: 1, duration: 5s}
    faults: [{kind: acl_deny, hop: last, rule_id: "120"}]
    expect: {outcome: denied, at: host-6, end_cause: total_loss}

  - name: late-records-at-one-of-two-sites
    path: [host-7, router-6, {switch: nat-1, role: nat}, router-7, host-8]
    trace: {packet_cap: 200, marks_per_second: 10}
    faults:
      - {kind: exhaust_queue, hop: nat-1, queue: transmit, probability: 0.25}
      - {kind: acl_deny, hop: last, rule_id: "120"}
      - {kind: delay_records, hop: nat-1, delay: 12s, duration: 8s}
    expect: {outcome: denied, at: host-8, site_count: 2}

  - name: slow-hint
    description: another flow of the tenant makes a router a hint, and that router is arming again
    tenant: shared
    arrivals: [{start: 2s}]
    path: [host-9, router-8, host-10]
    expect: {outcome: no_loss}
  - {name: other-flow, tenant: shared, background: true, traffic: {pattern: idle}, path: [host-11, router-9, host-12]}

faults:
  - {kind: slow_arming, switch: router-9, start: 500ms, duration: 5s, delay: 15s}
  - {kind: restart, switch: router-9, start: 1s}
