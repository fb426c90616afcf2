# A takeover by a standby gave the untrue reasons `unsampled_loss` and `hop_not_armed`

**Found by** the project's simulation.

**Cause.** After the last mark, all packets that the addressed receiver had not counted were taken for lost. Separately, a standby that was armed late gave its own reason to packets that may never have gone there.

**Fix.** They count as rerouted if the end of the path has counted at least that many more than the receiver. An unarmed standby gives `records_incomplete`.

**Test.** `TestCountsMissNoPacketThatAStandbyReceived`, `TestReasonIsTrueIfAStandbyTakesOverDuringALinkOutage`.

**Failed attempt.** Using only readings from before the receiver's last found none, because all hops are read at once.

**Still open.** If the old switch is the last hop, no later counter exists. The standby would have to count the flow before any mark reaches it.
