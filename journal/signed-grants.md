# Signed grants

**Problem.** A collector's key could make any switch mark any flow without a cap. [Two attempts](bugs/agents-take-any-grant.md) failed. The second worked, except with new agents under old collectors,
which the order of an upgrade rules out.

**Design.** It has two halves, because a controller grants unused IDs again on evidence that a collector could forge.

- A controller signs the stored grants with each sampler's switch, epoch and selection. An agent with a `Signer` takes no other grant. An epoch is random and ends with its trace, so a signature cannot be replayed.
- An agent signs a receipt of the IDs that a closed sampler or an ended epoch has used. A controller lowers a grant only with that.
- `TraceState.signed_epochs` ties them together: only those epochs are signed, and those need receipts. A collector that passes a new agent off as an old one gets no signature.

| choice | other option | why |
|---|---|---|
| A receipt travels with the watermark, or with the ended epoch, that proves the IDs unused | In each status, as in the experiment; or on request | A status can be lost while its watermark arrives, and a request adds a round trip. It is signed once, whatever the number of watermarks |
| The agent confirms how many grants it has verified | The signature in each `Subscribe` | With 128 origins each poll would carry over 10 KB |
| `Config.Signer` is explicit | Finding the key through the listener | A switch that embeds the agent, and its conformance fixture, keep working unchanged |
| A refused grant closes the sampler with its cause | Ignoring it, as in the experiment | That gave `sample_incomplete` at the deadline. Now it is `hop_not_armed` at once, with the agent's text |

**A wrong guess.** "Every proof of unused IDs comes with a receipt" failed in 1 of 4,000 simulated schedules: an agent was downgraded, and served its predecessor's records. The controller refused the
write, which ended the trace. The collector now keeps IDs granted for which it has no receipt (`downgraded-agent-signs-no-receipt.txt`). All other counts of those 20,808 traces were the same with and without signatures.

**Mixed releases,** with controllers of this release, and 2 healthy and 2 denied flows on real processes:

| | collector of 0.3.0 | this collector |
|---|---|---|
| Agents of 0.3.0 | 4 right | 4 right |
| These agents | 4 `hop_not_armed`, with the order of the upgrade | 4 right |

**What stays the collector's word.** The rate, the origins that it adds to a running trace, and the evidence. The origin of a reply comes from a record, so checking it needs signed records. So does checking a verdict:
a signature for each batch at every hop, and each controller would have to verify all of them and summarize the records again, which is the collector's whole work.

**Cost.** `BenchmarkSignedMessage`: 54 µs to sign and 112 µs to verify, on shared cores. `sustained --scale 0.03` with `count: 16`, 3,600 traces of 10 packets, ran alternately on 3 cores of a busy machine:

| | without | with |
|---|---|---|
| CPU time of controllers and collectors for each trace | 9.4, 7.4, 9.5 ms | 9.1, 8.1, 9.1 ms |
| CPU time of the switch processes | 13.6, 10.7, 13.7 s | 14.7, 12.6, 14.3 s |
| Wait, p99 | 1.12, 1.71, 1.22 s | 1.14, 2.30, 1.11 s |

The first difference is below the noise. The agents spend 0.2 to 0.5 ms more on a trace.
