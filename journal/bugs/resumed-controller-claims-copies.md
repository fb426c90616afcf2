# A resumed controller claimed to have the archive

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After a pause, a controller was ready while it fetched what it had missed. Two removals were accepted, and 20 to 33 of 60 traces were lost.

**Cause.** A missing segment counted only if the previous comparison had listed it, and the next comparison came after the whole fetch.

**Fix.** A newly missing segment counts after 3 s. Each controller reports the position up to which it has had every segment, and a removal waits until that is past the end of the archive at the time of the request.

**Test.** `TestAControllerThatWasCutOffCountsAsFetching`, and `reproducers/operator/resumed-controller-claims-copies`.

**Cost.** Under load a removal waits for the next comparison and report, for up to 8 s.
