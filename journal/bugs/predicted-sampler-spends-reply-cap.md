# A predicted Linux sampler spent the replies' IDs before the first request

**Found by** an independent, model-run test of the fix for single queries.

**How it showed.** `no_loss` although every packet after the first request was denied, and `denied` although none was.

**Cause.** One delivery made all earlier packets with the reversed tuple count as replies.

**Fix.** A packet counts only if it follows the first delivery at its port. The collector stops a predicted sampler that marks before one, and opens another at that delivery. That [caused a bug](ovn-early-replies-not-marked.md), and was replaced.

**Test.** `reproducers/connectors/predicted-sampler-spends-reply-cap`.

**Cost.** The replies of such a flow are `sample_incomplete` if they are healthy.
