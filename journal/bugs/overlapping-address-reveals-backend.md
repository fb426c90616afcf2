# An unrelated VM with the same address revealed another tenant's backend and rule

**Found by** an independent, model-run test of access control.

**Cause.** Any NIC of the caller with the translated address, on any switch of the path, was taken as the peer.

**Fix.** It must be on a switch at which packets arrived with that address, and no other tenant may have had the address there at the submission, which `PeerOwners.overlaps` records.

**Open.** Above 50,000 NICs there is no such record. Searching all networks at a read would load most of the inventory, and hiding would remove every tenant's own backends.

**Test.** The reproducer.
