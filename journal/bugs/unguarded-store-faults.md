# Faults that the disk guard and the checksums do not cover

- **Found by** an independent, model-run review of the known issues. All are open, and their tests are expected to fail. The fixes were reasoned through, not built.
- **A memory snapshot** (`TestResumedMemorySnapshotLosesNoWrite`). The resumed process has exactly the state of one that was paused, and its clocks need not jump. It could be safe only by running the guard before every vote, and three controllers could then not replace a dead leader. An external etcd votes without asking a controller at all (`TestPlainEtcdLosesAcknowledgedWrites`).
- **Several flipped bits in the only copy of a log entry** (`TestOnlyMemberServesAfterSeveralFlippedBitsInALogEntry`). The content is gone, and skipping the entry could change a verdict.
- **etcd's own metadata in the only copy** (`TestOnlyMemberServesNoDamagedMetadata`). etcd assigns versions and revisions after the checksum is computed, and no other member exists to compare with.
- **Values that 0.2.0 wrote** have no checksum, so damage from before they are rewritten cannot be detected.
