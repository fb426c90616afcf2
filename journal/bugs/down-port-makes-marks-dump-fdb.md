# Each mark reads a bridge's whole forwarding database

**Found by** an independent, model-run test of the Linux agent's fixes.

**How it showed.** With 8,000 entries and one port down, one trace took a core.

**Cause.** The test for a flood lists all entries.

**Fix.** None yet, and no test, because it would assert a speed. Left to try: `RTM_GETNEIGH` for the one address.
