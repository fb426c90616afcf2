# `no_loss` dated its only mark at the end of a stall

**Found by** a campaign of the simulation: 2 of 785,000 traces.

**How it showed.** The first hop marked one packet, stalled for 6 s and then sent it. The verdict gave `no_loss` for the last instant of the stall, and listed no interruption.

**Cause.** The collector that took over had no clock for the first hop's ended epoch, so the next hop's arrival dated the mark. The sampler had closed before the stall and did not report it.

**Fix.** An epoch without a related clock still measures the time between its own records. `FindMarkInterval` subtracts that, so the period is that of the mark.

A slow link shifts that time too. An only mark that a later hop dates now needs to lie within 1 s of the earliest time at which it can have been made.

**Tests.** `TestSavedSchedules/no-loss-omits-stall` and `only-mark-on-a-slow-link`.

**Several marks** behind a link with a constant delay keep their pace, so the shift went unnoticed: 1 of 12,000 schedules that combine a slow link, a stall, a restart and an outage of the collector.
Dating every such sample from its submission would claim times that it did not watch. The first hop's own clock bounds its last mark instead: the epoch's first record came after the submission, and a link takes at most the
transit bound plus 4 s. If that allows over 1 s of shift, the restart is dated from the earliest time, and `no_loss` is withheld if the whole period lies after it. `TestSavedSchedules/two-marks-on-a-slow-link` shows it.
