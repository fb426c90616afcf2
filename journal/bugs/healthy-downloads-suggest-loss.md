# Healthy downloads gave "signs of packet loss"

**Found by** an independent, model-run trial of tickets on real hosts, and one run of `connectors/vxlan-matrix` with the same sentence.

**Symptom.** A healthy `curl` over VXLAN gave `sample_incomplete`, with 5 to 12 replies missing inside the last hop.

**Cause.** The hop reorders segments, probably in the receive offload of its tunnel interface. The counts of the marks show two cases.

- A connection's last mark overtook 13 earlier segments: 56 had arrived and 81 had left, where the first mark had an offset of 38. The final readings, 1,023 and 1,061, balanced, but were never used to withdraw a deficit.
- A later packet overtook a mark, which shifts its count by one. If that happened to each of a connection's two or three marks, one packet seemed to be missing after the last. Over 70 connections that added up to 3 or more.

The failed cell of `vxlan-matrix` had the sentence of the first case. Its counts were not kept.

**Fix.** A later reading at which the downstream counter has gained on the upstream one withdraws a recent deficit. If a hop reorders some connection, the packets that were in it with the first mark of another may explain a deficit anywhere in a run of under 20 marks.

**Tests.** The reproducer passed in each of its runs since, and `vxlan-matrix` had 20 of 20 cells right.

**Cost.** On a hop that reorders, a short connection can lose as many packets as were reordered without the flow counts showing it. They are then partial.
