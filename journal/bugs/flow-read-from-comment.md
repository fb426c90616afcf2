# A flow was read from the comment of a firewall rule

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** A pasted rule with one address, whose comment had two, gave the addresses of the comment without a notice.

**Cause.** A remark with two addresses was kept unless the rest of the line had two.

**Fix.** An iptables or nftables comment is ignored if the rest has an address, a port or a target. The description of a ticket is still read.

**Test.** `TestAddressesInARulesCommentAreIgnored`, and `reproducers/clients/flow-read-from-comment`.

**Cost.** Such a rule is refused for its missing address, as it is without the comment.
