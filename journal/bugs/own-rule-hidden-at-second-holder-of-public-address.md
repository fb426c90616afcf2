# A rule was hidden at a second own NIC with the traced public address

**Found by** an independent, model-run test of [a fix](foreign-rule-returns-after-migration.md), which caused it.

**How it showed.** Two VMs of a tenant shared a public address, and the one that the trace did not name denied the flow. Its rule was `(hidden)` for a listed client, and always above 50,000 NICs.

**Cause.** Without a search for overlaps, every address but the traced NIC's counted as ambiguous.

**Fix.** The submission records, for each such NIC, its overlap or that it has none. Trusting the current inventory again would have shown the rule of a backend that this NIC replaced.

**Cost.** Up to 64 lookups and entries for a shared public address.

**Tests.** `TestRuleAtABackendIsShownOnlyIfThatWasOwnAtTheSubmission`, and the tester's script.
