# `import-ovn --follow` never repaired the inventory after a restore

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** as VMs at their old switches, until the follower restarted.
- **Cause.** It compared OVN only with its own memory.
- **Fix.** The status has a `history_id`, which a restore or a vouch changes. The follower polls it every 5 s, and imports again. It ignores a cluster without an inventory, whose restore an import would prevent.
- **Test.** `operator/follower-ignores-restore`.
