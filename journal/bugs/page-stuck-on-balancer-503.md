# The page stayed on a load balancer's error

**Found by** an independent, model-run test of the web page.

**Symptom.** While no controller was ready, a running trace's page reloaded into the balancer's 503 page, which never reloads.

**Cause.** The script took every status but 502 and 504 for a controller's answer.

**Fix.** Controllers mark their responses with a header. The script waits through every error that lacks it, except a proxy's demand to sign in.

**Tests.** `TestBrowserOutlastsTheErrorsOfALoadBalancer` failed without the fix. The reproducer is `access/page-stuck-on-balancer-503`.
