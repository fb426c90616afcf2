# A removed founder with an empty disk formed a second cluster

- **Found by** an independent, model-run test of membership.
- **Showed** as a ready controller that answered `not_found` for acknowledged traces, after the manual's steps for a removal.
- **Cause.** Its `--initial-cluster` names only itself, and no member dials a removed one. A collector returned only the voters that this controller had told it, and had restarted since.
- **Fix.** Each tick names all voters. While ticks arrive, a collector reports those to any controller that is not among them, which then learns that it is no member. The manual no longer says to empty the directory.
- **Test.** `operator/removed-founder-forms-empty-cluster`.
- **Open.** If no collector dials it, its start equals a first one; see [empty-founder-ignores-collectors](empty-founder-ignores-collectors.md).
