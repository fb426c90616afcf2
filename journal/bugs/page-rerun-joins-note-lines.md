# A rerun on the page joined the lines of a note

**Found by** an independent, model-run test of access control and the page.

**Symptom.** The note `ticket 4711\nurgent` became `ticket 4711urgent`, so a search for 4711 missed the rerun.

**Cause.** A browser removes line breaks from the value of an `<input>`.

**Fix.** The form shows a space for each line break. If that text is submitted unchanged, the rerun gets the earlier trace's exact note.

**Rejected.** A `<textarea>`: browsers submit its line breaks as CR LF, which also changes the note.

**Tests.** `TestRerunFormKeepsTheLinesOfANote`, and the reproducer.
