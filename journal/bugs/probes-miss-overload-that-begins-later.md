# An overload that begins during a probe trace is attributed to the probes

**Found by** an independent, model-run test of [an earlier fix](probes-name-busy-queue-of-idle-flow.md).

**Symptom.** Another tenant overloads a queue from 2 s into the trace. 213 of 300 probes are dropped there, and the verdict is `sample_incomplete` at that switch. 0.2.0 named it.

**Cause.** A backlog that grows and never drains looks the same whether the probes or another flow built it.

**Fix.** The collector keeps the last probes until the others have paused for 20 times the queue's delay, and at least 3 s. The queue is named if one of the next 3 is dropped, or waits as long as those that passed
between drops. A backlog that drains during a pause no longer counts as one that drains under probes, and a trace does not end early for probes that it would attribute to themselves.

**Tests.** `TestPauseOfProbesShowsWhetherAnotherFlowOverloadsTheQueue`, which also has loads of 90% and 99%, and the reproducer `verdicts/probes-miss-overload-that-begins-later`.

**Wrong guess.** A receive queue that takes every probe gave no sign of loss, so nothing was kept. A gap in the deliveries now is one.

**Cost.** Such a trace takes the pause longer. An overload that ends during the pause, or begins with the last probes, stays `sample_incomplete`.
