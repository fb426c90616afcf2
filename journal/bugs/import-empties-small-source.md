# An import emptied a small source without `--allow-removal`

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** for a truncated file with two sources: it removed 999 of one source's 1,000 NICs.
- **Cause.** The 10% were of all replaced sources together.
- **Fix.** They also apply to each source.
- **Test.** `operator/import-empties-small-source`.
