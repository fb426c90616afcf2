# A Linux agent missed the denied reply to a single query after earlier packets of the server

**Found by** a review of [the fix for packets that precede the requests](predicted-sampler-spends-reply-cap.md).

**How it showed.** The verdict was `sample_incomplete`, with marks that went to another flow.

**Cause.** The server's first packet took the predicted sampler's only ID, and the reply came before the next sampler.

**Fix.** The kernel lets that sampler match only [after a marked request](ovn-early-replies-not-marked.md).

**Test.** `connectors/linux-single-query-reply-denied --earlier`.
