description: First and last hops that stall, restart or arm slowly, each with the right answer.

cluster: {controller_count: 1, switch_process_count: 1, attachment_period: 5s}

flows:
  - name: replies-arm-slowly
    description: every reply is denied, and their first hop takes 15 s to install a rule
    arrivals: &five [{duration: 2s, count: 5, pattern: steady}]
    path: [host-1, router-1, router-2, host-2]
    traffic: {replies: true}
    trace: {directions: both}
    faults: [{kind: acl_deny, hop: router-2, direction: reply, rule_id: "9"}]
    expect: &denied {outcome: denied, direction: reply, rule_id: "9"}

  - name: replies-find-a-full-table
    description: the same, with a rule table that is full for 12 s
    arrivals: *five
    path: [host-3, router-3, router-4, host-4]
    traffic: {replies: true}
    trace: {directions: both}
    faults: [{kind: acl_deny, hop: router-4, direction: reply, rule_id: "9"}]
    expect: *denied

  - name: stalled-before-the-trace
    description: the first hop forwards nothing for 70 s
    path: [host-5, router-5, router-6, host-6]
    faults: [{kind: stall_datapath, hop: first, duration: 70s}]
    expect: {outcome: inconclusive, reason: hop_stalled, at: host-5}

  - name: stalled-during-the-sample
    path: [host-7, router-5, router-6, host-8]
    faults: [{kind: stall_datapath, hop: first, start: 2s, duration: 70s}]
    expect: {outcome: inconclusive, reason: hop_stalled, at: host-7}

  - name: drops-after-its-restart
    description: the first hop restarts when two thirds of the cap are used, and then drops half
    path: [host-9, router-7, router-8, host-10]
    trace: {marks_per_second: 10, deadline: 120s}
    faults: [{kind: restart, hop: first, start: 20s}, {kind: silent_drop, hop: first, start: 20s, probability: 0.5}]
    expect: {outcome: dropped, at: host-9}

  - name: restart-late-in-the-window
    description: a second window would not end before the deadline
    path: [host-11, router-7, router-8, host-12]
    traffic: {packets_per_second: 1}
    trace: {marks_per_second: 10, window: 30s, deadline: 55s}
    faults: [{kind: restart, hop: first, start: 25s}]
    expect: {outcome: no_loss, mentions: 'host-11 restarted', end_cause: sample_complete}

  - name: drops-while-it-arms
    description: >
      the last hop drops everything while it arms again. The checker rejects a no_loss whose sample or period covers those packets
    arrivals: [{start: 2s}]
    path: [host-13, router-9, router-10, host-14]
    faults: [{kind: logged_drop, hop: last, reason: no_route, duration: 13s}]

faults:
  - {kind: slow_arming, switch: host-2, delay: 15s}
  - {kind: fill_rule_table, switch: host-4, duration: 12s}
  - {kind: slow_arming, switch: host-14, start: 500ms, duration: 5s, delay: 15s}
  - {kind: restart, switch: host-14, start: 1s}
