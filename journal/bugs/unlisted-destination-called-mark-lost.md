# A wrong tunnel destination was called a removed mark

**Found by** an independent, model-run test of real hosts.

**How it showed.** The sender encapsulated the flow to an address that no host had. The lead told the underlay team to find what removes the mark.

**Cause.** A sender gives no mark toward an address that is no peer, and `mark_lost` had one advice.

**Fix.** The lead names the address, and the action is the sender's forwarding entry.

**Test.** `reports/unlisted-destination-called-mark-lost`.

**Cost.** None.
