# The page showed an old verdict as the answer to a new submission

**Found by** an independent, model-run test of the page: after a repair, Back, reload and submit gave the first trace's `denied`.

**Cause.** The form's nonce is its idempotency key. A refused form was rendered again with the posted nonce, so the browser's history could bring back one that had created a trace since.

**Fix.** A form that certainly created no trace gets a new nonce. `CreateTrace` answers `is_repeated` if the key was known, and the page then says that no new trace was started.
That also covers a second click, the sign-in, and a form from the browser's cache.

**Rejected.** A new nonce after every error would start a second trace when the first attempt had succeeded unanswered.

**Tests.** `TestResubmittedFormStartsATraceOrSaysThatItDidNot` and `TestReplySaysWhatWasLookedUpAndWhatWasRepeated`.
