# Another tenant's VM with an equal address counted as the destination

**Found by** an independent, model-run test of verdicts.

**How it showed.** A router forwarded a stream into another tenant's network. Traces of the VM and of a prefix said `no_loss`, at that tenant's VM.

**Cause.** A port was right if its NIC had the address in any network, or if a marked reply came from it.

**Fix.** The question to the inventory says whether the address was translated. An untranslated one belongs to the NICs of the sender's network or tenant, and a reply does not overrule that. See [expected exits](../expected-exits.md).

**Test.** `TestEqualAddressOfAnotherNetworkIsNoDestination` and `verdicts/other-tenants-equal-address-counts-as-delivery`.

**Cost.** A trace of a prefix or a VM asks the inventory also if replies came. An address that has moved to a NIC which the inventory does not have for it is `delivered_elsewhere` there too, as it was for a single address.
