# Marks overloaded a busy gateway, and the traces then named it

**Found by** an independent, model-run measurement of 5,000 traces through one gateway on plain VXLAN.

**How it showed.** The gateway lost up to 717,000 datagrams in full sockets, and no healthy flow was `no_loss`. Every gate of the lab was zero.

**Cause.** Nothing slowed the marking when a switch fell behind, and the gate counted no loss in sockets.

**Fix.** A switch that falls behind [divides the rates](../overloaded-switches.md) of all traces through it. With `--baseline` of a run with `--sparse-marks`, the lab charges further loss in sockets to tracing.

**Test.** `limits/marks-overload-busy-gateway`, `TestSwitchThatFallsBehindSlowsTheMarking` and `TestSocketLossBeyondThatWithSparseMarksFailsTheGate`.

**Cost.** Such traces take longer. [Their windows grow](slowed-traces-end-with-small-samples.md) by that time.
