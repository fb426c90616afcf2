# Three of 150,000 simulated schedules have a wrong answer

**Found by** a simulation with `--situation any`.

**How it showed.** Two name a link for a packet that it did not lose: one strips marks before a stalled receiver of protocol 1, and one corrupts them while a standby takes over and the collector is paused. The third is `no_loss` from a cap of 8 while a queue of one ECMP branch drops 3 of 45 packets.

**Cause.** Not examined.

**Fix.** None tried.

**Test.** Three schedules of `TestSavedSchedules`, expected to fail.
