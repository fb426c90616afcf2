# Evidence did not expire on a full disk

**Found by** an independent, model-run test of the archive.

**How it showed.** Under half of `--min-free-bytes`, a shorter `--evidence-retention` freed nothing.

**Cause.** The rewrite asked for room for the whole source and the whole reserve, on the archiver and on each controller.

**Fix.** It asks for the size without evidence, and leaves a sixteenth of `--min-free-bytes`.

**Test.** `TestEvidenceExpiresOnFullDisks`, and `reproducers/storage/evidence-retention-full-disk`.
