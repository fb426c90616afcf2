# Probes blamed the link to a stand-in switch of 0.2.0

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** A healthy link was named during a rolling upgrade.

**Cause.** The stand-in sent every peer the new protocol type of probes, which one of 0.2.0 discards unseen.

**Fix.** As the contract says, it sends that type only to a peer that is known to accept it: a next hop with `accepts_probe_protocol`.

**Test.** `reproducers/marking/probe-blames-link-to-released-switch`.

**Cost.** Without that setting a probe has the old header, and can [reach a guest](probe-reaches-guest-without-a-filter.md).
