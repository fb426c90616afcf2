# Each mark reads a bridge's whole forwarding database

**Found by** an independent, model-run test of the Linux agent's fixes.

**How it showed.** With 8,000 entries and one port down, one trace took a core.

**Cause.** The test for a flood lists all entries.

**Fix.** One `RTM_GETNEIGH` for the bridge and the address.

**Test.** `TestFloodCheckDoesNotListTheForwardingDatabase` counts allocations beside 2,000 entries. The listing made 6,183.

**Still open.** A bridge with `vlan_filtering` is still listed. Its entries have a VLAN, which the events lack, and a lookup without it would report a flood for every known address.
