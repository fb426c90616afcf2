# Each compact mark reordered TCP if the tunnel's TTL was not 64

- **Found by** an independent, model-run test of real hosts.
- **Showed** as 150 segments out of order for 150 marks, with routes of `ttl 128`.
- **Cause.** The receiver restored the TTL of its own interface. The tunnel metadata then differed from that of the neighbours, and receive offload let those overtake.
- **Fix.** It restores the TTL of the last unmarked packet with the same outer source address and port. The filter that outlives the agent restores the TTL too.
- **Test.** `hosts/restored-ttl-reorders-segments` (0 for 151 marks) and `TestHostWithoutAnAgentRestoresTheOuterTTL`.
- **Cost.** One more reading of the outer header for each arriving packet, which was not measured. Flows that collide in the table of 65,536 entries and differ in their TTL can still be reordered.
