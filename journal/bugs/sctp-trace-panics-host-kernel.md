# A trace panicked the host's kernel

- **Found by** an independent, model-run test of the leads of earlier tests.
- **Showed** on Linux 6.12 with default offloads: a container sent 12,000-byte SCTP messages over VXLAN, and any trace between the same two guests ended in `BUG` in `skb_segment`.
- **Cause.** The underlay's egress program pulled 32 bytes of the IP payload into the buffer's linear part, so that a tracepoint could hash them. The head of a `GSO_BY_FRAGS` buffer has only the 12-byte SCTP header, so the pull took bytes from its first segment.
- **Fix.** No segmentation buffer is pulled.
- **Test.** `leads/sctp-trace-panics-host-kernel`, also with `--other-flow`. It runs only in an emulated machine.
