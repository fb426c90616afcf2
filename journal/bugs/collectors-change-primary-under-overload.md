# Overloaded controllers made the collectors change their primary every second

**Found by** a developer, with `scenarios/overload.yaml` at 700 traces a second and all nodes on one core.

**How it showed.** Of 16,961 acknowledged traces, 332 had a verdict after 43 s. Three quarters of a controller's commits were stale. In another run, the cluster gave 1,962 verdicts in 445 s.

**Cause.** A collector left a controller that had been silent for 0.6 s. That discarded the answers on their way, and the next controller had to check and sign them again, so it fell silent too.
The collectors meanwhile had little to do, and doubled their start limits. Without a queue, the controllers refused too little.

**Fix.** The silence that a change needs doubles with each quick change from the second on, up to 4.8 s. Commits that are a second slower than usual count as congestion, and a period without any answer raises no limit.

**Test.** `TestOverloadedControllersDoNotCauseOneChangeOfThePrimaryAfterAnother` and `TestSlowCommitsLowerTheLimitAndAnOutageOfTheStoreKeepsIt`.

**Cost.** After two changes within 10 s of their predecessors, a paused controller is left only after 1.2 to 4.8 s, until 30 s pass without a change. A closed connection is still left at once.
