# A probe reaches the guest if its last switch cannot recognize it

**Found by** a review of the fix for probes behind a Linux host.

**How it showed.** The guest got a probe with a corrupt mark, on a Linux host before its first agent, and on a restarted Open vSwitch.

**Cause.** Only its mark tells a probe from a tenant's packet, and only the agent's filter or flows read that.

**Fix.** A probe's tunnel header has an experimental protocol in place of Ethernet. The Geneve drivers of Linux and Open vSwitch discard that without any agent or mark, and the agents of both releases still see the arrival. Rejected: Linux in external mode forwards a packet with the O bit or a critical option, and discarding corrupt marks with the probe flag would drop tenants' packets.

A switch of 0.2.0 accepts only the old header, so 0.3.0 still sent that by default. No receiver can make it safe: without its mark such a probe equals a tenant's packet. Every probe now has the new header, which the
conformance suite requires. Withholding probes from peers that are not configured as accepting it was rejected: every table of 0.3.0 would have lost its probes.

A model-run review found that a first hop of 0.3.0 still sent the old header. Collectors now treat the samplers of probes as unsupported unless the agent states the new one, so it gets no grant
(`TestNoProbeIsTakenFromASwitchThatMaySendEthernetsProtocolType`). In 600 schedules of `--situation protocol_1`, 73.7% are then conclusive; 2,000 had 80.9% before. A switch of 0.3.0 in the middle of a path can still forward a probe with the old header.

**Test.** `TestProbeWithACorruptMarkNeverReachesAGuest`, `TestProbeNeverReachesAGuestBeforeTheFirstAgent` and `TestProbeNeverReachesAGuestAfterARestart`, which now send the new header, and on a real Geneve driver `reproducers/marking/probe-reaches-guest-before-first-agent`. That one sets nothing in the sender.

**Cost.** A change of the wire format, which each switch that embeds the agent must adopt. Wireshark shows a probe's mark, but not its inner frame.
