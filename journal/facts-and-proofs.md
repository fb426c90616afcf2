# Facts and proofs

## The problem

Release 0.1.0 (ae698d2) inferred inconclusive reasons by elimination from flags without times, and four passes rewrote a packet's result
(`JudgePackets`, `checkLostMarks`, `settleDiscovery`, `checkWatermarkClocks`). Searches found a new untrue reason about every 3 million simulated traces, and
each fix was one more case. On traffic that it was not built with, it said `no_loss` for flows that lost 70%.

## The design

- `internal/verdict/fact` restates evidence as facts with intervals. A `Time` carries its epoch, so that two times of one hop compare exactly and all others through
  clock bounds. That removed the separate same-hop and cross-hop versions of the gap and watermark rules.
- `internal/verdict/proof/claims.go` lists the premises of each claim. A claim has a first missing premise or is proven. `Missing.GetReason` is the only mapping to reasons.
- `internal/verdict/evidence` still summarizes records as trails, and splits a trail until its intervals give the conclusion of each packet.
- The tracer has four phases. Each `Advance` states its needs anew, and a session turns the difference to what the hop has acknowledged into requests.

## Options

| question | options | choice |
|---|---|---|
| How do timers work without predicates that set the wake time? | A due time from every component; a tick | A tick of 1 s for timeouts, and explicit `wakeAt` for the few that cost waiting time. 30 extra calls of `Advance` in a trace. |
| Where does the late-arrival margin go? It depends on other trails. | A second pass that rewrites results; a premise | A premise. Without a table of first vanished packets it runs from the group's own first packet, which is sound. `Analyze` fills the table and asks again. |
| How does `verify` check version 2? | Keep the old rules; convert | Premises that version 2 lacks answer `NotRecorded`. The named sites must be proven by all others. |
| Are discovery packets declared as one range, or one grant for each round? | One range paced by the mark limit; grants | Grants. A range would leave unused IDs that the sampler must still mark. It costs a write for each round, only when something is unarmed. |
| Does the first mark wait for a hint that is not armed? | Up to 10 s, as before; a discovery packet | The packet. If it is delivered, the hint was off the path. |
| What proves that a standby did not get the packets? | Every hint's watermark; its status | First the watermark. In `late-records`, a held hint then delayed link verdicts by up to 44 s (excess p99 27.6 s). A status overtakes a backlog, and the margin has passed anyway. |
| How many grants? | Thirds, as before; one; halves | Halves for a long sample, one for a short one. With one grant, a reboot of the first hop leaves no ID to prove a loss with. |
| What do replies get before one has matched? | Nothing; the reserve, taken back if idle; one ID | One ID, number 0. The first reply is then marked at once. Taking a reserve back needs the sampler closed, and "no replies" would not cover the end of the sample. The forward sample has 299 packets. |

## Failures and wrong guesses

- The reply's ID first lay between two forward grants. Hops took the skipped ID for a loss, and a healthy trace cost 170 messages instead of 62.
- A first round for the replies gave the forward sampler 80 more IDs, because the replies' share was capped. The trace took 20.4 s instead of 17.7. A sampler's first IDs now go to it alone.
- A second driver resumed a pause: before the first hop had answered it took it for one that arms per trace, paused, and then undid "its own" pause. In
  `cases-waits` more than 30 of 40 traces were inconclusive. A hop that has not answered now blocks while the sampler is paused.
- "A thinned sample needs counts that cover the whole interval", taken literally, made 11% of simulated full-size traces inconclusive (89.4% conclusive against 98.1% before):
  two traces of one wildcard flow had 242 marks each and counts for 98.3% of the packets. The premise now applies below 66 marks.
- The start of a restart was read from the restarted hop's old epoch, for which a second driver has no clock. The disclosed period began 2 s late, and `no_loss` was wrong.
- A sample of 40 marks named a link that delayed everything by 6 s, because it ended 5 s after its first packet. A full sample takes 7 s. Now every trace waits that long on a silent link.

## Released verdicts

40,012 verdicts from the simulation of ae698d2 (8,000 schedules, and 300 at full size) were verified by the new rules. At first 9 were rejected: a fragmented packet was lost
at two sites, and the rules prefer different ones. The check now accepts any part, and all pass. 29 are in `internal/verdict/testdata`.

## What a reboot still costs

`NoLoss` needs every granted ID accounted for. A first hop that loses its records cannot say which IDs it used, and the delivered prefix does not show that no later one was dropped
there. Such a healthy trace stays `hop_restarted`. The reference tracer waits for the slowest hop of the path before it marks, so it often starts after a reboot that this
tracer, which starts earlier, has already met. Those count as misses in `reboots`. Declaring the first packet of every trace a discovery packet would save about 2 of 540
traces in `restarts`, for 3 more messages in every trace; it was not built. A checkpoint of the evidence in the store was planned and dropped: a proven loss now ends the trace within seconds.

## Details at 0.4.0

The manual has these in shorter form.

### Verifying a verdict (cli.md)

`verify` recomputes the verdict from the evidence and compares every field. It also checks that the evidence has the
trace's ID, tag, cap, filter and probe setting, the protocol, ports and far address of its flow, the NIC of an outbound request, and that `lead`, `summary` and `next_step` are the
verdict's. Evidence of an earlier release is checked by the rules of that release, and the wording of another version is not compared:
`verify` prints its own. Evidence is not signed: `verify` shows that a file is consistent, not where it came from.
