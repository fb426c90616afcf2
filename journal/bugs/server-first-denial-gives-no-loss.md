# "No replies were seen", although the server had sent before the first request

**Found by** an independent, model-run test of what a trace marks.

**How it showed.** A router denied 160 packets of a server, which ended before the client's first. The verdict was `no_loss`, and the replies were `no_traffic` for a period that contained them all.

**Cause.** A predicted sampler matches nothing before a marked request, but its period began when it opened.

**Fix.** The agent reports that it has passed over such a packet, which withholds `no_traffic` from the replies. Their period begins at the first delivery.

**Test.** `marking/server-first-denial-gives-no-loss`, and `connectors/linux-single-query-reply-denied --unanswered`. `connectors/linux-server-first-still-inconclusive` shows that a healthy flow keeps `no_loss`.

**Limits.** Those packets are not marked, so their site is not named. If the server goes on after the first request, the verdict is about the period from then on. Behind a NAT their tuple is unknown.
