# The setup of three reproducers failed by chance

**Found by** repeated runs of the reproducers.

**How it showed.** `first-reply-never-sampled` once lost no reply. In 2 of about 150 runs, the flow of `healthy-migration-inconclusive` lost one packet. By calculation, `no-loss-with-16-reply-origins` finds no suitable router in 1 run of 250.

**Cause.** The first has a random phase, and its reply can pass just after the fault. In the second, a packet is probably queued at the old port when the lab removes it. The third depends on a random hash.

**Fix.** Each repeats its setup if the guests' own counts show that it missed its condition. No verdict causes a repetition.
