# Short connections through a NAT gateway were never conclusive on Linux

**Found by** an independent, model-run trial of tickets on real hosts.

**Symptom.** A healthy `curl` to the outside gave `sample_incomplete`, because no reply could be followed.

**Cause.** Each translated connection got its own origin of replies, which opened after it had ended.

**Fix.** If the translated source is a public address of the traced NIC, one origin watches the service. A reply that ends before its translation is used only if its connection had a marked request, because others may use that address too.

**Tests.** The reproducer, which gives `no_loss`, and names the rule with `--denial`.

**Cost.** None measured.

**Open.** A NAT address that the inventory does not list for the NIC, a load balancer and a single query are as before.
