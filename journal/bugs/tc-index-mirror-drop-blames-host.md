# With `skb->tc_index`, a mirror's drop was blamed on a healthy host

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** A lossless flow was `queue_full`.

**Cause.** A tc filter mirrored the packet and then accepted it, which erased the slot only in the original.

**Fix.** While the agent uses `skb->tc_index` and a tc filter mirrors, each marked packet has a gap, and a drop of all its visible copies is not recorded.

**Test.** `TestOnlyAMirrorActionIsAMirror`, and `reproducers/connectors/tc-index-mirror-drop-blames-host`.

**Cost.** Drops inside such a host are unproven.
