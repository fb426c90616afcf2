description: A healthy router has no agent for 6 s, and forwards packets without their marks. Traffic never pauses.

cluster: {collector_count: 2, attachment_period: 2s}

flows:
  - name: healthy
    arrivals: [{duration: 1s, count: 40}]
    path: [host-1, router-1, router-2, host-2]
    trace: {packet_cap: 100, marks_per_second: 10, window: 30s, deadline: 120s}
    expect: {outcome: no_loss}

faults:
  - {kind: stop_agent, switch: router-1, start: 5s, duration: 6s}
