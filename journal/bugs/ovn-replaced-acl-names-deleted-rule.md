# On OVN, a denial named a deleted ACL

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** After an ACL had been deleted and added in one transaction, the verdict had the old ID.

**Cause.** The ID was the logical flow's `stage-hint`. `ovn-northd` keeps a flow whose content is unchanged, and rewrites its hint only after an upgrade.

**Fix.** The southbound database has no other trace of the ACL, so the agent reads the ID from the northbound one: that of the only drop ACL with this content on the packet's logical switch or its port groups. That also names the ACLs whose flows `ovn-northd` has merged.

**Test.** `TestRuleIDIsThatOfTheSwitchsCurrentACL`, and `reproducers/connectors/ovn-replaced-acl-names-deleted-rule`.

**Without `--ovn-northbound`.** The first fix gave no ID there, and was undone because every such denial lost its pointer to the ACL. Now the denial has no rule ID, and its text has the hint, worded as uncertain.
`connectors/ovn-replaced-acl-without-northbound` shows that.

**Cost.** With that database, a traced denial causes one lookup a second in each database, and its ID can be that old.
