# `hoptrace check` passed an agent of 0.4.0, which reads no mark of a buffer

- **Found by** an independent, model-run test of real hosts. It came with [whole buffers](../whole-buffers.md), and is in no release.
- **Showed** with a new sender and a receiver of 0.4.0: "2 can be traced in full", and then `mark_lost` for a healthy stream.
- **Cause.** Nothing in an agent's description told 0.4.0 from a later release.
- **Fix.** Later agents set `supports_evidence_v6`, and `check` lists the others as partly traceable, with the advice to upgrade.
- **Test.** `hosts/old-receiver-loses-buffer-marks`.
- **Cost.** `check` fails until the last agent of 0.4.0 is upgraded.
- **Open.** The verdict is still `mark_lost`, and its action goes to the underlay team.
