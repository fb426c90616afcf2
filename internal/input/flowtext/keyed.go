package flowtext

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

type field int

const (
	noField field = iota
	sourceField
	destinationField
	sourcePortField
	destinationPortField
	protocolField
	// undirectedField is a key such as ip.addr, which matches either end.
	undirectedField
)

// fieldsByKey holds keys without their punctuation: nw_src, ip.src and srcAddr are nwsrc, ipsrc and srcaddr.
var fieldsByKey = buildKeyTable()

func buildKeyTable() map[string]field {
	table := map[string]field{}
	addKeys := func(target field, keys string) {
		for key := range strings.FieldsSeq(keys) {
			table[key] = target
		}
	}
	addEnd := func(addressField, portField field, names string) {
		for name := range strings.FieldsSeq(names) {
			for _, affix := range []string{"", "ip", "ip4", "ip6", "ipv4", "ipv6", "nw", "addr", "address", "ipaddress", "host", "net"} {
				table[name+affix], table[affix+name] = addressField, addressField
			}
			for _, protocol := range []string{"", "tcp", "udp", "sctp", "tp", "l4"} {
				table[protocol+name+"port"], table[protocol+"port"+name] = portField, portField
				if protocol != "" {
					table[protocol+name] = portField
				}
			}
		}
	}
	addEnd(sourceField, sourcePortField, "src source")
	addEnd(destinationField, destinationPortField, "dst dest destination")
	addKeys(sourceField, "saddr sip idorigh")
	addKeys(destinationField, "daddr dip idresph")
	addKeys(sourcePortField, "sport sports spt idorigp")
	addKeys(destinationPortField, "dport dports dpt idrespp")
	addKeys(protocolField, "proto protocol nwproto ipproto ipprotocol ipv6nxt")
	addKeys(undirectedField, "ipaddr ipv6addr tcpport udpport")
	return table
}

var (
	keyPattern = regexp.MustCompile(`(?:(?:src|source|dst|dest|destination) (?:host|net|port|ip|address)\b|-[sdp]\b|[a-z][a-z0-9_.-]*)`)
	// valuePattern matches what follows a key: the operator and the value.
	valuePattern = regexp.MustCompile(`^["']?( *(?:==|!=|[<>]=?|:) *| *= +\b|=| +(?:eq|ne|in) +| +)["']?((?:\d+,)+\d+\b|[^\s,;&|()"'{}]*)`)
	// listPattern matches the first two values after a key: in brackets, or separated by a comma.
	listPattern     = regexp.MustCompile(`^["']? *(?:[!=]?=|:|eq |in )? *(?:[{\[(] *["']?([\w.:/]+)["']?[ ,]+["']?([\w.:/]+)|["']?([\w.:/]+)["']? *, *["']?([\w.:/]+))`)
	keyPunctuation  = strings.NewReplacer("_", "", ".", "", "-", "", " ", "")
	optionFields    = map[string]field{"-s": sourceField, "-d": destinationField, "-p": protocolField}
	negationPattern = regexp.MustCompile(`(?:!|\bnot )[ (-]*$`)
	// alternativePattern matches a filter that joins two conditions with "or", or that excludes a protocol.
	alternativePattern = regexp.MustCompile(`(?:\|\||\bor\b)[ (]*(?:ip|ipv6|tcp|udp|icmp|src|dst)\b|(?:!|\bnot )[ (]*(?:tcp|udp|icmp)\b`)
	conntrackHeader    = regexp.MustCompile(`\b(?:tcp|udp|icmp|icmpv6|sctp|gre|unknown) +\d+ [ \w]*src=|\borig=\(`)
	conntrackMarkers   = regexp.MustCompile(`\[(?:unreplied|assured)\]`)
)

