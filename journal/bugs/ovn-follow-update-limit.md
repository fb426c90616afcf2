# `import-ovn --follow` failed on a change of 101 to 1,000 entries

**Found by** an independent, model-run test of the clients.

**How it showed.** The update was refused, and so was each import that followed, because it removed over 10%.

**Cause.** The command sent up to 1,000 entries in an update, and a controller accepts 100.

**Fix.** `splitUpdate` sends several updates: additions first, and the removal of NICs before that of their networks and switches.

**Test.** `TestImportOVNKeepsFollowing`, and the reproducer.

**Cost.** A change of over 100 entries is not atomic.
