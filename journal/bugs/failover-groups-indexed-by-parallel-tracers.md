# Parallel tracers could crash a collector after a change of the directory

**Found by** a developer, who read the code while profiling. It was not seen in a run.

**How it showed.** `Engine.listFailoverGroup` built its index of failover groups on the first call after each new directory. Tracers make that call, and a busy
iteration advances them on several goroutines. Two first calls then wrote one map, which ends the process with `fatal error: concurrent map writes`. A call beside the first could also get an
incomplete group. The tracer would ask again at its next advance.

**Fix.** The event loop builds the index when the directory arrives, and tracers only read it.

**Test.** `TestTracersListFailoverGroupsInParallel` in `internal/collector/engine`. With the former function it crashed, or got no members.
