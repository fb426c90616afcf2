# The drop history counted the copies of a mirror

**Found by** an independent, model-run test of earlier suspicions.

**How it showed.** The shaper of a monitoring interface dropped 924 copies, and the history charged them to the VM, which lost nothing.

**Cause.** A clone keeps the port as its input interface.

**Fix.** A drop at an unlisted interface for which the host has neither routed nor bridged the frame gives the gap `gap_unproven_drops`.

**Test.** `leads/drops-count-mirrored-copies`.

**Cost.** The drops of a frame that a filter redirects to such an interface are a gap too.
