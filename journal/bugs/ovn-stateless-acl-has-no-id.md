# The ACL of a stateless logical switch had no ID

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** With OVN 25.03, a denial on a logical switch without stateful ACLs had no rule ID, despite `--ovn-northbound`.

**Cause.** northd writes the match M as `(M)` there. The parentheses were removed only after a condition on a register, so the lookup found no ACL.

**Fix.** They are also removed in every `_eval` stage.

**Test.** `TestACLHasItsOwnMatch`.

**Cost.** None.
