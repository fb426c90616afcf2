# A port's quarantine was called a default deny

**Found by** an independent, model-run test of real hosts.

**How it showed.** For the last rule `oifname tap2 drop`, the verdict advised an allow rule, which would lift the quarantine.

**Cause.** Any last rule with only an interface or a protocol was a default deny if any rule before it accepted packets.

**Fix.** An earlier allow rule must name that interface or protocol. The lead gives the comment of a default deny's rule.

**Test.** `TestLastRuleIsADefaultDenyOnlyInTheScopeOfAnAllowRule` and `leads/explicit-block-called-default-deny`.

**Cost.** A default deny for one interface, whose allow rules name none, is reported as an explicit rule.
