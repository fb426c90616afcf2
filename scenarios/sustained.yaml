description: >
  5,000 traces of 10 packets each second for 30 minutes, with a retention of 10, to load the control plane alone. The
  ledger judges one in a hundred of the 9 million.

cluster:
  controller_count: 3
  collector_count: 3
  switch_process_count: 8
  attachment_period: 5s
  retention: 10m

fleet: {hypervisor_count: 2000, vm_count: 100000, tenant_count: 1000, tenant_skew: 1.0}

clients: {judged_share: 0.01}

flows:
  - name: short
    # Each flow is traced every 1.5 s, and a sample takes 1 s.
    arrivals: [{duration: 1500ms, count: 7500}]
    path: [hypervisor, hypervisor]
    traffic: {packets_per_second: 10}
    trace: {packet_cap: 10, window: 10s, deadline: 60s, count: 1200, interval: 1500ms}
    fault_mix:
      - {weight: 8} # Healthy.
      - {faults: [{kind: acl_deny, hop: last, rule_id: "120"}]}
      - {faults: [{kind: silent_drop, hop: random}]}
