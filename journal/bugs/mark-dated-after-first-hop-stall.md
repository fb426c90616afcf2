# `no_loss` dated its only mark at the end of a stall

**Found by** a campaign of the simulation: 2 of 785,000 traces.

**How it showed.** The first hop marked one packet, stalled for 6 s and then sent it. The verdict gave `no_loss` for the last instant of the stall, and listed no interruption.

**Cause.** The collector that took over had no clock for the first hop's ended epoch, so the next hop's arrival dated the mark. The sampler had closed before the stall and did not report it.

**Fix.** An epoch without a related clock still measures the time between its own records. `FindMarkInterval` subtracts that, so the period is that of the mark.

**Test.** `TestSavedSchedules/no-loss-omits-stall`.
