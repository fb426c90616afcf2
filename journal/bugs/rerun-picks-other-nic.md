# A rerun traced another VM, or kept a NIC that its new flow does not have

**Found by** an independent, model-run test of the clients.

**Cause.** Since [an earlier fix](rerun-keeps-looked-up-nic.md) a rerun always looked the NIC up again, in the scope of its own token. A NIC that was derived for a named VM was never looked up again.

**Fix.** A rerun keeps the NIC while the flow keeps the address at that end, and otherwise looks it up. It passes on `defaulted_fields`, so the next rerun can do the same. The page's form carries the ID of the earlier trace.

**Rejected.** Sending the trace's tenant instead widens the search to private addresses, which can find another NIC.

**Tests.** `TestRerunKeepsItsNICUnlessItsAddressChanges`, `TestRerunFormKeepsTheNICThatWasFound`, and the reproducers `rerun-of-limited-trace-picks-other-vm` and `rerun-keeps-derived-nic`.
