# An outage just after a boot gave `no_loss`

**Found by** an independent, model-run test of the changes for speed. No release had it.

**How it showed.** A first hop booted, and traces were submitted 1 s after its return. Their flows then lost every packet for 2 s. All three gave `no_loss`, with "0 of 297 packets missing". The earlier build named each site.

**Cause.** To avoid [the doubt after a restart](../restart-doubt.md), the sample began up to 5.5 s after the booted switch had armed. The verdict's period was true, but it mentioned neither the boot nor the wait, and loss just after a boot is likely.

**Fix.** The wait is undone, because the inconclusive verdicts that it avoided were the lesser bug. In the run that measured it, those were at most 15 of 1,600 traces around a zone's return.
A second try would have to mark during the wait too, and leave out only the packets that are in doubt.

**Test.** `TestOutageJustAfterABootIsSampled`, which replaces the test of the wait.
