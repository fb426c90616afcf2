# Two ordinary restarts left a controller that exited at every start

- **Found by** an independent, model-run test of the store.
- **Showed** as `failed to read WAL, cannot be repaired: wal: slice bounds out of range`.
- **Cause.** A snapshot of the member's own raced with one from the leader, and was recorded after it. etcd starts from the record written last, and met the gap; the guard went by the highest.
- **Fix.** The guard writes the highest committed record again if it is not the last. That needs no other member.
- **Test.** `TestMisorderedSnapshotRecordsAreRepaired`.
