# What the Linux agent assumed of OVN and its host

A model read the agent against the source of Open vSwitch, OVN and Linux, and found assumptions that do not hold.

## The southbound database

`ovsdb-server` before 3.6 scans a whole table for each `select` whose first condition is not on `_uuid`, in its only thread. The agent selected each
local port by name after any change of an interface, and a joining chassis adds an interface on every host.

The server's CPU time for one agent with 50 ports, with 1,000 chassis, 50,000 bindings and 250,000 logical flows, of which 150,000 had the priority
that was looked up. Open vSwitch 3.1; both versions ran at once on four busy cores; ranges of three runs. The same server held the host's own database,
so each figure includes 1.6 to 3.6 ms for reading that.

| event | 0.3.0 | now | by |
|---|---|---|---|
| Start | 1,440 to 1,848 ms | 35 to 82 ms | One scan for the chassis's bindings in place of one for each port |
| A chassis joins | 1,294 to 1,785 ms | 2.6 to 2.7 ms, all local | The tunnel's port names its chassis |
| A port's name is checked | 32 to 39 ms | 1.6 to 3.0 ms | The binding's ID is kept |
| A cookie is looked up | 3,428 to 4,597 ms | 232 to 235 ms | Only the IDs of one datapath's flows and of shared ones are listed |

Rejected:

- **Peers from the tunnels alone.** A mark from a chassis whose tunnel is missing would be a gap, where the host's drop is the answer. Flow-based tunnels name no peer at all.
- **Conditions on `table_id` and `pipeline`.** The egress pipeline's first OpenFlow table changes between releases, and a stage such as the lookup of the destination
  still has a flow for each port of the cloud. The datapath needs no knowledge of the release, at the cost of a second scan.
- **A new random server for each connection.** A host could then read older data than before. Each host orders the servers by a hash with its name.

The spread and the backoff have tests and no measurement with a fleet. An agent that cannot read the database at its start still exits, and its unit restarts it each second.

## A port's rate limit before Linux 6.6

Open vSwitch polices a port in an `ingress` qdisc. An interface has either that or `clsact`, which the agent needs for its egress program where the kernel lacks tcx.
A limit that was set later failed, with only a line in the switch's log.

Both cannot be had: a tracepoint in place of the egress program may be skipped, and the counts rest on a program that is not. So the limit wins. The agent reads
the limits at each refresh, replaces its qdisc by an empty `ingress` qdisc, and increments `next_cfg`, because Open vSwitch retries only when it applies its configuration.
The limit is thus up to one refresh late, and the port has no hooks while it lasts, as one that was policed before the agent's start had none. `TestOVN` checks this on 6.1 and 6.12.

## Hosts that were not refused

| host | now | tested on |
|---|---|---|
| `hw-offload=True`, which Open vSwitch reads in any letter case | Refused | A real database |
| An Open vSwitch whose database cannot be read, without `--ovn` | The agent does not start | A stand-in for `ovs-system` |
| Sockets of another user, as on RHEL | The units have `CAP_DAC_OVERRIDE`. The socket's group has no write permission, so joining it does not help | The units' capabilities, with `setpriv` |
| A flowtable with hardware offload | Refused | 6.1 and 6.12, with a flowtable that has no device |
| A kernel without `BPF_F_TUNINFO_FLAGS` | Refused by its BTF, since RHEL backports the flag | Constructed BTF; no such kernel was run |

Flow-based tunnels were tested against a database only, because no OVN that has them was available.
