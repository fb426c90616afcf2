# A loss that was over was called lasting

**Found by** an independent, model-run test of verdicts.

**Symptom.** A trace that waited for loss ended with `lasting_loss`, 9 s after a loss of 3 s.

**Cause.** Its rule for an early end was undocumented, and reused that cause.

**Fix.** The rule is documented, and has the cause `awaited_loss`.

**Cost.** A new value of `end_cause`.

**Tests.** `TestAwaitedLossIsNotCalledLasting`, and the reproducer.
