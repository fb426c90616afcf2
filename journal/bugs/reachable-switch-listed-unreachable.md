# A switch was listed as unreachable while another collector was connected to it

**Found by** an independent, model-run check of recorded histories: 20 of 20 status replies listed it.

**Cause.** A switch was listed whenever the latest failure of any collector was newer than the latest answer to any. The connected collector asked only every 40 s.

**Fix.** A connected collector probes a suspect switch each second. The controller keeps the latest answer of each collector, and lists the switch only if none is under 4 s old.

**Tests.** `TestSwitchIsNotListedWhileOneCollectorReachesIt`, and the reproducer.
