# An unrelated VM with the same address revealed another tenant's backend and rule

**Found by** an independent, model-run test of access control.

**Cause.** Any NIC of the caller with the translated address, on any switch of the path, was taken as the peer.

**Fix.** It must be on a switch at which packets arrived with that address, and no other tenant may have had the address there at the submission, which `PeerOwners.overlaps` records.

**Second fix.** Above 50,000 NICs there is no such record. The inventory now also stores each private address under its switch, so a read finds an overlap in two buckets.
That costs 8 bytes for each address before compression. Searching all networks would load most of the inventory, and hiding would remove every tenant's own backends.

**Open.** Above 50,000 NICs the rule is shown again once the other tenant's NIC has left the switch: `TestOverlappingBackendStaysHiddenAfterItsRemoval`. The backend's address is not known
at the submission. A NIC that 0.2.0 stored is found only after its next import or update.

**Tests.** The reproducer, and `TestOverlappingBackendIsHiddenInALargeInventory`.
