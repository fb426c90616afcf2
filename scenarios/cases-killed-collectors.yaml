description: Every collector is killed after the first grants, and starts again 40 s later.

cluster: {switch_process_count: 2, attachment_period: 5s}

flows:
  - name: first-marks-damaged
    description: a link damages five marks before the outage, and delivers every packet
    arrivals: [{duration: 1s, count: 10, pattern: steady}]
    path: [host-1, router-1, router-2, host-2]
    faults: [{kind: corrupt_mark, hop: router-1, on_link: true, mark_count: 5}]
    expect: {outcome: inconclusive, reason: mark_lost}

  - name: flow-ends-during-the-outage
    description: the verdict must not say that there was no traffic
    arrivals: [{duration: 4s, count: 10, pattern: steady}]
    path: [outside, {switches: [gateway-1, gateway-2]}, router-3, host-3]
    traffic: {packets_per_second: 10, start: 3s, duration: 5s}
    trace: {window: 10s, deadline: 20s}
    expect: {excluded_reason: no_traffic}

faults:
  - {kind: kill, collector: all, start: 2s, duration: 40s}
