# A controller of 0.4.0 showed another tenant's VM from a later verdict

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After a return to 0.4.0 with the archive's segments kept, a token that is limited to tenant a read the name of a VM of tenant b.

**Cause.** 0.4.0 redacts the fields that it knows, and returns the others unchanged, together with the stored wording. Evidence format 6 added four that can name a
foreign port or address: `destination`, `watched_entries`, `exits` and an uncertainty's `exit_port`. The evidence got no such field that 0.4.0's checks miss.

**Fix.** A verdict with any of them is stored without them, and with the wording of what is left. The four fields and the whole wording are in a last entry of `rule_owners`,
which 0.4.0 keeps when it archives, backs up or restores a trace, and removes from every reply. This release merges them when it reads the trace. Progress, which is not stored, has no `exits`.

| other option | why not |
|---|---|
| A new field of `StoredVerdict` | An archiver of 0.4.0 drops it, and the verdict would change |
| In the wording | 0.4.0 returns that unless it finds something else to hide |
| A segment format that 0.4.0 refuses | Going back would lose the traces since the backup |

While a controller of 0.3.0 runs, verdicts are still stored whole, because it drops `rule_owners`. The manual upgrades all controllers before any collector, so none has those fields then.

**Test.** `TestPortsThatRelease040CannotRedactAreStoredOutsideTheVerdict` and `operator/downgrade-shows-other-tenants-vm`.

**Cost.** A second wording for such verdicts, which include those of inbound traces. Under 0.4.0 an admin does not see the four fields either. A running trace shows no exit port for a node with several.
