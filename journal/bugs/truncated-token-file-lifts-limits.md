# An incomplete copy of the token file gave a limited token all tenants

**Found by** an independent, model-run test of the clients and connectors.

**Cause.** Restrictions are optional fields at the end of a line, and a last line needed no line feed.

**Fix.** The token commands begin the file with a comment. In a file that has it, a last line without a line feed is invalid.

**Rejected.** Requiring the line feed in every file would lock out, at the upgrade, the last token of a file that was written by other means.

**Cost.** A file of 0.2.0 gets the protection with its next `token create` or `token revoke`.

**Tests.** `TestNoPrefixOfTheFileWidensATokenOrStopsTheStart`, and the reproducer.
