# A rerun traced the NIC that had lost the address

**Found by** an independent, model-run test of [a fix](rerun-after-address-move-traces-old-vm.md).

**How it showed.** After a public address had moved to another NIC of the named VM, a rerun of an inbound trace traced the old NIC's outbound packets.

**Cause.** A kept NIC was checked only if its VM had been looked up too.

**Fix.** In a named VM the controller looks the NIC up again. The earlier one only decides among several matches.

**Cost.** If the VM has gained a second NIC and the flow has an address of neither, the rerun is refused, as the repeated command is.

**Test.** `TestRerunInANamedVMFollowsTheAddress`.
