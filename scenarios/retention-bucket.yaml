description: >
  The scenario retention, with the archive in an S3-compatible server. It needs the program minio.

cluster:
  controller_count: 3
  collector_count: 2
  switch_process_count: 2
  attachment_period: 2s
  uses_bucket: true
  controller_arguments: [--store-quota-bytes=8388608]

fleet: {hypervisor_count: 100, router_count: 8, vm_count: 1000, tenant_count: 50, tenant_skew: 1.0}

clients: {refusals_need_fault: true, resubmits_at_end: true}

faults:
  - {kind: kill, controller: leader, start: 40s, duration: 10s}
  # The first controller is the one that archives.
  - {kind: kill, controller: controller-1, start: 100s, duration: 15s}
  - {kind: empty_disk, controller: controller-1, start: 180s, duration: 5s}
  - {kind: kill, controller: all, start: 260s, duration: 3s}

flows:
  - name: short
    arrivals: [{duration: 3s, count: 300}]
    path: [hypervisor, router, router, hypervisor]
    traffic: {packets_per_second: 20}
    trace: {packet_cap: 10, marks_per_second: 20, window: 10s, deadline: 60s, count: 120, interval: 3s}
    fault_mix:
      - {weight: 6} # Healthy.
      - {weight: 3, faults: [{kind: acl_deny, hop: last, rule_id: "120"}]}
      - {faults: [{kind: silent_drop, hop: random}]}
