# A mirrored copy made a denied outbound flow `no_loss`

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** The destination received nothing, and all packets "reached" the monitoring VM.

**Cause.** The plan has no port for an external address or a prefix, and the agent recorded no drop once a copy had left.

**Fix.** The agent records such drops. A delivery to a port that the plan does not list is `delivered_elsewhere` if its hop made another copy that was lost. `denied` would be a guess, because that port may be the destination's.

**Test.** `TestOnlyTheDestinationsPortIsADelivery`, `TestDropBesideAMirroredCopyIsRecorded`, and `reproducers/connectors/mirror-clears-denied-outbound-flow`.

**Cost.** A healthy flow to such an address is inconclusive while a flooded or mirrored copy of it is dropped. Open vSwitch frees no packet that it has mirrored, so its drops beside a mirror stay unseen.
