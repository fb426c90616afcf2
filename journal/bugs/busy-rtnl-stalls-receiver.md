# A healthy host was called stalled while the kernel's RTNL lock was held

**Found by** an independent, model-run test of real hosts.

**How it showed.** A host deleted 1,200 unrelated bridges during the trace of a healthy flow, and the verdict was `hop_stalled`. 0.4.0 gave `no_loss`.

**Cause.** The check for a [paused VM](paused-vm-gets-no-loss.md) read a port's count by netlink in the event handler. That request waits for the lock, and the liveness check waited for the handler.

**Fix.** A goroutine for each port reads the count, and the handler uses only completed readings. A port that is no TAP interface is read once.

**Test.** `TestSendIsConfirmedWhileAReadingIsBlocked` and `leads/busy-rtnl-stalls-receiver`.

**Cost.** A pause that begins while the lock is held is noticed only after its release.
