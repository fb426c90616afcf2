# Fragmented IPv6 could not be traced through connection tracking

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** Every packet of a healthy flow was unproven.

**Cause.** The new fragments of a reassembled datagram have a new identification, which the fingerprint required to be the old one.

**Fix.** The fingerprint of IPv6 has no identification.

**Test.** `TestIPv6FragmentsKeepTheirMarkAcrossReassembly`, and `reproducers/connectors/ipv6-fragments-records-incomplete`.

**Cost.** None.
