# The suggested commands traced connections that had closed

**Found by** an independent, model-run trial of tickets on real VXLAN hosts.

**How it showed.** A denied DNS service was listed as 20 single queries, whose commands all gave `no_traffic`.

**Cause.** A wildcard for one service was divided into its connections, however short.

**Fix.** A connection is listed only if its marks span a tenth of the sample and more than the time since its last one, or if it has most of the undelivered packets.

**Test.** `trial/lost-flows-list-closed-connections`.

**Cost.** A lasting connection with a single mark is not listed.
