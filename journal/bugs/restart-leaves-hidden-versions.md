# After a restart, expired segments of a versioned bucket were only hidden

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** on an idle cluster: the data stayed behind a delete marker.
- **Cause.** Only a write or a read told a controller that the bucket has versions.
- **Fix.** It also asks about a file that it has just removed, and then erases all hidden segments.
- **Test.** `operator/restart-leaves-hidden-versions`.
