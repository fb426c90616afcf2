# An update of 100 NICs was refused at full size

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With 3 million VMs, an update that added 100 NICs with two addresses each was `invalid_argument`, although the manual allows 100 entries.

**Cause.** Each address rewrites a bucket of 6 to 12 KB that does not compress, and an update was one write of at most 1.25 MiB.

**Fix.** The table of addresses only says where to look, and each reader verifies the NIC. So such an update first adds its records in as many writes as they need, then changes
all entries in one, and then removes the obsolete records. Each write is conditional on the one before it. The stored format is unchanged.
A larger limit on requests would not have helped with an external etcd, or with 64 addresses a NIC.

**Test.** `TestUpdateWhoseAddressesExceedOneWriteIsApplied` and `operator/update-of-100-nics-refused-at-full-size`.

**Cost.** None for an update that fits. An interrupted one leaves 8 bytes for each address until the next import. The entries themselves must still fit one write.
