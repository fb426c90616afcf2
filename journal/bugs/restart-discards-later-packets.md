# A sample that began again discarded packets from after its start

**Found by** a campaign of the simulation.

**How it showed.** `no_loss` rested on 2 packets, and later delivered ones were called discovery packets.

**Cause.** A group of packets with equal records spanned the event, and left the sample whole.

**Fix.** The sample does not begin again if a group that would leave it has a later ID than one that stays.

**Test.** `TestRegressions/group-spans-sample-restart`.
