# The scenario schema and its compiler

**Problem.** A new workload must need no Go, from one written-out ticket to 48,400 generated flows, with any
combination of about 50 kinds of fault.

## One concept for written-out and generated flows

The first sketch had two sections: `flows` with named switches, and `workloads` with mixes and arrival phases. Each
needed its own faults, traffic and trace keys, and a hot gateway (generated paths through one named switch) fitted
neither. They became one *flow group*: a hop is a name or a role, and a written-out flow is a group with one arrival.

Faults are one flat mapping with a `kind`. A table says which keys each kind takes, so a key that would be ignored is an
error. A struct for each kind was rejected: about 50 types that differ in one or two fields.

## What the YAML library does not catch

Read in goccy/go-yaml 1.19.2, `decode.go`: a float is truncated into an integer field, and a bad duration is reported
without its line. A walk over the syntax tree checks keys and types first, and lists the valid keys.

Found by the first run of `smoke.yaml`: an alias shares its anchor's slice, so filling in defaults ran twice over one
path and failed, and `--scale` would have scaled shared phases twice. The decoded value is now copied deeply. That copy
made nested aliases expand, so the walk also counts values and refuses more than a million.

## Paths come from the switches, not from the scenario

The reference tracer needs the branch that a flow really takes. With one source port a flow takes one ECMP branch, and
which one depends on the switch's hash and on the port that a NAT allocated. Equal weights would make the reference
expect loss on a branch that the flow never takes, and score a right verdict as a miss.

- Exporting the hash and predicting the NAT would write the forwarding logic twice.
- Chosen: the compiler sends one packet for each source port through the real switch code in memory, for each period
  between reroutes and migrations. It also proves that the tables deliver both directions.

Compiling `peak.yaml` (48,400 flows, 40,600 switches) takes 3.3 s and 510 MB; `headroom.yaml` (452,400 flows) 38 s and 4.3 GB.

Every flow has VMs and translated addresses of its own, and routes match source and destination. Flows of one tenant
then share a network and its hints without sharing a table entry, and a hairpin reply returns through its load balancer.

## Details at 0.4.0

The manual has these in shorter form.

### Commands (lab.md)

| command | what it does |
|---|---|
| `demo` | Traces a few faulty flows and prints each verdict. |
| `run SCENARIO` | Runs and scores a scenario. |
| `score HISTORY` | Scores a saved history again, by this build's rules. |
| `check SCENARIO...` | Validates scenarios and prints their sizes. |
| `up [SCENARIO]` | Starts the cluster, the traffic and the faults, submits no trace, and prints how to connect. Flows without a `duration` run until it ends. |
| `fault inject\|list\|clear` | Changes the faults of a cluster that `up` runs. |
| `status` | Prints, as JSON, that cluster's metrics and switch addresses, the request for each flow, and the switches' counters. |
| `prepare SCENARIO` | Writes what a run on several machines needs. |
| `simulate` | Runs the deterministic simulation. |
| `switch` | One process of stand-in switches. The commands above start it. |
| `hoptrace ...` | The `hoptrace` command line, from the same binary. |

`SCENARIO` is a file, or the name of a built-in scenario.

| flag | of | meaning |
|---|---|---|
| `--seed N` | `run`, `demo`, `up` | Fixes the topology, the traffic, the arrivals and the faults. The default is a fresh seed, which is printed. |
| `--scale F` | the same | Multiplies the fleet, the switch processes, the arrivals, and a top-level switch fault's `count`, `until_record_count`, `capacity` and `packets_per_second`. Timings stay. |
| `--arming per-trace\|ahead` | the same | The agents' arming mode. The default is `ahead`. |
| `--work-directory D` | the same | Keeps logs, data and credentials. Without it, only a failed run keeps its logs, and prints where. |
| `--hoptrace-binary FILE` | the same | Runs the controllers and collectors from another build, such as the last release. The agents and the checker stay the lab's own. |
| `--capture` | the same | Writes tunnel datagrams to `D/data/switches-N/tunnels.pcap`, and the first 96 bytes of the guests' frames to `guests-sent.pcap` and `guests-received.pcap`. |
| `--omit-group NAME`, `--baseline FILE` | `run` | Leaves out the flows of a report group; compares relative targets with the `--report` of such a run. |
| `--report FILE`, `--history FILE` | `run` | The score as JSON, and every call, fault and ledger entry as JSON Lines. |
| `--excerpt FILE` | `run` | A history of only the wrong, unanswered and slowest traces: up to 60 for each cause and group. |

`run` exits 0 if every gate is zero and there is no *problem*: an unmet `expect`, a trace that was not acknowledged, a
node that crashed without a fault, a tracer that panicked, or a fault that could not be applied. It exits 1 otherwise, and 2 on an error.
A miss lowers the conclusive share and is listed, but is not a gate.

Each run takes a free block 127.x.0.0/16, so several can share a machine. The kernel kills the nodes when the lab
ends, however it ends.

### A running cluster (lab.md)

`fault inject` takes the kinds and keys of a scenario, with times counted from now. Without `start` it returns once the
fault has taken effect, and fails if the fault does. `fault list` shows a later failure until it is cleared. A `reroute` or
`migrate` needs `to`, naming a running switch. Only the VMs of flows have ports; a trace of another VM of a generated
fleet ends in `nic_not_found`.
