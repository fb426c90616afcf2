# A total outage became `no_traffic` once ARP failed

**Found by** an independent, model-run trial of tickets on real VXLAN hosts.

**How it showed.** The destination's port was down, so the client sent only ARP requests. The verdict asked the customer to send the traffic, and to test again.

**Cause.** Only IP packets match, and the advice took their absence for an idle flow.

**Fix.** Where a guest's NIC was watched, the lead and the next step name this cause and its check, and the customer's line does not assume an idle flow. ARP requests are still not counted, so the verdict cannot tell the two apart.

**Test.** `trial/unanswered-arp-gives-no-traffic`.

**Cost.** None.
