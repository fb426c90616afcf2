# The upgrade steps could stop a cluster

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** From 0.1.0 with an external etcd, the change of etcd's authority cut off the collectors before the documented outage. From 0.2.0, after a power loss in mid-upgrade, the remaining controllers exited, and the next upgraded one never became ready.

**Cause.** Collectors of 0.1.0 connect to etcd with the cluster's authority. A released controller exits on a converted store, and after an outage of all three the disk guard waits for all three.

**Fix.** The released programs cannot be changed, and the guard must wait, so the steps changed. etcd trusts the cluster's authority until the collectors are stopped. The new program is installed on every host before the first restart, and the steps say how to recover if it was not.

**Tests.** One run each with the released programs: the steps from 0.1.0 with one external etcd, a kill of all controllers in mid-upgrade with the program installed, and the recovery without. All became ready with their traces unchanged. CI does not repeat these runs.
