# A controller panicked if it stalled during its start

**Found by** an independent, model-run test of durability.

**How it showed.** With `--store-history 1s` and a pause during the start, etcd panicked in `Compact`.

**Cause.** `NewServer` starts etcd's compactor, which uses a field that only `Start` sets.

**Fix.** The member starts the compactor itself, after `Start`.

**Test.** `TestCompactionThatIsDueDuringTheStartWaitsForIt`, and the reproducer.

**Cost.** None.
