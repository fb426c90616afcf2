# A trace lost whole buffers at a TTL filter, and named the link

- **Found by** an independent, model-run test of real hosts. It came with [whole buffers](../whole-buffers.md), and is in no release.
- **Showed** with an underlay that drops a TTL above 128: 545 packets were dropped for 67 marks, and the verdict was `dropped` on the link.
- **Cause.** The other segments of a marked buffer have its TTL, and counted as unmarked packets. The sampler therefore left no controls, and their loss passed for that of a dead link.
- **Fix.** Agents report those segments as `sibling_count`. They are no controls, and their loss shows nothing about unmarked packets. The verdict is `mark_lost`, and the marking ends.
- **Test.** `hosts/buffer-ttl-filter-blames-link`: 283 packets for 34 marks, and 209 for 28.
- **Cost.** One field of an event and of a sampler's status.
- **Open.** The siblings are still dropped until the marking ends (`hosts/buffer-ttl-drops-unmarked-segments`). To avoid that, the sender would have to test both TTLs toward a peer before it marks a buffer, which was not built.
  By the code, a filter that passes some of the three TTLs can still be named as a lossy link.
