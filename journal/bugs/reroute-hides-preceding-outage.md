# A reroute hid the outage before it

**Found by** an independent, model-run check of clients' histories.

**How it showed.** A router had no route for 2 s and then used a detour, both between two marks. 7% of the flow was lost, and the verdict was `no_loss`.

**Cause.** The path's counts were compared only within each route, because marks on one overtake packets on the other.

**Fix.** `addRerouteDeficit` also compares the two routes as a whole, in which overtaking cancels. `TestOutageBeforeARerouteWithholdsNoLoss` shows it, and that a reroute to a faster path stays `no_loss`.
