description: VMs that send TCP and UDP, for tickets without a five-tuple.

cluster: {controller_count: 1, collector_count: 1, switch_process_count: 1, attachment_period: 5s}

defaults:
  traffic: {packets_per_second: 100, source_port_count: 4, replies: true}

flows:
  - name: denied
    path: [host-1, router-1, {switch: host-2, acl: [{id: "120", action: deny, protocol: udp}, {id: "200", action: allow}]}]
    trace: {wildcards: [flow]}

  - name: healthy
    path: [host-3, router-1, host-1]
    trace: {wildcards: [flow]}

  - name: inbound
    path: [outside, gateway-1, {switch: host-3, acl: [{id: "121", action: deny, protocol: udp}, {id: "200", action: allow}]}]
    trace: {wildcards: [protocol]}
