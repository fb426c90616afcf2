# A drop by fq_codel had no reason

**Found by** an independent, model-run test of the connectors, as a lead.

**How it showed.** On Linux 6.12, an overloaded `fq_codel` gave `dropped, unknown`.

**Cause.** It frees a packet that has waited too long as `NOT_SPECIFIED`.

**Fix.** Such a drop is `queue_full` if the packet had entered the qdisc and not reached the driver, and the interface has `fq_codel`, `codel` or `cake` with drops.

**Test.** `connectors/codel-drop-has-no-reason`.

**Cost.** One listing of the qdiscs for each such drop.
