description: Switches reboot seconds after they held the evidence, which must have been saved by then.

cluster: {attachment_period: 2s}

flows:
  - name: quiet-flow
    description: the last hop reboots 5 s after the flow's last packet
    path: [host-1, router-1, router-2, host-2]
    traffic: {packets_per_second: 1, duration: 3s}
    trace: {marks_per_second: 10, window: 10s, deadline: 60s}
    faults: [{kind: restart, hop: last, start: 8s, loses_records: true}]
    expect: {outcome: no_loss}

  - name: proven-loss
    description: the collectors are killed with the proof in memory, and the router that drops then reboots
    arrivals: [{start: 20s}]
    path: [host-3, router-3, router-4, host-4]
    trace: {packet_cap: 100, marks_per_second: 10, deadline: 120s}
    faults: [{kind: silent_drop, hop: router-3, probability: 0.5}]
    expect: {outcome: dropped, at: router-3}

faults:
  - {kind: kill, collector: all, start: 29s, duration: 6s}
  - {kind: restart, switch: router-3, start: 32s, loses_records: true}
