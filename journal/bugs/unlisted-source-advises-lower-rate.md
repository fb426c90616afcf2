# An unlisted tunnel source was called discarded records

**Found by** an independent, model-run test of real hosts.

**How it showed.** The sender used another source than its tunnel address. The verdict said that the receiver had discarded records, and advised a lower rate.

**Cause.** The receiver declares a gap for a compact mark that it cannot attribute to a peer, and every such gap read as an overflow.

**Fix.** If the sender's source address is not one that the receiver has for it, that is the reason. The verdict names the address, and advises adding it to the receiver's peers.

**Test.** `reports/unlisted-source-advises-lower-rate`, with a lossy and a healthy flow.

**Cost.** None.
