# A trace of one connection hid its loss from a wider trace

**Found by** an independent, model-run test of verdicts.

**Symptom.** A service lost 9% of its packets, all on a connection with a trace of its own. The trace of the service gave `no_loss` in 12 of 12 cases.

**Cause.** The narrower trace marked every packet of that connection, and hop and link counters leave out marked packets.

**Fix.** [Delivery counters](../delivery-counters.md) include the marks of every trace.

**Tests.** The reproducer: 0 of 4 traces give `no_loss`, with deficits of 49 or 50 for 50 lost packets.

**Cost.** The wider trace does not name the site.
