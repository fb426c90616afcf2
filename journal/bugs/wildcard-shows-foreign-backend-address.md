# A wildcard showed the address of another tenant's backend

**Found by** an independent, model-run test of the clients.

**Cause.** An address of the requested prefix counted as untranslated unless it was in a private range. Networks also use 100.64.0.0/10 and global IPv6.

**Fix.** An address is shown if a packet had it at a port of the caller, or the verdict says that no destination was translated (`keeps_destination_addresses`). The evidence is checked in the same way.
A node's port and tuple can be those of different packets, so a NIC's port vouches only for that NIC's addresses.

**Tests.** `TestRuleAndAddressOfABackendAreShownOnlyToItsTenant`, `TestVerdictTellsOfATranslationAtTheRefusingSwitch`, and the reproducer.
