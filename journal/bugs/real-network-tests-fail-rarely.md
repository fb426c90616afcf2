# Three tests on real processes have each failed once

**Found by** runs of `.ci/run`.

**How it showed.** `TestOVN/6.1`: the first two marks of the routed flow arrived at hv2 and had no outcome. `TestOpenVSwitchScenario`: one guest packet left hv-b and reached no capture, 4.5 s into a setup that takes about 10 s. `cases-links.yaml`: three traces were `mark_unverified` in place of `mark_lost`.

**Cause.** Unknown for the first two. Four reruns of the first passed, and 141 setups of the second lost no packet. In the third, a busy machine delayed an early mark by over 100 ms, so `mayImitateStripping` withheld the reason. The simulation repeats that with a delay of 120 ms for 0.2 s.

**Fix.** None yet. Left to try: tracing `kfree_skb` in the first two, and judging a link's jitter only near the marks that vanished.
