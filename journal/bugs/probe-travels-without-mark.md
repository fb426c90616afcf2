# A stand-in switch without an agent forwarded probes without their mark

**Found by** an independent, model-run test of marking.

**How it showed.** About 150 probes left a router like tenant packets.

**Cause.** It withheld a probe only if the link could not carry a mark. The audit could not see that, because the last hop also knows a probe by the lab's label.

**Fix.** A probe that came with its mark is withheld whenever there is none to send. The audit stops agents, and looks for unmarked probes in the captures.

**Test.** `TestProbes`, and `reproducers/marking/probe-travels-without-mark`.

**Cost.** None.
