# A lossless link that strips marks and is briefly slow was named

**Found by** an independent, model-run test of the link proofs.

**Symptom.** A link stripped marks and took 2.7 s, for 2 s. 5 or 6 of 8 traces named it, as with 0.2.0. In a simulated grid of such detours, 58 of 1,200 did.

**Cause.** The tests for small losses, and a silence that a later mark ends, take the delays of the marks for those of all packets. Here no delayed packet keeps its mark.

**Fix.** `evidence/persistence.go`. Unless the counts exclude a lossless link at any delay up to the transit bound plus 4 s, half of the deficit must remain that long after marks cross again,
and at most an eighth of it may have arrived late. The tracer reads both ends for that. The grid then had no wrong site in 3,000 traces.

**Tests.** `TestLosslessLinkWithSlowStrippingDetoursIsNeverNamed`, and the reproducer `verdicts/briefly-slow-stripping-link-named`.

**Cost.** Up to 10 more watermarks from each end. Of 1,200 simulated plain link faults, 940 are named where 947 were; all 7 have an agent of protocol 1. The mean wait grew by 0.2 s.

**Failed attempts.** Waiting from the last vanished mark named a link whose detour outlasted the sample. One final reading named links that made a second detour just then.
Judging each kind of counter alone let requested counters, which started after the first detour, overrule the late arrivals that the flow counters had seen.

**Still open.** A second detour can renew the deficit just when the link is read. With counters from the start on links of protocol 1, 1 of 1,200 traces of the grid has that: two detours of 0.3 s, of about
three packets each. No number of readings excludes it. `TestSavedSchedules/two-brief-detours` shows it.
