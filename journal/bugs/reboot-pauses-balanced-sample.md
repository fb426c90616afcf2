# A sample over several backends paused after a reboot

**Found by** an independent, model-run test of [the spread after a reboot](reboot-halves-spread-window.md).

**How it showed.** The first hop of a wildcard rebooted 4 s into a window of 40 s. Nothing was marked from 24 s on, so an outage at 32 s had no site.

**Cause.** Half of the whole cap was kept for the replies, although 85 IDs were void. The forward sampler starved, and replies are marked only after marked requests.

**Fix.** The reserve is half of the IDs that the first hop's ended epochs have left.

**Test.** `TestSampleOverBackendsHasNoPauseAfterAReboot`, and the tester's script.
