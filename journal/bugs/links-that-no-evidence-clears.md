# A lossless link is named if it is very slow, or if an unknown standby has its packets

**Found by** the project's simulation.

**No fix exists for the slow link.** Let a tracer name a dead link at time T. A link that delivers every packet after T gives each switch the same packets until T, and so the same records, counts and probes.
The tracer therefore names it too. It can only name no dead link, or say for how long it waited.

**The unlisted standby.** If neither it nor a later hop is in the trace's plan, only switches that the collector does not know of have a record that differs from a dead link's.
Asking every switch of the fleet would let one unreachable switch keep every link from being named. A packet that reaches the old switch afterwards would show that it still has its address, but a dead link delivers none.

**What the verdict claims.** Only what was observed: "sent by A, not seen by B within 5 s", with that time in `LossSite.arrival_timeout`. The next step names loss, a long delay and B's tunnel address.

**Tests.** `TestVerdictOnAVerySlowLinkStatesOnlyWhatWasObserved`, and `TestLosslessLinkIsNeverNamed`, which was expected to fail until [unlisted-standby-blames-link](unlisted-standby-blames-link.md).
