# Filters missed traces that 0.2.0 had indexed

- **Found by** independent, model-run tests of the web page and of the upgrade.
- **Showed** as no result for `acmecorp` where `AcmeCorp` was stored, and none for the exact text of a note with combining marks.
- **Cause.** The terms of names and notes changed, and the old runs kept theirs.
- **Fix.** When it is idle, the indexer reads the old traces, newest first, and adds a second row for each that a filter could miss. The first 4,096 precede the first read. A trace that the pass has not reached is a candidate for every name and note, and is compared with its record.
- **Rejected.** A new layout version: the first upgraded controller is the only one that serves, and a rebuild takes 6 minutes for 20 million traces.
- **Test.** `TestMixedCaseNameIsFoundAfterAnUpgrade`, `TestMixedCaseNameIsFoundInARunWithoutFoldedTerms`, `operator/upgrade-hides-decomposed-notes`.
- **Cost.** One pass over the archive, and a second row for those traces. Until the pass ends, lists by name or note have short or empty pages.
