# `import-ovn` never tried the second server while the first hung

**Found by** an independent, model-run test of the clients.

**How it showed.** With the first server stopped, the follower timed out on it again and again.

**Cause.** A TCP connection counted as an answer.

**Fix.** A server must report its status within 5 s. One that does not is waited for only after all others have failed.

**Test.** `TestInventoryIsReadOnlyFromACurrentServer`, and the reproducer.

**Cost.** None measured.
