# After a restore, controllers lacked nearly half of the switches

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** without a fault, for a backup with 40,000 switches: traces on 44% of them were refused until the controllers restarted.
- **Cause.** The restore wrote the inventory's head before most of its buckets. Controllers follow the head, read the half-written generation, and cached the absent buckets as empty.
- **Fix.** The head is part of the restore's last write.
- **Test.** `operator/restore-loses-switches-in-memory`.
