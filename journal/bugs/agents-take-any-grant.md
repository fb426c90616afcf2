# A collector's key can mark any flow beyond any cap

**Found by** a model-run reading of the manual, which states it as a limit. **Open.**

**Cause.** There are two. An agent cannot tell a committed grant from another. And a controller lowers a grant on a watermark that the collector relays, so forged ones get the same packet IDs committed again.
Signing committed grants would therefore not bound the cap by itself.

**Failed attempt,** at the second cause: packet IDs were never returned, so that committed grants bound the marks. That lost plain answers in the simulation. A denial after a migration became `sample_incomplete`
(`TestRegressions/migration-behind-nat`), and a restart of the first hop left 94 marks of 200 (`TestHealthyFlowsGetATimelyAnswer`). It was undone.

**Second failed attempt,** at both causes: [signed-grants.patch](../experiments/signed-grants.patch). Apply it to 7edc460, and run `buf generate`.

- A controller signs the stored grants of a trace with its tag and origins, and the collector relays that. An agent takes a grant only for its own switch and epoch, and for the port, selector and filter of the committed origin.
- An agent signs a receipt with the IDs that a closed sampler or an ended epoch has used. A controller lowers a grant only with the receipt of that switch.
- The state lists the epochs that need receipts, and a new agent takes no grant until the signed list has its epoch. So agents of 0.2.0 keep working, and a collector cannot pass a new agent off as one.

With every node upgraded it works. `TestAgentTakesOnlyCommittedGrants` refuses 8 kinds of false grant, and `TestOnlyAReceiptFreesPacketIDs` 4 kinds of false or missing receipt. `smoke` passes, and
`restarts --scale 0.25 --seed 1` has 10 inconclusive verdicts of 150 with and without it. Rates, added origins and evidence stay the collector's word, and Go programs that embed the agent would need a further call.

It fails on when to refuse an unsigned grant. The patch has two rules, selected by `HOPTRACE_GRANT_POLICY`. Its `operator/mixed-versions-mark-packets` runs 2 healthy and 2 denied flows through new agents in each phase:

| rule | collector of 0.2.0 | upgraded | 0.2.0 again | uncommitted grant at a newly started agent |
|---|---|---|---|---|
| Without the patch | 4 right | 4 right | 4 right | marks |
| `always` | 4 `sample_incomplete` | 4 right | 4 `sample_incomplete` | refused |
| `latch`: after the agent's first signed grant | 4 right | 4 right | 4 `sample_incomplete` | marks |

**Why no rule repairs that.** An agent that does not enrol has three inputs: its files, its packets and its collectors. Take a cluster whose collector of 0.2.0 has committed a grant, and one in which the same key
sends the same bytes without a commit. The agent's inputs are equal. It must mark in the first, so it marks in the second. A flag in the collector's certificate is `always` for that certificate, and the
reproducer's collector of 0.2.0 has one of this release. Receipts alone bound nothing, because a collector that can send an unsigned grant needs no returned IDs.

**Not built.** An agent could ask a controller about each grant. Switches need no route to a controller today, and enrolled ones trace while theirs is down, so it would lose those traces or accept the grant unchecked.
A release that drops collectors and controllers of 0.2.0 can use `always`.

**Cost of the patch,** in one run each of 7,200 traces of 10 packets at 200 a second (`sustained --scale 0.04` with `count: 24`), on 3 cores of a shared 2.8 GHz Xeon. CPU time per trace rose from 7.14 to 7.53 ms in
controllers and collectors, and from 2.8 to 3.2 ms in the switch processes. `BenchmarkSignedMessage`: 84 µs to sign, 156 µs to verify.

**Tests,** expected to fail: `TestAgentMarksNothingForAnUncommittedGrant`, `TestForgedWatermarkFreesNoPacketIDs`.

**Later.** Fixed by [signed-grants](../signed-grants.md), and both tests pass.
