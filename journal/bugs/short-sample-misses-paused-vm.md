# A paused VM got `no_loss` if the sample took under 1 s

**Found by** an independent, model-run test of real hosts.

**How it showed.** With 50 marks in 0.5 s, all counted as delivered to a VM that had been paused for 2 s.

**Cause.** Only a mark that came 1 s after an unread one had `is_unread`.

**Fix.** The port's count is read 0.1 s after a mark. If it has not risen, the records of later marks wait until it rises, or has been constant for 1 s. Without a reading in 2 s they become a gap.
The marks of the first 0.1 s still count as delivered, and so do the first two, because the first reading follows the first mark.

**Test.** `TestSendBehindAnUnreadPacketWaitsForAReading` and `leads/short-sample-misses-paused-vm`.

**Cost.** Up to ten netlink requests a second for each TAP interface that gets marks, where there were four. The records of a guest that reads late wait for up to 1 s.
