# The suggested commands traced connections that had closed

**Found by** an independent, model-run trial of tickets on real VXLAN hosts.

**How it showed.** A denied DNS service was listed as 20 single queries, whose commands all gave `no_traffic`.

**Cause.** A wildcard for one service was divided into its connections, however short.

**Fix.** A connection is listed only if its marks span a tenth of the sample and more than the time since its last one, or if it has most of the undelivered packets.

**Test.** `trial/lost-flows-list-closed-connections`.

**Cost.** A lasting connection with a single mark is not listed.

**A second cause,** found by repeating the reproducer. The guest draws its ports at random, so two of 138 queries share one in about 3 of 10 runs, and they could pass for one lasting connection.
If nine tenths of the connections are short, the longest pause between a connection's marks now does not count. Among such connections, a lasting one needs three marks. `TestReusedPortIsNoLastingConnection` failed before.
