# Controllers commit; collectors propose

## Problem

A collector wrote to etcd itself, through a filter on key prefixes. It checked the cap and write-once in its own process, so a stolen or faulty one could
overwrite a verdict or break a list with one junk value. Every collector also watched every trace, so capacity fell with each one added.

## The protocol

| question | options | choice |
|---|---|---|
| Where collectors connect | A new port; the API's port with client certificates; the store address | The store address, so no configuration or firewall changes. The handshake dispatches by role, and a collector's connection never reaches etcd's gRPC server. |
| Framing | A Connect stream; gRPC; sized messages on TLS | Sized messages. Revocation needs the connection itself, and a stream adds only flow control that TCP has. |
| One controller or all | One session, moved on failure; a session with each | All. Liveness and switch health then survive a controller's loss with no gap, and a failover needs no handshake. |
| The answer to a commit | A result message; the next version on the stream | The next version. A result and the stream would be two orders of the same states, which is how `UpdateTrace` once handed a restored state to a tracer as a newer one. |
| Catching up after a failover | Resume from an etcd revision; send everything; send the difference to what the collector says it holds | The difference. Revisions start again after a restore, and 3,000 traces are 2 MB. The same code serves the start, a change of owners and a slow collector. |

A session is subscribed at most once, and is closed when the collector leaves it. Unsubscribing was rejected: messages in flight would describe changes to an older state.

The evidence check recovers from a panic. A collector repeats its commit at each controller in turn, so one bad value would otherwise stop all of them.

## Liveness

Heartbeats of each collector in etcd would be 64 proposals a second with 16 collectors. Each controller now writes one that lists its collectors: 12 a second for any number.
Letting each controller judge alone was rejected: in a partial partition they would disagree for as long as it lasts.

Answering ticks from the event loop itself was the first idea, and was dropped unbuilt. Iterations of over a second occur in a backlog's drain, and moving an overloaded
collector's traces overloads the next. The session's goroutine answers, unless the current iteration has advanced no tracer for 5 s. The first version limited the whole
iteration, but one that takes over thousands of traces, or decodes 128 MiB of batches, can be that long on a busy machine.

A closed connection removes a collector from the next heartbeat, so a killed one is replaced after one interval instead of five.

A subscriber always counts itself as live. Otherwise a collector that was only slow would drop its tracers, and with them the only copy of a rebooted switch's records.

## Partitions

1,024 partitions failed the old balance test: one of three collectors owned 3,342 of 9,000 traces. Over 100 sets of 16 names, the busiest collector had 1.23 times the mean with 1,024
and 1.11 times with 4,096. The first would use up the whole margin of 80% of linear scaling. Bounded loads were rejected unbuilt: they move traces between collectors that did not fail.

The partition is a hash of the tag. Under a light load only the first tags of each block of 256 are used, so the remainder would hit a few partitions.

## Writes of a trace

A trace costs five puts (request, three states, verdict) and one for its idempotency key, not the three that were aimed at. Folding the request and the verdict into the active key
saves two puts, but the end of attachment would then write the evidence a second time, and every stored value would need a migration. The values of format 2 are unchanged instead.

One comparison for each batch is safe only with a fence that every writer of a collector's traces increments, second drivers and cancellations included, and a stored
list of owners. Writers through different controllers then conflict and need a fallback with one comparison for each trace. That was not built. Creations do share their comparisons; see [control-plane-cost.md](control-plane-cost.md).

## Corruption checks

etcd has three. The initial check refuses to start if any one peer differs, and the periodic one blames whoever differs from the leader. Both would replace an intact database when
the other is the corrupt one. Only the check of compaction hashes goes by the majority, and it costs no extra scan, so only that one is on.

Its alarm stops every request in the whole cluster until someone clears it. The member that it names now sets its database aside and exits, the leader clears the alarm,
and the disk guard copies the database at the next start. `TestMemberWithACorruptValueIsReplaced` changes bytes in a stopped member's file; that member served the wrong value until the check.

## A controller that did not exit

The new restore test hung once in about 60 runs: the controller ignored SIGTERM. Its sessions end first, the collector redials at once, and the test paused it in the middle of that
handshake. gRPC's `Stop` waits up to two minutes for handshakes. They now end with the member's context.

## What a faulty collector could still do

| gap | change |
|---|---|
| It could lower a stored grant, and grant the same IDs again | The commit must carry evidence, which the controller analyzes as it does a verdict's. The tracer analyzes it again when it writes, because its last review may lack newer grants. |
| One session could queue 64 reports of 64 MiB, and any number of sessions could be open | One budget of 128 MiB for each collector's name, held until a write ends; 8 sessions; and a bound on how much a message may grow when decoded. |
| A removed controller kept its vote on the clock | Votes follow etcd's members. An external etcd has none, so a vote also ends after an hour of silence. |

**Agents still take a grant from any collector.** Grants signed by a controller were considered, and not built, because they would not bound the cap:

- An agent of protocol 1 ignores a signature, so nothing changes on a switch until it is upgraded.
- A grant is lowered on the evidence that a sampler has closed, and agents sign nothing. A hostile collector forges that evidence, gets the IDs signed for another origin or epoch, and uses both grants.
  Closing that needs signed watermarks from every first hop, or no return of IDs, which loses the sample after a restart.
- The same collector can forge the evidence of any verdict of its own, so it is trusted for more than the cap anyway.

Against a defect, a signature adds nothing: the tracer copies a sampler's grants from the state that the controller assigned, and has no other source. What bounds a hostile collector is each agent's own
limit on marks and probes a second, and the revocation of its key.

[trace-log.md](trace-log.md) replaces the writes of a trace that are described above.

## Details at 0.4.0

The manual has these in shorter form.

### Commits (architecture.md)

Collectors propose, and controllers commit. A collector keeps a session with every controller. One of them, its **primary**, streams it the traces
that it is to drive, and takes its **commits**: a grant, the verdict, late records or the end of attachment. Each is a compare-and-swap on the trace's
version, so a stale one fails, also after archiving or a restore. The next version on the stream is the answer. A controller refuses a commit unless:

A second verdict is never stored. A refused verdict is proposed five times, then with only the logged drops, then without records. After another refusal the collector tries smaller writes; if 20 are refused, it starts the trace again 30 s later.
One collector's reports take at most 128 MiB of a controller, from their first byte until their writes have ended; further ones wait in the connection.

A controller signs the stored grants, and an agent takes no others. So the cap holds against a collector's key, but records are not signed, and evidence can be forged.

A collector changes its primary when the connection ends, or when it has been silent for 0.6 s while another controller has a quorum. A controller ends a connection on which nothing has arrived for 5 s. The collector tells the new one which versions
it holds, and repeats its unanswered commits. That controller first catches up with the store, so it never sends an older state as a newer one. A state that a restore
has replaced gets a new tracer. Collectors also get the changes of the agents' addresses, and the switch of a migrated NIC, from their primary.
