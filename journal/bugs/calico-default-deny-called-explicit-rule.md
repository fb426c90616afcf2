# Calico's default deny was named as an explicit rule

**Found by** the author of the advice, who [recorded it](../advice.md).

**How it showed.** The verdict advised changing the rule that ends a tier of Calico's policies.

**Cause.** That rule tests a mark, and is not last in its chain.

**Fix.** It is recognized by its comment, and the advice is to allow the traffic in the endpoint's policies.

**Test.** `TestRuleHasTheNameOfItsOwnersTool`, with a rule in Calico's form. Calico itself was not run.

**Cost.** None.
