# A takeover by a standby gave the untrue reasons `unsampled_loss` and `hop_not_armed`

**Found by** the project's simulation.

**Cause.** After the last mark, all packets that the addressed receiver had not counted were taken for lost. Separately, a standby that was armed late gave its own reason to packets that may never have gone there.

**Fix.** They count as rerouted if the end of the path has counted at least that many more than the receiver. An unarmed standby gives `records_incomplete`.

**Test.** `TestCountsMissNoPacketThatAStandbyReceived`, `TestReasonIsTrueIfAStandbyTakesOverDuringALinkOutage`.

**Failed attempt.** Using only readings from before the receiver's last found none, because all hops are read at once.

**The last hop.** If no later counter exists, nothing shows where the packets went. When a receiver with a failover group has stopped counting, they now give `sample_incomplete`, which says that they may
have gone to a standby. `TestTakeoverOfTheLastHopIsNoCountedLoss` shows it. The cost is that a link to a gateway which fails after the last mark has that reason too, in place of `unsampled_loss`.
