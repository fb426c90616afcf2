# A dead member of a large failover group withheld every link into it

**Found by** the design of the echoes; it was a known issue.

**How it showed.** With 6 routers in one group and one of them down, none of 30 simulated traces named the lossy link to another.

**Cause.** Echoes were requested only for groups of up to 4 switches.

**Fix.** They are requested for any group, for up to 16 unreachable members at each sender. All 30 traces name the link.

**Test.** `TestLinkIntoALargeGroupIsNamedBesideAMemberThatIsDown`.

**Cost.** Four echoes a second for each such member and next hop, which traces share.
