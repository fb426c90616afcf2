description: One flow for each kind of result that the page draws.

cluster: {attachment_period: 5s}

defaults:
  traffic: {packets_per_second: 200}

flows:
  - name: healthy
    path: [host-1, router-1, router-2, host-2]
    traffic: {replies: true}

  - name: denied
    path: [host-1, router-1, router-2, {switch: host-3, acl: [{id: "120", action: deny, protocol: tcp, destination_port: 443}]}]

  - name: branches
    path: [host-1, {switch: nat-1, role: nat, link: vxlan_gpe}, {switches: [router-3, router-4]}, gateway-1, outside]
    traffic: {source_port_count: 64}
    faults: [{kind: link_drop, hop: router-4, probability: 0.4}]

  - name: loop
    path: [host-2, router-1, router-2, host-3]
    faults: [{kind: loop, hop: router-2}]

  - name: idle
    path: [host-3, router-2, router-1, host-1]
    traffic: {pattern: idle}
