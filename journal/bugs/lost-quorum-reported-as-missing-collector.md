# A time without a quorum was reported as one without a collector

**Found by** a model-run reading of the fix for false outages.

**Symptom.** After a takeover, a verdict could say that the trace had no collector, although its owner had kept running and only the controllers had lost their quorum.

**Cause.** Controllers cannot observe collectors without a quorum. That time is an outage of hoptrace, because nothing can be committed, but the wording claimed one of its two causes.

**Fix.** The wording names both. Ignoring the time would hide the cause of a sample that waited for a grant.

**Tests.** `TestOutageIsNotAttributedToCollectorsAlone`.
