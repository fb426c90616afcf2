# A denial on OVN named another tenant's ACL

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** Two tenants with equal ACLs got the same rule ID.

**Cause.** `ovn-northd` merges equal flows into one with a datapath group, and keeps one ACL's hint.

**Fix.** The ID comes [from the northbound database](ovn-replaced-acl-names-deleted-rule.md). Without that, a denial has the ACL's text and `is_rule_unknown`. The cache of logical flows is kept by datapath. The simulation also has the packet's DSCP and fragment flags.

**Test.** `TestLogicalFlowGivesNoRuleID`, `TestUnknownRuleIsNotCalledAMissingAllowRule`, and `reproducers/connectors/ovn-names-other-tenants-acl`.

**Cost.** The agent needs that database for an ID.
