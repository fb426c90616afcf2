# An inbound trace watched only 8 of the NICs with its source address

**Found by** an independent, model-run test of the clients: 12 NICs shared a virtual IP, and the verdict was `no_traffic`.

**Cause.** `View.FindNICs` stopped at the limit of an error message's list.

**Fix.** It returns every NIC. Over 64 first hops are refused, as documented. The destination's hints had the same limit.

**Tests.** `TestEveryNICWithTheSourceAddressIsAFirstHop`, and the reproducer.
