# One crash during the first start left a cluster that never formed

- **Found by** an independent, model-run test of the store.
- **Showed** as `the disk of ctl-1 is damaged and no member has data`, or as a wait for `member vouch`.
- **Cause.** etcd creates `member` in place, and the partial directory counted as damage. A little later the founder had a log, but its decision was only in memory, and empty disks are no witnesses.
- **Fix.** The file `founding` marks the files as incomplete until the member is current. A log that ends in term 1, which has no leader, holds no write; if all members answer with such a log or none, they start without witnesses.
- **Test.** `TestFoundingResumesAfterPartialFiles`, `TestFoundingResumesAfterOnlyFounderStarted`. The case "erased after the founding" of `TestDecideAdmission` has a log that ends in term 2 instead of 1.
