# `import-ovn` read a southbound server that had lost its cluster

**Found by** an independent, model-run test of Linux, Open vSwitch and OVN.

**How it showed.** The inventory missed a migration, and a new import reverted a correction.

**Cause.** The first address that accepted a connection was used, and its status was never read.

**Fix.** `dialSouthbound`, which agents use too, requires `connected` in the `_Server` database. The follower monitors that column, and never accepts a lower log index of the same cluster than it has read.

**Test.** `TestInventoryIsReadOnlyFromACurrentServer`, `TestFollowingEndsWhenTheServerLosesItsCluster`, and the reproducer.

**Cost.** One more query for each connection. While no server has a quorum, the database is not read.
