# On OVN, a denial toward a provider network had no ACL, or a bystander's

**Found by** an independent, model-run test of the fixes for copies.

**Symptom.** A flow to an outside host gave `dropped, unknown`, or the ACL of another VM that got a flooded copy.

**Cause.** OVN reaches a localnet port through a multicast group, so the drop was that of a copy. Only copies for ports with an interface were recorded.

**Fix.** The copy for a port without an interface is recorded at the port `external`. Beside a bystander's denial the hop was named without a reason, which needed [another fix](two-denied-copies-name-no-acl.md).

**Tests.** The reproducer `connectors/ovn-localnet-denial-names-no-acl`.
