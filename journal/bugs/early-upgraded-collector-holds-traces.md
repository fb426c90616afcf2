# A collector that was upgraded before the controllers held traces that it never ran

- **Found by** an independent, model-run test of the fixes of the control plane.
- **Showed** half of the traces got no verdict, also after their deadline, beside a healthy collector.
- **Cause.** The collector leaves a controller of an earlier release at its first tick. It sent its status before that tick on each new connection, and so stayed a live member.
- **Fix.** After such a tick, that address gets a status only once a tick has the current format.
- **Test.** `operator/early-upgraded-collector-holds-traces`.
