# The rule of a tenant with the same private address was named after a NAT reused a port

**Found by** a model-run review of [the fix for reused ports](reused-nat-port-marks-other-tenant.md).

**How it showed.** A healthy flow was `denied` by the other tenant's rule, for 3 of 62 replies.

**Cause.** A reply counted as another flow's only by its translated address and port, which tenants can share. One that ended before its translation always counted as the flow's own, and late records were attached as they were.

**Fix.** A translated reply is also another flow's if it ends in a network that no packet of the flow had. One that ends before its translation is left out if the previous or the next known packet of its tuple is another flow's.
Late records of such packets lose their events and addresses.

**Test.** `marking/reused-nat-port-with-overlapping-address`, `TestRepliesToTheNextUserOfATupleSupportNoClaim`, `TestLateRecordsOfTheNextUserOfATupleAreHidden`, and for the opposite case `TestLostRepliesOfATranslatedTupleKeepTheirSite`.

**Still open.** The packets are still marked: a marked request, an unmarked one and a reply look the same at the server's port, whoever sent the second. If all of the next user's replies are lost before the NAT, nothing shows the reuse, and their site is named.
The network decides nothing if the client's port has none, or for a drop on the requests' path while no reply has arrived, because the directions may use different identifiers. A collector that takes over after the verdict does not hide late records.
