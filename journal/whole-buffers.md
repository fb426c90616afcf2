# Marking one segment of a whole TCP buffer

## Problem

Release 0.4.0 [split a buffer](bulk-tcp.md) to give one segment the compact mark. That dropped unmarked segments in four independent ways: a
[deep stack of interfaces](bugs/split-exceeds-transmit-recursion.md), a [stopped interface](bugs/splitter-down-drops-buffers.md), a
[queue on an ifb interface](bugs/split-overflows-ifb-queue.md), and a queue that filled while the segments waited. No guard can exclude the last: 45 entries are more than one.

## Options

| option | result |
|---|---|
| Split only on recognized stacks | Not built. It leaves the last way open. |
| Leave buffers unmarked | Measured earlier: 18 of 20 cells. A healthy bulk flow then has no mark, and every counter, and the discovery of the path, starts at one. |
| Give all segments the compact mark | Not built. A cap of 300 lasts for 7 buffers, and a receiver cannot follow 45 marks in one merged buffer. |
| Select the segment by the outer IP identification | Not built. IPv6 has none, and shifting it risks wrong reassembly. |
| **An outer TTL that names a rule, by which both ends select one segment** | 20 of 20 cells on VXLAN and 8 of 8 on OVN, and the guests lost nothing (one run each) |

The receiver sees single segments or any merger of them, and not the buffer's extent, so a rule may use only a segment's own fields.

- **The boundary rule** selects the segment with a sequence number that is a multiple of 65,536. Every position of a buffer is equally likely, but a flow of 4 KiB messages would get one mark in 16 buffers.
- **The PSH rule** selects the last segment. Linux sets that flag in every buffer. It is used if the buffer has no boundary.

The two TTLs lie outside the compact mark's range. A receiver of 0.4.0 would otherwise take 45 marks for one, and declare gaps in all its traces. By its code, it now sees a stripped mark.

## Cost

- Up to 44 unmarked segments for each mark cross the underlay with another outer TTL. They are neither logged nor delayed. An underlay that drops by TTL would drop them with the marked one, so the path is [tested first](ttl-filters.md).
- The PSH rule favors the tail of a burst, so the share of lost marks overstates a tail drop.
- Tunnels with a TTL from 129 to 160 or from 224 to 254 carry no marks of buffers.
- A gateway between two tunnels cannot pass on the mark of a single segment that its receive offload has merged, unless a rule selects it. With bursts of a guest without segmentation offload, 0, 1 and 1 of 40 marks
  left the gateway (`TestMarkOfAGuestWithoutSegmentationOffloadPassesAGateway`, expected to fail). Moving the mark to a segment that a rule selects was rejected: the counts at the marks would no longer align.
- During an upgrade, buffers toward an agent of 0.4.0 lose their marks.

The throughput was not measured again. The split had under 0.1% of the samples.
