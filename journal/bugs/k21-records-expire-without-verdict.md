# Agents discarded the records of a trace that had no verdict

**Found by** a review of the attachment's design.

**Symptom.** After an outage of the tracer that outlasted the lease, the returning collector found no records.

**Cause.** Rules and records shared one lease, and rules must expire.

**Fix.** A `Subscribe` says whether the trace awaits its verdict. If the lease then ends, the rules go and the records stay as an ended epoch, for a day or until a running trace needs their memory. A collector fetches them like those of a restart. An ended epoch has no last watermark, so it proves deliveries and logged drops, and no silent loss. The condition was [later removed](unsubscribed-switch-discards-records.md).

**Cost.** Buffer memory that no running trace needs.

**Tests.** `TestRecordsWithoutAVerdictOutliveTheLease`, `TestRetainedRecordsEndAfterADayOrForARunningTrace`.
