# A missing SNAT rule was handed to the customer

**Found by** an independent, model-run trial of tickets on real VXLAN hosts.

**How it showed.** Packets left for the internet with a private source, and got no reply. The verdict told the customer to check the path outside the cloud.

**Cause.** The advice for an external exit ignored the source address.

**Fix.** If packets leave for a public address with a private source and no reply comes, the action goes to the gateway's owner. The outcome stays `no_loss`, because a later device may translate them.

**Test.** `trial/missing-snat-blames-outside`.

**Cost.** None.
