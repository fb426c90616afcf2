# A restart repeated the whole window of a slowed trace

**Found by** an independent, model-run review of the changes for speed. No release had it.

**How it showed.** On a virtual clock, a switch slowed the marks for 2 s, and the first hop's agent restarted 50 s into a window of 60 s. The trace marked 229 packets and ended after 122 s, against 121 and 67 s without the slowing.

**Cause.** A sampler keeps the longest window that it was sent. To lengthen it, every sampler of a [slowed trace](../overloaded-switches.md) got the whole window, also one that a restart or a migration had just created.

**Fix.** A sampler is created with the remainder. It gets the extension on top of that, once it is known to be open. The same trace now marks 122 packets. It is `hop_restarted` with and without the fix.

**Test.** `TestRestartedSamplerGetsOnlyTheRemainderOfALengthenedWindow`.
