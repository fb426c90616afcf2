# A collector ran out of file descriptors

**Found by** a developer, in the full `zone-loss` on separate machines.

**How it showed.** With a limit of 20,000 open files, each surviving collector had about 19,000 connections to agents. Its metrics port accepted nothing, its certificate could not be reloaded, and one gave 267 `tracer_unavailable` verdicts.

**Cause.** Nothing bounded the sockets. Most traces wait for the late records of a dead router, and kept the connections to their released hops for the whole attachment period. A dial to a dead switch holds a socket for 5 s.

**Fix.** The engine counts its sockets, and leaves 256 descriptors to the rest of the process. From half of the others it closes the connections that are idle or released, and from 90% new batch traces wait. Redials have at most 15%.

**Test.** `TestTracesWaitForSocketsAndTakeThoseOfIdleConnections` and `TestNoDialExceedsTheLimitOfSockets`. A shortened `zone-loss --scale 0.035` with one collector under `prlimit --nofile=2000` logged `too many open files` 10 times before, and never after.

**Cost.** Near the limit, traces wait and are refused (21 of 4,752 in that run, against 2; 1,369 with a first version that had a threshold of 80% and no bound on redials), and handshakes are repeated. A closed connection no longer shows that a released hop has restarted, as after the end of any trace. The limit is read once, at the start.
