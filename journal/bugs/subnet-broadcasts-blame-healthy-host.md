# A subnet's broadcasts named a healthy host

**Found by** an independent, model-run test of earlier suspicions.

**How it showed.** A VM sent NetBIOS broadcasts beside lossless traffic. Its trace was `dropped` on a router, and `delivered_elsewhere` on a bridge.

**Cause.** The sampler recognized a broadcast only by the first byte of its IP address.

**Fix.** The sampler, the count of deliveries and the drop history share one test, which also knows the Ethernet broadcast address.

**Test.** `leads/subnet-broadcasts-blame-healthy-host`, also with `--bridge`.

**Cost.** None.
