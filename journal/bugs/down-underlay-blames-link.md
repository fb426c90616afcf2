# An underlay interface that was set down named the link

**Found by** an independent, model-run test of real hosts.

**How it showed.** After `ip link set eth0 down` on the receiver, the verdict sent the underlay team to a healthy path.

**Cause.** The agent checked only that its programs were attached.

**Fix.** Watermarks list the times in which an underlay interface was set down, and those withhold the link with that cause. `hoptrace check` reports it. A lost carrier stays part of the link.

**Test.** `hosts/down-underlay-blames-link`, `TestReceiverMustHaveWatchedTheTunnel` and `TestOutageLastsFromTheUpdateBeforeItToTheUpdateAfter`.

**Cost.** The verdict is `hop_not_armed`, because no packet arrived to name the host.
