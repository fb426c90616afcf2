# A dead link was not named for a short flow beside a standby

**Found by** an independent, model-run test of verdicts. The rule that a mark proves a loss only once the standbys count had caused it.

**How it showed.** A flow of 0.5 to 1.2 s met a dead link to one of two routers, and was `mark_unverified`.

**Cause.** The standby's counter was requested after a review, about 1 s later than the receiver's.

**Fix.** Both are requested together.

**Tests.** `TestDeadLinkToASwitchWithAStandbyIsNamedForAShortFlow`, and the tester's script.

**Open.** A standby beyond the first 16 hints gets its session only after a review, and still counts too late. `TestDeadLinkIsNamedForAShortFlowIfTheStandbyIsAnUnlikelyHint` is expected to fail. Left to try: opening the sessions of a silent link's standbys at once.
