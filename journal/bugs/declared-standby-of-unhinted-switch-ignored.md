# The declared standby of a switch that no hint named was ignored

**Found by** an independent, model-run test of the verdicts.

**How it showed.** The standby delivered every packet, and the link to the old gateway was named.

**Cause.** Only the plan's origins and hints had their groups.

**Fix.** Collectors get `failover_group` in the directory of switches, and add the group of each switch that packets are sent to. The flow gets `no_loss`.

**Test.** `verdicts/declared-standby-of-unhinted-switch-ignored`.

**Cost.** The directory has the group's name for each switch with one.
