# A resumed probe trace says that its flow enters elsewhere

**Found by** `simulate --full-size`, seed 921. Lost probes were `sample_incomplete`, because "the flow's own packets enter at another first hop", although the trace had one first hop.

**Cause.** A resumed trace has a second origin at the same port, with a new counter of the flow's packets. The flow had ended by then, so only the first origin had counted any.

**Fix.** An origin is bypassed only if no origin at its port has counted a packet.

**Test.** `TestRegressions/resumed-probes-after-flow-ends`.
