package nftrace

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxPathLength bounds the jumps that are followed back from a drop.
const maxPathLength = 4

// anonymousChainPrefix begins the name that the kernel gives to the chain of "jump { ... }".
const anonymousChainPrefix = "__chain"

// calicoDefaultDenyComment is on the rule that ends a tier of Calico's policies. That tests a mark, and is not last in its chain.
const calicoDefaultDenyComment = "Drop if no policies passed packet"

// rulePath is a rule that dropped a packet, then the rule that jumped to its chain, and so on. Unused elements are zero.
type rulePath [maxPathLength]Rule

// jump is a rule that sent a packet to targetChain of its table.
type jump struct {
	rule        Rule
	targetChain string
}

// findRulePath follows jumps, which are in the order in which the packet took them, back from dropping.
func findRulePath(dropping Rule, jumps []jump) rulePath {
	path, length := rulePath{dropping}, 1
	for _, taken := range slices.Backward(jumps) {
		callee := path[length-1]
		leadsToCallee := taken.rule.family == callee.family && taken.rule.table == callee.table && taken.targetChain == callee.chain
		if leadsToCallee && length < maxPathLength {
			path[length], length = taken.rule, length+1
		}
	}
	return path
}

func (r Rule) formatChain() string { return r.family + " " + r.table + " " + r.chain }

// listedRule is a rule as the tool that manages its table lists it.
type listedRule struct {
	name, text, comment string
	// nftText is its text in the syntax of nft, without the comment.
	nftText string
	// conditions is the part of the rule that selects packets.
	conditions string
	// followsAllowRule is set if an earlier rule of its chain can accept a packet.
	followsAllowRule, isLast, isInBaseChain bool
	// allowTexts are those earlier rules, in the syntax of nft.
	allowTexts []string
}

var (
	nftRulePattern    = regexp.MustCompile(`^(.*[^{]) # handle (\d+)$`)
	nftCommentPattern = regexp.MustCompile(` comment "([^"]+)"$`)
	// nftActionPattern matches the statements that select no packets.
	nftActionPattern = regexp.MustCompile(`\b(counter( name "[^"]*")?|log( (prefix "[^"]*"|(level|group|snaplen|queue-threshold) \w+|flags (all|skuid|ether|ip options|tcp [a-z,]+)))*)( |$)|\b(drop|reject( with .*)?|(jump|goto) \S+)$`)
	nftAllowPattern  = regexp.MustCompile(`\b(accept|return|jump|goto|vmap)\b`)
	quotedPattern    = regexp.MustCompile(`"[^"]*"`)

	iptablesCommentPattern = regexp.MustCompile(` -m comment --comment (?:"((?:[^"\\]|\\.)*)"|(\S+))`)
	iptablesActionPattern  = regexp.MustCompile(`^-A \S+| -[jg] .*`)

	// broadConditionsPattern matches conditions, in either syntax, that name only interfaces or a protocol.
	broadConditionsPattern = regexp.MustCompile(`^((meta )?[io]if(name)? (!= )?\S+ ?|(meta (l4proto|nfproto)|ip protocol) \S+ ?|(! )?-[iop] \S+ ?)+$`)
	// scopePattern matches a condition of nft that selects some interfaces or protocols. A negated one selects nearly all.
	scopePattern = regexp.MustCompile(`\b([io]if)(?:name)? (!= )?(\S+)|\b(?:l4proto|nfproto|ip protocol) (\S+)`)
)

var (
	iptablesPrograms = map[string]string{"ip": "iptables", "ip6": "ip6tables"}
	iptablesTables   = []string{"filter", "mangle", "nat", "raw", "security"}
)

// parseChain returns the rule with the handle of rule in listing, the output of "nft --handle list chain", and its number
// in the chain, from 1. The number is 0 if the chain has no such rule.
func parseChain(listing string, rule Rule) (listed listedRule, number int) {
	listed.name = fmt.Sprintf("the nftables rule with handle %d in chain %s", rule.handle, rule.formatChain())
	ruleCount := 0
	for _, line := range listRuleLines(listing) {
		listed.isInBaseChain = listed.isInBaseChain || strings.HasPrefix(line, "type ")
		groups := nftRulePattern.FindStringSubmatch(line)
		if groups == nil {
			continue
		}
		ruleCount++
		switch {
		case groups[2] == strconv.FormatUint(rule.handle, 10):
			number, listed.nftText = ruleCount, groups[1]
		case number == 0 && nftAllowPattern.MatchString(quotedPattern.ReplaceAllString(groups[1], "")):
			listed.followsAllowRule, listed.allowTexts = true, append(listed.allowTexts, groups[1])
		}
	}
	if comment := nftCommentPattern.FindStringSubmatch(listed.nftText); comment != nil {
		listed.comment, listed.nftText = comment[1], strings.TrimSuffix(listed.nftText, comment[0])
	}
	listed.text, listed.isLast = listed.nftText, number == ruleCount
	listed.conditions = strings.TrimSpace(nftActionPattern.ReplaceAllString(listed.nftText, ""))
	return listed, number
}

// listRuleLines returns the lines of listing without their indentation. A rule with an anonymous chain becomes one line.
func listRuleLines(listing string) (lines []string) {
	isInAnonymousChain := false
	for line := range strings.Lines(listing) {
		switch line = strings.TrimSpace(line); {
		case !isInAnonymousChain:
			lines, isInAnonymousChain = append(lines, line), strings.HasSuffix(line, "jump {") || strings.HasSuffix(line, "goto {")
		case strings.HasPrefix(line, "}"):
			lines[len(lines)-1], isInAnonymousChain = lines[len(lines)-1]+" "+line, false
		default:
			lines[len(lines)-1] += " " + line + ";"
		}
	}
	return lines
}

