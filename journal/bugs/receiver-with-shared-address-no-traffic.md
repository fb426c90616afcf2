# `no_traffic` for a denied inbound flow whose receiver also lists the source address

**Found by** an independent, model-run check of recorded histories, with a VRRP pair.

**Cause.** A NIC with the exact source address was always taken as the sender.

**Fix.** A NIC that lists both addresses is the receiver if another NIC shares the source address and none the destination address.

**Tests.** `TestNICThatAlsoListsTheSourceAddressCanBeTheReceiver`, and the reproducer.
