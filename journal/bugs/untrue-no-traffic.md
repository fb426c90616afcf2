# `no_traffic` for a live flow whose first hop was stalled

**Found by** the project's simulation.

**How it showed.** The first hop had an agent of protocol 1, and its datapath was stalled for the whole window.

**Cause.** Such an agent reports no stalls, which was taken for none.

**Fix.** `no_traffic` of the forward direction needs an agent that reports stalls.

**Test.** `TestSavedSchedules/untrue-no-traffic`, `TestDecide`.

**Cost.** An idle flow at an agent of protocol 1 is `sample_incomplete`.
