# The pull transport

## Problem

40,600 agents, of which about 10,600 touch a running trace at any time. 600,000 records a second. A backlog of 18 million records must
not land in the collectors, and a collector's crash must lose nothing.

## Options

| option | cost from first estimates | result |
|---|---|---|
| Every agent keeps a connection to a collector and pushes | 40,600 idle connections, a routing tier from agent to owner, and durable buffers in it | Cost follows the fleet, not the traces. |
| Pull over gRPC streams | 45-58 KB and 40-67 µs a request and reply | Twice the memory and CPU of plain frames, for flow control that the agent's buffers already give. |
| **Pull over TLS with length-prefixed protobuf** | 24 KB and 24 µs | Chosen. One connection per switch, shared by its traces. |

The agent's side is a pull interface too (`Session.Next`): a batch is cut from the log only when the socket can take it. A stalled collector
therefore costs no memory beyond the log, and statuses overtake batches.

Requests are declarative. A `Subscribe` carries the whole intended state for a tag at a hop, so retry, reconnect, restart and takeover are one
code path.

## Record encoding

A record is a time, a packet ID, a size, and indexes into per-trace tables of events and tuples. The agent first stored it as a 16-byte struct.
At the reference load, with nothing held, the agents' peaks already summed to 558 MiB of the 0.7 GB that a backlog may take. As varints in 512-byte
chunks a record takes about 8 bytes: 98 MiB became 58 MiB at 0.3 of that load, and the full backlog took 460 MiB. A 12-byte struct with a 32-bit time was
rejected: it needs rounding rules for the proofs and overflows on sparse flows.

A batch is protobuf packed columns, about 10 bytes a record. One message per record was estimated at 5M records/s against 19-31M/s packed; a
hand-written format would save nothing that matters at 0.6M/s, and would be one more parser.

## Flush policy

A message costs about as much as a thousand records, so hops flush every 4 s while a sample runs. They flush at once for the first record of a
new next hop or drop reason, on the flush flag, and when asked. While someone watches the trace they flush every 500 ms.
That was the first policy; [collector-cost.md](collector-cost.md) tells how it became 15 s, and then a minute.

## Finding the path

At first only `leave` records named the next hop, so the record delays of all hops added up. With late records, one trace found its six hops at 5, 6,
23, 28 and 53 s, and had 22 s of excess. A hop's status now names the switches that it has sent marked packets to. Statuses overtake batches, so the
path is known a round trip per hop after the first packet. They are no evidence.

## No goroutine per trace

The goroutine that reads a connection runs the state machine under the trace's mutex. A mailbox and a goroutine per trace would add a wake-up to
every message.

## Details at 0.4.0

The manual has these in shorter form.

### The protocol (integration.md)

An agent may issue session tickets, and must then check the collector's certificate on a resumed connection too. A collector keeps the sessions of up to 32,768 switches, and discards them when its certificate or `ca.pem` changes.

The protocol has version 2, which a status states. A collector refuses version 1 as `hop_not_armed`. Each status also declares the optional capabilities of its switch.
A sampler gets an `echo_identifier` only if its agent has reported that in a delivery, and `follows_deliveries` only if its status has that.
A sampler reports in `sample_matches` and `tail_matches` how many packets it could not mark. Without them, `no_loss` needs flow counts that cover the flow.

The agent keeps a trace's records until its release or the end of its lease, so that another collector can read them again.
After the lease, or after `Retention` if no collector has subscribed, they stay as an ended epoch for a day, or until their memory is needed. A lease counts from when its request was sent,
which the agent derives from `connection_age`; a request that has outlived its lease is ignored. A watermark lists the last 8 periods in which the NIC discarded packets.
A connection that exceeds 20 reads or writes a second, after a burst of 40, is served once in 50 ms, so that it takes little time from forwarding.
Requests of 16 KiB or more are read at once.
