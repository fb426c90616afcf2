# `TestSubmissionsAreRefusedWhileTheStoreIsSlow` failed on busy cores

**Found by** runs of the controller's tests on overloaded cores.

**Cause.** It expects a limit of exactly 1,024. Its own first submission lowers that limit by one if it takes over 250 ms, as when it waits for the cluster's clock. On starved cores, the first
of its 1,024 submissions can also time out before the last arrives; with the race detector that gave a limit of 1,010.

**Fix.** The first submission goes through another controller. The assertions are the same. The run with the race detector leaves this test out.
