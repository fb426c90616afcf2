# `import-ovn --follow` stopped when its controller was lost

**Found by** an independent, model-run test of the clients.

**How it showed.** It printed "connection refused" without end, while two controllers accepted updates.

**Cause.** The command chose a controller once.

**Fix.** It chooses one for each change.

**Test.** `TestImportOVNKeepsFollowing`, and the reproducer.

**Cost.** One more read of the store for each change.
