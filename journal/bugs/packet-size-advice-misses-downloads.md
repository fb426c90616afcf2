# The playbook's flag hid a download's MTU black hole

**Found by** an independent, model-run trial of tickets on real VXLAN hosts.

**How it showed.** With `--packet-size 1400-` no request of a download matched, and the verdict asked for the addresses to be confirmed.

**Cause.** A filter selects only forward packets, which neither the playbook nor the lead said.

**Fix.** The playbook adds no flag for that symptom. A filtered trace without traffic says to drop the filter, or to swap source and destination.

**Test.** `trial/packet-size-advice-misses-downloads`.

**Cost.** None.
