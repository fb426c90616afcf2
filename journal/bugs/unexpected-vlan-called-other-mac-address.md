# An unexpected VLAN tag was called a wrong Ethernet address

**Found by** an independent, model-run test of real hosts.

**How it showed.** Frames with the host's own address and a tag without an interface were said to be addressed to another host.

**Cause.** The kernel has one reason for both.

**Fix.** The meaning and the advice of `other_mac_address` give both causes. The agent does not record the tag, so it cannot tell them apart.

**Test.** `reports/unexpected-vlan-called-other-mac-address`.

**Cost.** None.
