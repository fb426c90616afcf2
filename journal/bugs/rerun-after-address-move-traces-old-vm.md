# A rerun traced the VM that had lost the address

**Found by** an independent, model-run test of [a fix](rerun-picks-other-nic.md).

**How it showed.** After a public address had moved, a rerun of `tcp * -> ADDRESS:443` traced the old VM's outbound packets and gave `no_traffic`.

**Cause.** The rerun kept the NIC, and the source wildcard includes every NIC's address.

**Fix.** The controller refuses a kept NIC that has no single address of the flow. `access/rerun-after-address-move-traces-old-vm` shows it.
