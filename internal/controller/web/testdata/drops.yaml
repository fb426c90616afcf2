description: A denied flow and a healthy one, for the drop history.

cluster: {controller_count: 1, collector_count: 1, switch_process_count: 1, attachment_period: 5s}

defaults:
  traffic: {packets_per_second: 100}

flows:
  - name: denied
    path: [host-1, router-1, {switch: host-2, acl: [{id: "120", action: deny, protocol: tcp, destination_port: 443}]}]

  - name: no-route
    path: [host-3, router-1, host-1]
    faults: [{kind: logged_drop, hop: router-1, reason: no_route}]
