# XDP on a bond was not refused, and its drops named the link

**Found by** an independent, model-run test of real hosts.

**How it showed.** A program on the bond dropped the tunnel packets, and the agent ran.

**Cause.** The driver runs the program in each member, and only the bond lists it.

**Fix.** The agent checks the bond or team above each interface that it hooks.

**Test.** `hosts/xdp-on-bond-blames-link`.

**Cost.** Such a host is refused.
