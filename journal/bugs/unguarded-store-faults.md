# Faults that the disk guard and the checksums do not cover

- **Found by** an independent, model-run review of the known issues. All are open, and their tests are expected to fail. The fixes were reasoned through, not built.
- **A memory snapshot** (`TestResumedMemorySnapshotLosesNoWrite`). The resumed process has exactly the state of one that was paused, and its clocks need not jump. It could be safe only by running the guard before every vote, and three controllers could then not replace a dead leader. An external etcd votes without asking a controller at all (`TestPlainEtcdLosesAcknowledgedWrites`).
  In the test, the two survivors have exactly the state of a run in which no write was made and one of them was only paused. There they must elect a leader, so no rule on their state is both safe and available.
  Left to try: the hypervisor's VM generation ID, which changes at such a resume. Not every hypervisor has one, and its notification can come after a vote, so it would narrow the fault but not remove it.
- **Several flipped bits in the only copy of a log entry** (`TestOnlyMemberServesAfterSeveralFlippedBitsInALogEntry`). The content is gone, and skipping the entry could change a verdict.
- **etcd's own metadata in the only copy** (`TestOnlyMemberServesNoDamagedMetadata`). etcd assigns versions and revisions after the checksum is computed, and no other member exists to compare with.
- **Values that 0.2.0 wrote** have no checksum, so damage from before they are rewritten cannot be detected.
