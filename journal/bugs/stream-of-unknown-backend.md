# A wildcard got `no_loss` beside the stream of a backend without a marked request

**Found by** a model-run review of [the fix for unmarked streams](wildcard-hides-denied-download.md).

**Cause.** Replies were counted only at the ports at which marked requests were delivered.

**Fix.** The first hop counts the replies that it delivers or discards, which have the traced addresses again. Those beyond what the requests get on the watched connections withhold `no_loss`.

**Test.** `TestStreamOfABackendAtAnotherPortWithholdsNoLoss`.

**Cost.** While a switch samples a wildcard, each packet that it delivers or discards takes one more table lookup.

**Still open,** in the last case of that test. The counter misses a stream that is lost whole before the first hop. Every switch that the trace knows then reports what it would without the stream, and the inventory has no pools of backends.
Only refusing `no_loss` for the replies of every balanced wildcard would close it. The Linux agent has no such counter.

**Failed attempt.** That refusal was tried. All 9 healthy, balanced wildcards of `TestBalancedFlowThatStartsLateGivesNoLoss` and `TestDiscoveryAtBackendsDoesNotCountAsUncovered` became inconclusive, with nothing that could win them back, so it was left out.
Counting at every port of a known backend's switch was rejected: it would pass the test, but miss a backend on any other switch.
