package flowtext

import (
	"regexp"
	"strings"
)

var (
	// listedRule matches a row of iptables -nL, with or without -v and line numbers. Its groups are the protocol, both interfaces, both
	// addresses and the other conditions.
	listedRule = regexp.MustCompile(`^(?:\d+[kmgt]? +)*(?:[a-z][\w-]* +)?(!?\w+) +(?:-- +(?:(\S+) +(\S+) +)??|(\*|!?[a-z][\w.+-]*) +(\*|!?[a-z][\w.+-]*) +)` +
		`(!?[\da-f]*[.:][\da-f.:/]*) +(!?[\da-f]*[.:][\da-f.:/]*)(?: +(.*))?$`)
	listedPort   = regexp.MustCompile(`\b([sd])pts?:(!?)`)
	listedFlags  = regexp.MustCompile(`\bflags:(!?) ?(\w+)/(\w+)`)
	listedLength = regexp.MustCompile(`\blength (!?)`)
	// listedTarget matches the options of a target, which do not select packets.
	listedTarget = regexp.MustCompile(`\b(?:reject-with |to:|redir ports |log flags \d+ level )\S+|\bmultiport\b`)
	// These match a port option whose range omits its first or its last port.
	rangeWithoutStart = regexp.MustCompile(`(--[a-z-]*ports?(?: +|=)["']?(?:[\w:]+,)*):(\w)`)
	rangeWithoutEnd   = regexp.MustCompile(`(--[a-z-]*ports?(?: +|=)["']?[\w:,]*\w):(\W|$)`)
)

// completePortRanges writes out the bounds that iptables assumes for an open range.
func completePortRanges(line string) string {
	return rangeWithoutEnd.ReplaceAllString(rangeWithoutStart.ReplaceAllString(line, "${1}0:$2"), "$1:65535$2")
}

// rewriteListedRule returns a row of iptables -nL in the syntax of iptables-save, and any other line unchanged.
func rewriteListedRule(line string) string {
	if !strings.Contains(line, " -- ") && !strings.Contains(line, " * ") {
		return line
	}
	groups := listedRule.FindStringSubmatch(line)
	if groups == nil || !isEndpoint(strings.TrimPrefix(groups[6], "!")) || !isEndpoint(strings.TrimPrefix(groups[7], "!")) {
		return line
	}
	rule := "-a chain"
	for _, option := range [][2]string{{"-s", groups[6]}, {"-d", groups[7]}, {"-i", groups[2] + groups[4]}, {"-o", groups[3] + groups[5]}, {"-p", groups[1]}} {
		if value, isNegated := strings.CutPrefix(option[1], "!"); isNegated {
			rule += " ! " + option[0] + " " + value
		} else if value != "" && value != "*" {
			rule += " " + option[0] + " " + value
		}
	}
	conditions := listedPort.ReplaceAllString(listedTarget.ReplaceAllString(groups[8], ""), "$2 --${1}port ")
	return rule + " " + listedLength.ReplaceAllString(listedFlags.ReplaceAllString(conditions, "$1 --tcp-flags $2 $3"), "$1 --length ")
}
