# Batch traces took an interactive trace's probes

**Found by** an independent, model-run test of the core.

**How it showed.** Beside 100 batch traces of probes at its first hop, an interactive one got 5 probes a second instead of 30.

**Cause.** The switch served all samplers' probes from one queue.

**Fix.** The queue serves interactive traces first.

**Test.** `leads/batch-probes-starve-interactive-probes`.
