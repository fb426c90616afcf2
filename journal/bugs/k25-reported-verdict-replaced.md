# After a restore, a trace got a second verdict

- **Found by** an independent, model-run test of durability.
- **Showed** when a trace ran at the backup and then ended `denied`. With every later copy lost, the restored trace ended as `store_restored`, whose text did not say that a verdict might be lost. If the switches still held records, it got a second conclusive verdict from that part of the sample.
- **Cause.** The collector decided a restored trace like any other, although it cannot know what the lost cluster reported.
- **Fix.** The evidence of a restored trace has no records; they are attached instead. It therefore names no site and no delivery. Its summary says that the verdict is unknown, and its next step that an earlier one stands. A later restore prefers any other surviving verdict, also to a conclusive one that 0.2.0 gave after a restore.
- **Test.** `TestRestoredTraceClaimsNothingAboutItsPackets`.
- **Cost.** In 2,000 simulated schedules with a restore, 34.5% of the answerable traces are conclusive, against 45.1% before. Neither run has a failed schedule.
- **Open.** The reported verdict is not brought back, so the reproducer is expected to fail. No fix exists: the backup is the same whatever the verdict became, and the switches released the records once it was stored.
- **Rejected.** Answering `data_loss` instead of `store_restored`. Release 0.2.0 documents that every such trace ends with that reason, also one that never had a verdict. Programs wait for it, and `hoptrace rerun` needs to read the trace.
