# Jitter on a link hid counted loss

**Found by** an independent, model-run check of clients' histories.

**How it showed.** With 10 to 20 ms on a link, `--wait-for-loss` gave `no_loss` and "0 of 60001 packets missing" for about 590 lost packets.

**Cause.** `countOvertaken` excused every packet of the first and the last interval between marks, although a mark can change places only with those sent within its delay.

**Fix.** `estimateOvertaken` allows twice the flow's rate for that delay, and twice the largest fall of the deficit. A deficit beyond it withholds `no_loss`. It is called lost only beyond the old bound, because one burst can hold all packets of an interval. `TestOutageBetweenTwoMarksWithholdsNoLoss` shows it.

**Wrong guess.** The test first had the report's 10 ms, and passed without the fix: the simulation's clocks cannot prove so short a delay.
