# The denied reply to a single query through a load balancer is not named

**Found by** a review of the replies' coverage.

**How it showed.** The verdict is `sample_incomplete`, with unwatched replies.

**Cause.** The backend answers before the collector has learned where the query was delivered.

**Open.** A reply can be marked only by a sampler that holds a stored grant when it arrives. The inventory has no backends, so nothing names the switch beforehand. A probe would find only the backend of its own tuple. Letting the query's mark carry a grant would bind it to no epoch, so a copy of the query could exceed the cap. Only a list of backends in the inventory can fix it.

**Test.** `TestFlowsThatAreStillInconclusive` is expected to fail.
