# Two traces behind one NAT marked each other's replies

**Found by** an independent, model-run test of verdicts.

**How it showed.** Over plain VXLAN, a healthy VM was `denied` by another VM's rule, also another tenant's. Without a fault, both traces were `sample_incomplete`.

**Cause.** The claim for `NAT:* -> server` matched the other trace's marks, and the last hop followed their replies before any join.

**Fix.** The deliveries of such a claim are listed and followed only once the trace's own leaves have named them; see [claims by key](../claims-by-key.md). A reply whose client no request of the trace had is left out.

**Test.** `verdicts/compact-claim-marks-other-vms-replies` with its variants, and `TestDeliveryOfASharedClaimIsListedOnlyWithItsKey`.

**Cost.** Such a trace streams its records every 200 ms, and its sample of replies begins about that much later.
