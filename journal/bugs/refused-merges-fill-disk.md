# Refused merges filled the archiver's disk

**Found by** an independent, model-run test of durability.

**How it showed.** Two low disks refused each merge, and the third held 26 MB for an archive of 1.5 MB.

**Cause.** Each attempt left a copy under another name, with a rewrite number that a later manifest could still list.

**Fix.** A rewrite that is not stored uses up its number in the manifest, which makes its copies garbage. The next merge waits for 10 s.

**Test.** `TestRefusedMergesLeaveNoFiles`, and `reproducers/durability/refused-merges-fill-disk`.
