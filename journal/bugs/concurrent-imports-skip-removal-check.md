# Concurrent imports skipped the removal check

**Found by** an independent, model-run test of the inventory.

**Symptom.** Of two imports through two controllers, the later removed 100,000 of 101,000 NICs without `--allow-removal`, and reported and audited 0 removed.

**Cause.** The import was compared with the inventory before it was staged, and its last write had no condition on what it replaced.

**Fix.** The last write also marks the replaced generation, on the condition that no other import has. Otherwise the import is compared and approved again.

**Attempts.** A condition on the inventory's head was rejected: every update changes it, so `import-ovn --follow` could starve an import.

**Tests.** `TestImportApprovesTheInventoryThatItReplaces`, and the reproducer `access/concurrent-imports-skip-removal-check`, which showed the bug.
