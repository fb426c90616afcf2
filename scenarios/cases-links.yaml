description: Links that look lossy and are not, and losses that hide larger ones, each with the right answer.

# In one process a guest cannot outrun the switches, so no socket overflows on a busy machine.
cluster: {controller_count: 1, switch_process_count: 1, attachment_period: 15s}

flows:
  - name: some-marks-stripped
    description: a link removes 30% of the marks, and delivers every packet
    arrivals: &ten [{duration: 2s, count: 10, pattern: steady}]
    path: [host-1, router-1, router-2, host-2]
    faults: [{kind: strip_mark, hop: router-1, on_link: true, probability: 0.3}]
    expect: &mark_lost {outcome: inconclusive, reason: mark_lost}

  - name: large-packets-stripped
    arrivals: *ten
    path: [host-3, router-3, router-4, host-4]
    traffic: {sizes: [128, 1400]}
    faults: [{kind: strip_mark, hop: router-3, on_link: true, min_size: 1000}]
    expect: *mark_lost

  - name: stripping-begins-later
    arrivals: *ten
    path: [host-5, router-5, router-6, host-6]
    faults: [{kind: strip_mark, hop: router-5, on_link: true, start: 2s}]
    expect: *mark_lost

  - name: slow-link-and-short-deadline
    description: from the fifth second on, a link takes 3.6 s and loses nothing
    arrivals: *ten
    path: [host-7, router-7, router-8, host-8]
    trace: {window: 10s, deadline: 10s}
    faults: [&delay {kind: link_delay, hop: router-7, delay: 900ms, start: 5s}, *delay, *delay, *delay]
    expect: {excluded_outcome: dropped}

  - name: standby-takes-over
    description: a gateway's tunnel address moves to a standby, which delivers everything
    arrivals: *ten
    path: [host-9, router-9, gateway-1, outside]
    faults: [{kind: takeover, hop: gateway-1, to: gateway-2, start: 4s}]
    expect: {outcome: no_loss}

  - name: link-recovers-after-10-marks
    description: a link loses everything until the sample is complete, and nothing afterwards
    arrivals: &five [{duration: 2s, count: 5, pattern: steady}]
    path: [host-10, router-10, router-11, host-11]
    trace: {packet_cap: 10, deadline: 60s}
    faults: [{kind: link_drop, hop: router-10, mark_count: 10}]
    expect: &recovered {excluded_outcome: no_loss, excluded_reason: mark_lost}

  - name: link-recovers-after-30-marks
    arrivals: *five
    path: [host-12, router-12, router-13, host-13]
    trace: {packet_cap: 30, deadline: 60s}
    faults: [{kind: link_drop, hop: router-12, mark_count: 30}]
    expect: *recovered

  - name: dead-router-behind-a-lossy-link
    description: a link loses 1%, and the next router is dead
    arrivals: [{duration: 2s, count: 20, pattern: steady}]
    path: [host-14, router-14, router-15, host-15]
    trace: {window: 20s, deadline: 40s}
    faults: [{kind: link_drop, hop: host-14, probability: 0.01}]
    expect: {outcome: inconclusive, reason: hop_unreachable, at: router-15}

  - name: denial-behind-an-outage
    description: a router drops everything for 2.6 s, and the last hop denies what it lets through
    arrivals: *five
    path: [host-16, router-16, router-17, host-17]
    faults:
      - {kind: silent_drop, hop: router-16, duration: 2600ms}
      - {kind: acl_deny, hop: last, rule_id: "22"}
    expect: {outcome: denied, at: host-17, rule_id: "22", site_count: 2}

faults:
  - {kind: kill, switch: router-15}
