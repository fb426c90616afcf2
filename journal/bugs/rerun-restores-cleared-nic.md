# A rerun on the page restored a VM or a NIC that the user had cleared

**Found by** a model's reading of the code, in an independent test of access control and the page.

**Symptom.** With the field NIC cleared, the rerun was submitted for the NIC that the earlier request had named, without a lookup. The same held for the VM.

**Cause.** `KeepNIC` took every empty field for one that the controller had filled in.

**Fix.** It restores only what `defaulted_fields` of the earlier trace lists.

**Tests.** `TestKeepNICRestoresOnlyWhatWasLookedUp`. `TestRerunFormKeepsTheNICThatWasFound` had relied on the bug, because its earlier trace named both fields. That trace now lists them in `defaulted_fields`, and the assertion is unchanged.
