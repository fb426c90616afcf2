# An import erased acknowledged updates of another source

- **Found by** an independent, model-run test of the store and its clients.
- **Showed** without a fault: while the only source was imported again, updates added a second one, and were gone afterwards.
- **Cause.** An import that kept no entry at its start skipped the replay of concurrent updates, and compared only the generation at its commit.
- **Fix.** Every import replays, and commits only on an unchanged head. The other way to commit is deleted.
- **Test.** `history/import-erases-other-source`, `TestImportKeepsTheUpdatesThatAddTheSecondSource`.
- **Cost.** An import beside steady updates of its own source now pauses those briefly, as one beside other sources did.
