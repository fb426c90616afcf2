# Each mark reads a bridge's whole forwarding database

**Found by** an independent, model-run test of the Linux agent's fixes.

**How it showed.** With 8,000 entries and one port down, one trace took a core.

**Cause.** The test for a flood lists all entries.

**Fix.** One `RTM_GETNEIGH` for the bridge and the address.

**Test.** `TestFloodCheckDoesNotListTheForwardingDatabase` counts allocations beside 2,000 entries. The listing made 6,183.

**With `vlan_filtering`** the entries have a VLAN, which the events lack, and a lookup without it would report a flood for every known address. The agent lists such a database once, at the first mark that needs it, and then
reads the kernel's notifications. It lists again if their socket has overflowed, or after 5 s if entries changed during the listing, which can then skip others. `TestForwardingDatabaseFollowsTheKernel` and the test above cover
that on a bridge without VLANs, because the test machine's kernel has no VLAN filtering. The cost is one map entry for each address.
