# `hoptrace check` passed a TTL with which TCP buffers get no marks

- **Found by** an independent, model-run test of real hosts. It came with [whole buffers](../whole-buffers.md), and is in no release.
- **Showed** with `ttl 160`: "2 can be traced in full", and then `mark_lost` for a healthy stream.
- **Cause.** The agent reported only a TTL that no compact mark can use, and recommended one of up to 160.
- **Fix.** It also reports a TTL from 129 to 160 or from 224 to 254, and recommends 32 to 128.
- **Test.** `hosts/check-misses-unmarkable-buffers`.
- **Open.** Bulk TCP in such a tunnel is still `mark_lost`, although 0.4.0 traced it.
