# `hoptrace watch` kept waiting after its token had lost the trace's tenant

**Found by** an independent, model-run test of access control.

**Symptom.** New requests got `not_found`, and the command still waited 20 s later. It disclosed no verdict.

**Cause.** The client's health check interrupted a long poll only for `unauthenticated`.

**Fix.** `not_found` and `permission_denied` interrupt it too, and the command says how to resume.

**Tests.** `TestLongPollEndsWhenItsTokenLosesAccess`, `TestWatchOfAHiddenTraceSaysHowToResume`, and the reproducer.