// useIptablesForm replaces the name and the text of l, which is the rule with number in its chain, by those that iptables
// shows. It does nothing if iptables cannot list the rule, as for a table that is managed with nft.
func (l *listedRule) useIptablesForm(ctx context.Context, rule Rule, number int) {
	program := iptablesPrograms[rule.family]
	if program == "" || !slices.Contains(iptablesTables, rule.table) {
		return
	}
	output, err := exec.CommandContext(ctx, program+"-nft", "--table", rule.table, "--list-rules", rule.chain, strconv.Itoa(number)).Output() //nolint:gosec // No shell reads the names.
	text := strings.TrimSpace(string(output))
	if err != nil || !strings.HasPrefix(text, "-A ") {
		return
	}
	if comment := iptablesCommentPattern.FindStringSubmatch(text); comment != nil {
		l.comment, text = comment[1]+comment[2], strings.Replace(text, comment[0], "", 1)
	}
	l.name = fmt.Sprintf("%s rule %d of chain %s in table %s", program, number, rule.chain, rule.table)
	l.text, l.conditions = text, strings.TrimSpace(iptablesActionPattern.ReplaceAllString(text, ""))
}

func (l *listedRule) formatName() string {
	if l.comment == "" {
		return l.name
	}
	return l.name + `, with the comment "` + l.comment + `"`
}

// isDefaultDeny reports whether l takes every packet that the earlier rules of its chain have not accepted, or every such
// packet of an interface or a protocol for which one of them allows some. Otherwise it is a block, such as a port's quarantine.
func (l *listedRule) isDefaultDeny() bool {
	if l.conditions == "" {
		return l.followsAllowRule || l.isInBaseChain
	}
	return l.isLast && broadConditionsPattern.MatchString(l.conditions) && slices.ContainsFunc(l.allowTexts, l.hasScopeOf)
}

// hasScopeOf reports whether the rule allowText names each interface and protocol that l selects.
func (l *listedRule) hasScopeOf(allowText string) bool {
	allowText = nftCommentPattern.ReplaceAllString(allowText, "")
	for _, scope := range scopePattern.FindAllStringSubmatch(l.nftText, -1) {
		direction, isNegated, name, protocol := scope[1], scope[2] != "", scope[3], scope[4]
		pattern := `\b` + direction + `(name)? (\{[^}]* )?` + regexp.QuoteMeta(name) + `[, ]`
		if protocol != "" {
			// A rule such as "tcp dport 22 accept" implies its protocol.
			pattern = `(^| )` + regexp.QuoteMeta(protocol) + `[, ]`
		}
		if isNamed, _ := regexp.MatchString(pattern, allowText); !isNamed && !isNegated { // An invalid pattern names nothing.
			return false
		}
	}
	return true
}

// readRule returns the rule that has the handle of rule now. Its text is empty if there is none.
func readRule(ctx context.Context, rule Rule, usesRuleNumbers bool) (listed listedRule, ruleID string) {
	listing, _ := runNFT(ctx, "--handle", "--stateless", "list", "chain", rule.family, rule.table, rule.chain) // A deleted chain has no rules.
	listed, number := parseChain(listing, rule)
	if ruleID = listed.comment; ruleID == "" {
		ruleID = strconv.FormatUint(rule.handle, 10)
	}
	if number > 0 && usesRuleNumbers {
		listed.useIptablesForm(ctx, rule, number)
	}
	return listed, ruleID
}

// describeDenial returns the denial by the first rule of path. Its ID is the rule's comment in nftables, or else its handle.
// A chain that only logs and drops decides nothing, so the rule that jumped to it tells whether that is a default deny.
func describeDenial(ctx context.Context, path rulePath, usesRuleNumbers bool) *agent.Drop {
	if strings.HasPrefix(path[0].chain, anonymousChainPrefix) && path[1].handle != 0 {
		// nft lists such a chain only as a part of the rule that jumps to it, and its rules without their handles.
		jumping, ruleID := readRule(ctx, path[1], usesRuleNumbers)
		return &agent.Drop{
			Reason: pb.DropReason_acl_deny, RuleID: ruleID, RuleGroup: path[1].formatChain(), RuleText: jumping.text,
			RuleName: jumping.formatName() + ", by a rule of its anonymous chain",
		}
	}
	dropping, ruleID := readRule(ctx, path[0], usesRuleNumbers)
	drop := &agent.Drop{Reason: pb.DropReason_acl_deny, RuleID: ruleID, RuleGroup: path[0].formatChain(), RuleText: dropping.text, RuleName: dropping.formatName()}
	deciding, index := dropping, 0
	for deciding.text != "" && deciding.conditions == "" && !deciding.isDefaultDeny() && index+1 < len(path) && path[index+1].handle != 0 {
		index++
		deciding, _ = readRule(ctx, path[index], usesRuleNumbers)
	}
	switch {
	case deciding.text == "":
	case strings.Contains(deciding.text+deciding.comment, calicoDefaultDenyComment):
		// Calico rewrites its chains, so an allow rule must not go there.
		drop.IsDefaultDeny, drop.AllowGroups = true, "the endpoint's Calico policies"
	case deciding.isDefaultDeny():
		drop.IsDefaultDeny, drop.AllowGroups = true, "chain "+path[index].formatChain()
	case index > 0:
		drop.RuleName = deciding.formatName() + ", which leads to " + drop.RuleName
	}
	return drop
}
