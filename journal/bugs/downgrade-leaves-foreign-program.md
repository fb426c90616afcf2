# After going back to 0.4.0, the agent names no nftables rule

- **Found by** an independent, model-run test of real hosts. It is in no release.
- **Showed** as `dropped` without a rule for a plain denial, after the new agent was replaced by that of 0.4.0.
- **Cause.** The new agent leaves a tcx program, which 0.4.0 takes for another's that reads its bits of `skb->mark`.
- **Open.** [upgrade.md](../../docs/upgrade.md#from-040) has a step that removes the program. It has not been run, because the test machine lacks `bpftool`.
- **Test.** `hosts/downgrade-leaves-foreign-program`, expected to fail.
