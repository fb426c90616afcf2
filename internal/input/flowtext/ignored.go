package flowtext

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

const maxIgnoredTextLength = 200

var (
	// filterSignature matches what tells a filter or a rule from a log: pcap-filter, Wireshark, OpenFlow, iptables, nftables.
	filterSignature = regexp.MustCompile(`&&|\band[ (!]+(?:not +)?(?:src|dst|ip|ipv6|tcp|udp|icmp)\b|==|\beq\b|\b(?:nw|ipv6)_(?:src|dst)=|(?:^| )(?:-[sd]|--(?:source|destination|src|dst)) |\bip6? [sd]addr\b|\b(?:src|dst) (?:host|net) `)
	// neutralSyntax matches the parts of a filter or a rule that do not restrict its packets, and the words that join its conditions.
	neutralSyntax = regexp.MustCompile(`^(?:sudo +)?(?:tcpdump|tshark)(?: +-\w*[icswf] +[^\s'"]+| +-\w+)*|^(?:sudo +)?ip6?tables\b|^-i +(?:input|output|forward|prerouting|postrouting)(?: +\d+)?|(?:^| )-[amt] +\S+| -[jg] .*|` +
		`\b(?:cookie|duration|table|n_packets|n_bytes|idle_age|hard_age|idle_timeout|hard_timeout|priority)=[^\s,]*|&&|\band\b|[,;'"]`)
	// neutralWords matches a piece that has only protocols, punctuation and the actions of a rule.
	neutralWords        = regexp.MustCompile(`^(?:[ ()-]|\b(?:ip|ip6|ipv6|(?:tcp|udp|sctp|icmp)6?|icmpv6|counter|accept|drop)\b)*$`)
	conditionKeyPattern = regexp.MustCompile(`\b(?:tcp_flags|packet_size)=\S*`)
	conjunctionPattern  = regexp.MustCompile(`&&|\band\b`)
	disjunctionPattern  = regexp.MustCompile(`\|\||\^\^|\bx?or\b`)
)

func newAlternativeError(match string) error {
	return refuse("the filter has an alternative or an exclusion at %q, expected one flow", match)
}

// describeIgnoredConditions returns a notice on what a filter or a rule demands beyond the five-tuple, or "". unread is
// line without the conditions that were read. A positional tuple is still in it.
func describeIgnoredConditions(line, unread string, isKeyed bool) (string, error) {
	isFilter := isKeyed && filterSignature.MatchString(line) && !tracedPacket.MatchString(line)
	if !isFilter {
		unread = strings.Join(listAppendedConditions(unread), conditionSeparator)
	}
	var ignored []string
	for _, piece := range neutralSyntax.Split(unread, -1) {
		if neutralWords.MatchString(piece) {
			continue
		}
		if match := disjunctionPattern.FindString(piece); match != "" && isFilter {
			return "", newAlternativeError(match)
		}
		ignored = append(ignored, trimUnbalanced(piece))
	}
	if len(ignored) == 0 {
		return "", nil
	}
	return fmt.Sprintf("Only the five-tuple, TCP flags and size select packets. Ignored: %.*s", maxIgnoredTextLength, strings.Join(ignored, "; ")), nil
}

// listAppendedConditions returns the comparisons that "and" joins to a flow in line, and unread keys of the hoptrace syntax.
func listAppendedConditions(line string) []string {
	var conditions []string
	if strings.Contains(line, "tcp_flags=") || strings.Contains(line, "packet_size=") {
		conditions = conditionKeyPattern.FindAllString(line, -1)
	}
	if !strings.Contains(line, "and") && !strings.Contains(line, "&&") {
		return conditions
	}
	for _, piece := range conjunctionPattern.Split(line, -1)[1:] {
		if strings.ContainsAny(piece, "=<>") && !slices.ContainsFunc(splitTokens(piece), isEndpoint) {
			conditions = append(conditions, piece)
		}
	}
	return conditions
}

// trimUnbalanced removes the spaces around piece, and the parentheses of a group that continues outside it.
func trimUnbalanced(piece string) string {
	if strings.Count(piece, "(") != strings.Count(piece, ")") {
		return strings.Trim(piece, " ()")
	}
	return strings.TrimSpace(piece)
}