// findKeyedTuples returns the tuples that line gives as keys and values. A repeated key starts the next tuple.
// unread is line without them.
func findKeyedTuples(line string) (tuples []tuple, unread string, err error) {
	var unreadText strings.Builder
	readEnd := 0
	for _, span := range keyPattern.FindAllStringIndex(line, -1) {
		key := line[span[0]:span[1]]
		target, isOption := optionFields[key]
		if !isOption {
			target = fieldsByKey[keyPunctuation.Replace(key)]
		}
		if target == noField {
			continue
		}
		if target == sourceField || target == destinationField {
			if members := listPattern.FindStringSubmatch(line[span[1]:]); members != nil && isEndpoint(members[1]+members[3]) && isEndpoint(members[2]+members[4]) {
				return nil, "", refuse("%s has a list of addresses, expected one address or prefix: keep only the one to trace", key)
			}
		}
		match := valuePattern.FindStringSubmatch(line[span[1]:])
		if match == nil {
			continue
		}
		operator, value := strings.TrimSpace(match[1]), trimPunctuation(match[2])
		if target = classifyValue(target, operator, value, line[:span[0]]); target == noField {
			continue
		}
		switch {
		case target == undirectedField:
			return nil, "", fmt.Errorf("%s does not say whether %q is the source or the destination: use the src or dst form of the field", key, value)
		case !isEquality(operator):
			return nil, "", fmt.Errorf("%s is compared with %q, expected one value", key, operator)
		case negationPattern.MatchString(line[max(0, span[0]-8):span[0]]):
			return nil, "", errors.New("the condition on " + key + " is negated, expected the value to trace")
		}
		if len(tuples) == 0 || isTaken(&tuples[len(tuples)-1], target, value) {
			tuples = append(tuples, tuple{isKeyed: true})
		}
		*tuples[len(tuples)-1].getField(target) = value
		unreadText.WriteString(line[min(readEnd, span[0]):span[0]] + conditionSeparator)
		readEnd = span[1] + len(match[0])
	}
	unread = unreadText.String() + line[readEnd:]
	if len(tuples) > 1 {
		return selectOriginalTuples(tuples, line), unread, nil
	}
	if len(tuples) == 0 {
		return nil, unread, nil
	}
	if match := alternativePattern.FindString(line); match != "" {
		return nil, "", newAlternativeError(match)
	}
	return tuples, unread, nil
}

// isTaken reports whether target is already set in current. A repeated protocol adds nothing.
func isTaken(current *tuple, target field, value string) bool {
	existing := *current.getField(target)
	return existing != "" && (target != protocolField || existing != value)
}

func isEquality(operator string) bool {
	return operator == "" || operator == "=" || operator == "==" || operator == ":" || operator == "eq"
}

// classifyValue returns the field that value belongs in, or noField if the key is an ordinary word here, or names
// something else, such as a MAC address or a log source.
func classifyValue(target field, operator, value, precedingText string) field {
	switch {
	case target == sourceField || target == destinationField:
		// The datapath flows of Open vSwitch give ports as tcp(src=1,dst=2).
		if group := precedingText[:strings.LastIndexAny(precedingText, "()")+1]; strings.HasSuffix(group, "tcp(") ||
			strings.HasSuffix(group, "udp(") || strings.HasSuffix(group, "sctp(") {
			return target - sourceField + sourcePortField
		}
		if isEndpoint(value) || isWildcard(value) && operator != "" {
			return target
		}
		return noField
	case target == protocolField:
		if _, err := parseProtocol(value); err != nil && !isNumber(value) {
			return noField
		}
	case operator == "" && value != "" && strings.HasSuffix(precedingText, "--") && parseItemPort(value) != 0: // An option has a service's name.
	case operator == "" && !isNumber(strings.ReplaceAll(value, ",", "")), value == "" && isEquality(operator):
		return noField
	}
	return target
}

// selectOriginalTuples drops the reply tuple of each conntrack entry.
func selectOriginalTuples(tuples []tuple, line string) []tuple {
	entryCount := len(conntrackHeader.FindAllStringIndex(line, -1))
	if entryCount == 0 && conntrackMarkers.MatchString(line) {
		entryCount = 1
	}
	// The reply tuple may be cut short, but each tuple starts with its source.
	if len(tuples) != 2*entryCount || slices.ContainsFunc(tuples, func(t tuple) bool { return t.source == "" }) {
		return tuples
	}
	var originals []tuple
	for index := 0; index < len(tuples); index += 2 {
		originals = append(originals, tuples[index])
	}
	return originals
}
