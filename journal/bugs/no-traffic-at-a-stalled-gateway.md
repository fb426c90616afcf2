# Replies were `no_traffic` although their gateway was stalled

**Found by** seed 50034049 of the simulation's `--situation any`.

**How it showed.** A gateway's datapath stalled just after its sampler of replies opened, and a standby took over. The verdict said that no replies were seen.

**Cause.** The gateway's status showed a closed sampler without a match. Only a watermark reports a stall, and the stalled datapath issued none, so the missing report counted as no stall.

**Fix.** `no_traffic`, in either direction, needs a watermark of each first hop from after its sampler closed.

**Test.** `TestRepliesAtAStalledGatewayAreNotCalledAbsent`; 9 of 31 seeds failed before.
