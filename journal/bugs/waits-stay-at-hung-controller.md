# Waits stayed at a hung controller behind a load balancer

**Found by** an independent, model-run test of the clients behind a load balancer.

**Symptom.** After SIGSTOP of the serving controller, the command line showed the verdict after 68 s and the page after 91 s. It existed after 13 s.

**Cause.** The client's health checks passed at another backend of the same address. The page's silence timer only showed an alert.

**Fix.** A stream that is silent for 4 s is replaced, in both clients. So is a long poll that lacks a verdict 4 s after a health check has read it. The page's probe before a reload
had no timeout either, and now has 8 s. Each timeout doubles when it expires, so a slow controller is still waited for.

**Limit.** A TCP load balancer keeps new requests on the same connection, which the command line replaces after 15 s without an answer to a ping. The page was not measured there.

**Tests.** `TestLongPollLeavesAHungControllerBehindALoadBalancer`, its like for a stream and for the browser, and `access/waits-stay-at-hung-controller`.
