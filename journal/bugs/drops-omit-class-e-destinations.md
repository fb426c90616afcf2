# The drop history omitted packets to 240.0.0.0/4

**Found by** an independent, model-run test of earlier suspicions.

**How it showed.** A firewall dropped 478 packets to 240.0.0.2, and the history had no drop and no gap.

**Cause.** It took every address from 224.0.0.0 up for multicast.

**Fix.** It uses the sampler's test.

**Test.** `leads/drops-omit-class-e-destinations`.

**Cost.** None.
