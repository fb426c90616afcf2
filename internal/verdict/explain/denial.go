package explain

import (
	"cmp"
	"strings"

	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// describeDenial returns the cause of drop, whose reason is acl_deny.
func describeDenial(drop *pb.Drop) string {
	hasRule := drop.GetRuleId() != "" || drop.GetIsRuleUnknown()
	switch {
	case drop.GetIsDefaultDeny() && hasRule:
		return describeMissingAllowRule(drop) + ", so the default deny applied, which is " + describeRule(drop)
	case drop.GetIsDefaultDeny():
		return describeMissingAllowRule(drop)
	case drop.GetIsRuleUnknown():
		return describeRule(drop) + ", whose ID is not known"
	case hasRule:
		return describeRule(drop)
	default:
		return "no allow rule matched" + prefixIfSet(" in group ", drop.GetRuleGroup())
	}
}

func describeMissingAllowRule(drop *pb.Drop) string {
	return "no allow rule matched" + prefixIfSet(" in ", drop.GetAllowGroups())
}

// nameDefaultDeny returns a clause with the comment of the rule of drop, or "". Its author may have meant it as a block.
func (w wording) nameDefaultDeny(drop *pb.Drop) string {
	_, comment, hasComment := strings.Cut(drop.GetRuleName(), ", with the comment ")
	if !hasComment || !drop.GetIsDefaultDeny() || !w.applies(fact.ObservedCauses) {
		return ""
	}
	return " before the rule " + truncateWords(comment, maxNameWordCount)
}

// formatRuleName prefers the name that the rule has in its owner's tool.
func formatRuleName(drop *pb.Drop) string {
	return cmp.Or(drop.GetRuleName(), cmp.Or(prefixIfSet("rule ", drop.GetRuleId()), "a rule")+prefixIfSet(" of group ", drop.GetRuleGroup()))
}

// formatShortRuleName leaves out the details of a name, which follow a comma.
func formatShortRuleName(drop *pb.Drop) string {
	name, _, _ := strings.Cut(formatRuleName(drop), ",")
	return truncateWords(name, maxRuleNameWordCount)
}

func describeRule(drop *pb.Drop) string {
	if drop.GetRuleText() == "" {
		return formatRuleName(drop)
	}
	return formatRuleName(drop) + ` ("` + drop.GetRuleText() + `")`
}

// labelDenial returns the rule of drop, whose reason is acl_deny, in a few words.
func labelDenial(drop *pb.Drop) string {
	switch {
	case drop.GetIsDefaultDeny() || (drop.GetRuleId() == "" && !drop.GetIsRuleUnknown()):
		return "no allow rule"
	case drop.GetIsRuleUnknown():
		return "unknown rule"
	default:
		// A name has its details after a comma.
		name, _, _ := strings.Cut(drop.GetRuleName(), ",")
		return Sanitize(cmp.Or(name, "rule "+drop.GetRuleId()))
	}
}

// suggestForDenial never advises a change of a rule that is, or may be, a default deny.
func (w wording) suggestForDenial(switchID string, drop *pb.Drop) advice {
	const condition = "If this traffic should pass, "
	enforcer := ", which " + switchID + " enforces."
	switch {
	case drop.GetIsDefaultDeny():
		target := cmp.Or(drop.GetAllowGroups(), "the port's own group")
		if strings.Contains(target, ", ") {
			target = "one of " + target
		}
		return advice{
			ruleOwner, condition + "add an allow rule to " + truncateWords(target, maxNameWordCount) + enforcer,
			"No allow rule matched at " + switchID + ". " + condition + "add an allow rule to " + target + ". " +
				"The default deny must stay, and come last: it refuses all other traffic too.",
		}
	case drop.GetRuleId() == verdict.HiddenName && w.advisesByObstacle():
		return advice{
			supportTeam, condition + "ask the destination's owner or an operator to allow it at " + switchID + ".",
			condition + "ask the destination's owner or an operator to allow it: the rules that refuse it at " + switchID + " may be another tenant's.",
		}
	case drop.GetIsRuleUnknown():
		return advice{
			ruleOwner, condition + "find the rule that refuses it among those that " + switchID + " enforces.",
			condition + "look for " + describeRule(drop) + " among those that " + switchID + " enforces for this network.",
		}
	case drop.GetRuleId() == "":
		return advice{
			ruleOwner, condition + "add an allow rule" + prefixIfSet(" to group ", truncateWords(drop.GetRuleGroup(), maxNameWordCount-1)) + enforcer,
			condition + "add an allow rule" + prefixIfSet(" to group ", drop.GetRuleGroup()) + enforcer,
		}
	default:
		return advice{
			ruleOwner, condition + "change " + formatShortRuleName(drop) + enforcer,
			condition + "change " + formatRuleName(drop) + enforcer,
		}
	}
}
