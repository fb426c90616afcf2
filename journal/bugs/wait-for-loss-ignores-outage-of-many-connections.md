# An outage between two marks of a wildcard gave no_loss

**Found by** an independent, model-run check of clients' histories.

**How it showed.** 1,024 connections lost 10% of their packets in a 3 s outage, and the verdict counted 13 packets.

**Cause.** Flow counters exist only for marked connections. The requested counters covered all, but served only to judge vanished marks.

**Fix.** `wildcardcounts.go` compares their readings on each link and in each hop in the middle. A lasting rise of the difference withholds `no_loss` and starts the full rate. `TestOutageBetweenTwoMarksWithholdsNoLoss` shows it.

**Failed attempts.** Comparing only with a reading that provably came before the sender's missed an outage of 0.6 s, because the clocks' error exceeds the 50 ms between the two. The first version also counted packets as missing at a switch that is both the first and the last hop: 3 of 4,600 simulated schedules. It called packets lost on a link that became slow after the last mark: 2 of 145,000, now `TestSavedSchedules/wildcard-on-a-link-that-becomes-slow`.

**Still open** inside the first and the last hop, whose ports have no requested counter: `TestOutageOfAnEndHopBetweenTwoMarksOfAWildcardWithholdsNoLoss`. Left to try: such a counter in the agent and in the Linux datapath.
