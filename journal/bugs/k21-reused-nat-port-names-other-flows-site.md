# Another tenant's replies, lost before the NAT, named their site

**Found by** an independent, model-run test of earlier leads.

**How it showed.** A NAT moved a healthy flow to another port. The next user's large replies exceeded a gateway's MTU, and the verdict named that gateway.

**Cause.** A reply was recognized as another flow's only by its translation, and none got that far.

**Fix.** A reply that ends before its translation, after the last marked request of its tuple, is left out if the connection has had another translated source since. So it is if the flow counters show more requests with that tuple than the connection sent.

**Test.** `leads/k21-reused-nat-port-names-other-flows-site`, and the case "all are denied before their translation" of `TestRepliesToTheNextUserOfATupleSupportNoClaim`. `TestLostRepliesOfATranslatedTupleKeepTheirSite` had asserted the bug: its denied replies answered the next user's requests. They now answer the flow's own.

**Cost.** The replies' direction is then `sample_incomplete`. The packets are still marked, and without flow counters only a new port shows the reuse.
