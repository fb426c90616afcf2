# Traces that were archived twice counted twice

**Found by** an independent, model-run test of the archive.

**How it showed.** An incident of 10 traces had a count of 20 after their segment had been missing for a minute.

**Cause.** Traces that are still in etcd when their segment is lost are archived again, and incidents counted every row of the index.

**Fix.** The indexer adds no losses for a tag that the index has, and a finished trace in etcd is not counted if the index has it at any position. An index of 35bfb27 that already has such rows keeps them until they expire or `archive/index` is deleted.

**Test.** `TestATraceThatIsArchivedTwiceCountsOnce`, and `reproducers/storage/incidents-count-twice`.

**Cost.** One lookup in the index for each archived trace that has a loss.
