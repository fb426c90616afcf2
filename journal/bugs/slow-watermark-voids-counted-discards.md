# A busy host's counted discards had no location

- **Found by** CI: `connectors/offloaded-loss-has-no-location` failed once beside other work. On two busy cores it failed in 8 of 8 runs, and with 0.4.0 in 6 of 8.
- **Showed** as `sample_incomplete` for a shaper that dropped half of a flow, with every missing packet called "lost or late".
- **Cause.** A hop that takes 100 ms more than its longest delay for a watermark may hold packets, so none of its deficit counted as lost. The shaper's queue took 75 ms, and a busy agent the rest.
  The first guess was a skipped tracepoint of Linux 7.3. It was wrong: on an emulated 6.12, 5 of 9 runs failed too.
- **Fix.** Packets that the hop has counted as discarded are not held. Their number, less all that arrived after the last mark, bounds the loss from below. 38 of 38 runs on busy cores then passed.
- **Test.** `TestDecideWithCounts`, in its cases with a slow watermark.
