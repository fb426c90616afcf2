# A lost packet left the sample although no count covered it

**Found by** a campaign of simulated fault schedules.

**Symptom.** A flow of three packets lost one on a link, just after the receiver's agent had restarted, and was then rerouted. The verdict was `no_loss`.

**Cause.** Packets that meet a restarted hop leave the sample if the counts are complete and balance. Complete counts may omit 2 packets, and after a reroute they omit those that followed the last delivered mark of the old path.

**Fix.** The counts must have every packet of the period, or one pair of counters must span all marks.

**Tests.** `TestSavedSchedules/replaced-packet-outside-the-counts`.
