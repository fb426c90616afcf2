# A trace stopped a TCP flow at a TTL filter, and dropped its unmarked segments

- **Found by** an independent, model-run test of real hosts. It came with [whole buffers](../whole-buffers.md), and is in no release.
- **Showed** with an underlay that drops a TTL above 128. Two traces stopped a flow for 12 s and named the link, and each marked buffer took up to 44 unmarked segments with it.
- **Cause.** The agent changed the outer TTL without evidence that the path carries it.
- **Fix.** It [tests each path in use](../ttl-filters.md) with ICMP echoes, and sends no mark with a TTL that the path drops. The verdict is `mark_lost`, and `hoptrace check` names the filter.
- **Test.** `hosts/two-traces-blame-link-for-ttl-filter`, `hosts/buffer-ttl-drops-unmarked-segments`, `TestPathThatFiltersByTTLGetsNoCompactMarkWithThatTTL` and `TestSendWaitsForTheTestOfItsPath`.
  The reproducers' counters now leave out the echoes, and the second allows no lost tunnel packet at all. The filter of `hosts/buffer-ttl-filter-blames-link` now passes echoes, so that it still tests the collector.
- **Cost.** Four echo requests a minute to each peer in use.
- **Open.** A filter that the echoes do not show: `hosts/tunnel-ttl-filter-drops-unmarked-segments`.
