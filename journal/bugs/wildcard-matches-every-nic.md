# `tcp * -> IP` was refused for a VM with several NICs

**Found by** an independent, model-run test of the clients, as a lead.

**How it showed.** The request had to name the NIC, although only one had the address.

**Cause.** The wildcard contains an address of every NIC.

**Fix.** Among several candidates, those that match only through a wildcard are left out.

**Test.** `TestWildcardSelectsNoNIC`.

**Cost.** None measured.
