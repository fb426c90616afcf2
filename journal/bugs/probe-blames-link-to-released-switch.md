# Probes blamed the link to a stand-in switch of 0.2.0

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** A healthy link was named during a rolling upgrade.

**Cause.** The stand-in sent every peer the new protocol type of probes, which one of 0.2.0 discards unseen.

**Fix.** An agent states that its switch accepts that type. The premise `ProbesAccepted` requires it of the receiver and its standbys. The first fix sent the old header to other peers, which could [reach a guest](probe-reaches-guest-without-a-filter.md).

**Test.** `reproducers/marking/probe-blames-link-to-released-switch` and `TestProbesNameNoLinkToASwitchThatMayDiscardTheirHeader`.

**Cost.** Probes name no link to a switch of 0.3.0 or earlier, and end at one of 0.2.0.
