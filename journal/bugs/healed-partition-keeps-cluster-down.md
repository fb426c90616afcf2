# The cluster stayed down after a partition had healed

**Found by** an independent, model-run test of partitions.

**How it showed.** After 58 s of dropped packets between the controllers, the verdict took another 52 s.

**Cause.** Raft streams had no read timeout, so they waited for TCP's backoff. etcd sets the timeout in `Dial`, and its own `DialContext` overrides that. The lab's proxies hold bytes back instead of dropping packets, and could not show it.

**Fix.** `addIdleTimeout` wraps `DialContext`.

**Test.** `TestSilentRaftStreamIsClosed`. The tester's script now gets its verdict after 0.5 s.
