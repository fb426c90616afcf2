# An unrelated VM with the same address revealed another tenant's backend and rule

**Found by** an independent, model-run test of access control.

**Cause.** Any NIC of the caller with the translated address, on any switch of the path, was taken as the peer.

**Fix.** It must be on a switch at which packets arrived with that address, and no other tenant may have had the address there at the submission, which `PeerOwners.overlaps` records.

**Second fix.** Above 50,000 NICs there is no such record. The inventory now also stores each private address under its switch, so a read finds an overlap in two buckets.
That costs 8 bytes for each address before compression. Searching all networks would load most of the inventory, and hiding would remove every tenant's own backends.

**Third fix.** Above 50,000 NICs the rule was shown again once the other tenant's NIC had left the switch. Without a record of overlaps, an address and a switch now identify no backend.
The request must have one of its addresses, or the switch must report its port. That hides, at that size, the rule of the caller's own backend behind an unlisted virtual address.

**Tests.** The reproducer and `TestOverlappingBackendIsHidden`.
