# A founder with an empty or old disk served while all added members were down

- **Found by** an independent, model-run review of the known issues.
- **Showed** as a ready controller without the acknowledged traces; see [grown-cluster-split](grown-cluster-split.md).
- **Cause.** Only the lost disk and the stopped members knew that the cluster had grown.
- **Fix.** Each tick names the voters that the controller's `--initial-cluster` omits, and a collector returns them in its first report. A controller whose disk has no other voter reads those reports while it waits, and starts only when the voters answer.
- **Rejected.** Returning all members: running collectors would block the restore of any cluster into a smaller one.
- **Test.** `TestFounderWaitsForTheAddedMemberThatACollectorKnows`.
- **Cost.** To restore a grown cluster without its added controllers, restart the collectors first. A collector's key can hold up a founding, or the start of a cluster of one.
- **Open.** If no collector has run since before the loss, nothing that runs differs from a first start (`TestEmptyFounderServesNothingWhileTheAddedMemberIsDown`, expected to fail). Only an explicit founding command could tell them apart, and that would break every documented setup.
