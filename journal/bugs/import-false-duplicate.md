# A hash collision refused an import

**Found by** reading the code; it was a known issue.

**Symptom.** One import in 4 million of 3 million NICs would be refused with "already defined". Nobody saw it.

**Cause.** The file's reader compared 64-bit hashes of the NICs' names.

**Fix.** It keeps the names in chunks of 1 MiB, and compares them when their hashes are equal.

**Cost.** The command line needs a name's length plus about 2 bytes more for each NIC.

**Test.** `TestHashCollisionIsNoDuplicateNIC`, which leaves the hash 8 bits. The earlier code had no way to force a collision.
