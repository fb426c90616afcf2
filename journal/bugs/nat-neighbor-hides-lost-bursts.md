# Another VM behind the same NAT hid lost bursts

**Found by** an independent, model-run test of the verdicts.

**How it showed.** A VM lost 25 to 29% of its packets, all on one bursty connection. While another VM with the same NAT address sent to the same server, 2 of 32 verdicts were `no_loss` for a loss on the link to the NAT, and 7 of 31 for one at the gateway.

**Cause.** The other VM's packets took the places of the lost ones in the [delivery counter](../delivery-counters.md). Under a surplus of a tenth nothing else was consulted. Over it, hop counters sufficed, which cover no link,
and a link's counters showed only a deficit that had lasted for a transit bound.

**Fix.** A delivery counter that can match other flows is always checked against the hop counters, and against each link's counters over the whole period. With a surplus of 1% beyond the tolerance, every hop and link must have counters,
and the first links must have counted what the samplers matched.

**Test.** `verdicts/nat-neighbor-hides-lost-bursts`, with its variant `--at-gateway`.

**Cost.** The verdict is withheld, and has no site. A neighbor's loss of 1% of the flow's packets behind the NAT also withholds `no_loss`, unless it exceeds the packets without a flow counter and the deliveries have no surplus
(`marking/shared-nat-counts-other-vms-packets`, which the first version failed). Without hop counters, as on Linux, so does a neighbor with over 1% of the packets beyond the tolerance.
The conclusive share of 2,000 simulated schedules stayed at 88.12%.
