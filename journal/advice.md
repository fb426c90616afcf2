# Advice that follows from observations

## Problem

The next step of a verdict was chosen by its reason alone, and the reason does not say what can help.

| case | advice of 0.3.0 | why it is wrong |
|---|---|---|
| No security-group rule allows a port | Change the ACL of `neutron_pg_drop` | That is the default deny of every tenant |
| The first rule of iptables rejects | Change "rule 2" | 2 was the nftables handle, and another rule to iptables |
| A host takes a packet itself | Lower `--rate` | The datapath never saw an outcome, at any rate |
| No traffic at a Linux host | Use `--probe` | The agent refuses probes |
| Bulk TCP with segmentation offload | A longer `--deadline` | No buffer can be marked |
| A shaper drops 376 packets | Look first at a link that misses 1 | The directions were ordered by marks only |
| Packets arrive with a wrong checksum | Check the guest's firewall | The network damages them |

## Decision

Matching a rule's text in the wording was rejected: only the agent sees the other rules, and a stored verdict must keep its words. The agents report
`Drop.is_default_deny`, `allow_groups` and `rule_name`, `Gap.is_unobserved`, and `SamplerStatus.can_probe` and `datapath_unmarkable_count`.
`Verdict.format_version` selects the wording that follows from no new field. `rule_id` keeps its meaning, so incidents group as before.

- **OVN.** A default deny is an ACL whose match has only ports, groups and IP versions, or one that its creator has labelled so. A name alone does not suffice:
  `outport == @neutron_pg_drop && tcp.dst == 25` is an explicit rule. An unlabelled ACL that overrides an allow rule of the port's groups is explicit too, as in a quarantine.
  The port comes from the simulation's registers and the agent's own ports, so no query scans `Port_Binding`.
- **nftables and iptables.** The dropping rule is not enough. Neutron's iptables driver drops in a fallback chain of one rule, and a "log and drop" chain looks the same.
  The agent keeps the packet's jumps, and the rule that led to such a chain decides.
- **Rule numbers** change with each insertion, so any change of the ruleset now empties the cache of descriptions. If the ruleset changes between the listings of nft and iptables, the rule is named by its handle.
- **A hidden rule** does not say whether it is a default deny, because that tells of another tenant's rules. Its advice names no rule to change.
- **Gaps.** The first design marked overflows, and treated every other gap as unobserved. That would have told the users of older agents that no option helps with an overflow, so the unobserved gap is the marked one.
- **Counts and marks** are compared in packets of the flow. A step from counts precedes a proven site only if it is about more than ten times as many.

## Cost

No proof rule changed, so no verdict becomes inconclusive. A site is split in two if its rule's number or its port's groups change during the trace.

## Not done

Checksums are not observed: `no_loss` says so, and gives the command that shows them in the guest. Calico's default deny tests a mark, so it is [recognized by its comment](bugs/calico-default-deny-called-explicit-rule.md).
