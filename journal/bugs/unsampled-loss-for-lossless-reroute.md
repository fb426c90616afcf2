# `unsampled_loss` at a healthy router after a brief detour

**Found by** an independent, model-run test of the verdicts.

**How it showed.** The verdict said that 100 packets were missing at a router. The path's counts missed none.

**Cause.** Packets that leave for another peer have no counter there, and the hop's number was preferred to the path's.

**Fix.** A hop's deficit is a loss only if the path misses packets too. Otherwise the verdict says that the hop dropped or rerouted them.

**Test.** `TestNoLossNeedsCoverage`, and the reproducer.

**Cost.** The answer is `sample_incomplete`, not `no_loss`: a loss at one hop and as many copies at the next give the same counts.
