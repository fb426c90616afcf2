# A wildcard trace behind a NAT did not follow a migration

**Found by** an independent, model-run test of recorded histories.

**How it showed.** The verdict was `nic_not_found` and asked to update an inventory that was current.

**Cause.** The origins of replies and the new locations of a NIC shared one limit of 16.

**Fix.** Each planned origin may move 16 times, whatever the replies have.

**Test.** `migration-behind-nat.txt`, and the reproducer.
