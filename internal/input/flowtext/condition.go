package flowtext

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	ethernetHeaderSize = 14
	ipv6HeaderSize     = 40
	maxPacketSize      = math.MaxUint16
	allFlags           = math.MaxUint8
)

// condition is a conjunction of conditions on TCP flags and on the size of the IP packet.
type condition struct {
	flagMask, flags  uint8
	minSize, maxSize int
}

var anyPacket = condition{maxSize: maxPacketSize}

func requireFlags(mask, flags uint8) condition { return condition{mask, flags, 0, maxPacketSize} }

// intersect returns false if no packet satisfies both c and other.
func (c condition) intersect(other condition) (condition, bool) {
	both := condition{c.flagMask | other.flagMask, c.flags | other.flags, max(c.minSize, other.minSize), min(c.maxSize, other.maxSize)}
	return both, (c.flags^other.flags)&c.flagMask&other.flagMask == 0 && both.flags&^both.flagMask == 0 && both.minSize <= both.maxSize && both.maxSize > 0
}

// negate returns false if the complement of c is not a condition: that takes one flag or one bound.
func (c condition) negate() (condition, bool) {
	switch {
	case c.flagMask != 0:
		return requireFlags(c.flagMask, c.flags^c.flagMask), bits.OnesCount8(c.flagMask) == 1
	case c.minSize <= 0:
		return condition{minSize: c.maxSize + 1, maxSize: maxPacketSize}, true
	default:
		return condition{maxSize: c.minSize - 1}, c.maxSize >= maxPacketSize
	}
}

// getFilter returns nil for anyPacket.
func (c condition) getFilter() *pb.PacketFilter {
	if c == anyPacket {
		return nil
	}
	filter := &pb.PacketFilter{TcpFlagMask: uint32(c.flagMask), TcpFlags: uint32(c.flags), MinSize: uint32(c.minSize)}
	if c.maxSize < maxPacketSize {
		filter.MaxSize = uint32(c.maxSize)
	}
	return filter
}

func newCondition(filter *pb.PacketFilter) condition {
	return condition{uint8(filter.GetTcpFlagMask()), uint8(filter.GetTcpFlags()), int(filter.GetMinSize()), cmp.Or(int(filter.GetMaxSize()), maxPacketSize)}
}

const (
	flagSetSyntax    = `(\((?: *[\w-]+ *\|)* *[\w-]+ *\)|[\w-]+(?: *\| *[\w-]+)*)`
	comparisonSyntax = ` *(==|!=|[<>]=?|=|\b(?:eq|ne|[gl][te])\b) *`
)

// conditionSyntax is one spelling of a condition. parse gets the groups of pattern, and says if the match is negated.
// It returns false if the condition is malformed, or cannot be written as a mask of flags or a range of sizes.
type conditionSyntax struct {
	// requiredTexts holds substrings of which every match has one. Searching for them is faster than for pattern.
	requiredTexts []string
	pattern       *regexp.Regexp
	parse         func(groups []string) (parsed condition, isNegated, isValid bool)
}

var conditionSyntaxes = []conditionSyntax{
	{ // pcap-filter, Wireshark and nftables.
		[]string{"tcp[", "tcp.flags", "tcp flags"},
		regexp.MustCompile(`\b(?:tcp\[ *(?:tcpflags|13)(?::1)? *\]|tcp[. ]flags)(?: *& *` + flagSetSyntax + `(?:(?: *\))?` + comparisonSyntax + flagSetSyntax + `)?|` + comparisonSyntax + flagSetSyntax + `)`),
		func(groups []string) (condition, bool, bool) {
			return parseFlagComparison(groups[1], groups[2]+groups[4], groups[3]+groups[5])
		},
	},
	{
		[]string{"tcp.flags."}, regexp.MustCompile(`\btcp\.flags\.(\w+)(?:` + comparisonSyntax + `(\w+))?`),
		func(groups []string) (condition, bool, bool) {
			value, isKnown := map[string]string{"1": groups[1], "true": groups[1], "0": "0", "false": "0"}[groups[3]]
			parsed, isNegated, isValid := parseFlagComparison(groups[1], groups[2], value)
			return parsed, isNegated, isValid && isKnown
		},
	},
	{ // iptables.
		[]string{"--syn", "--tcp-flags"}, regexp.MustCompile(`--syn\b|--tcp-flags +([\w,]+) +([\w,]+)`),
		func(groups []string) (condition, bool, bool) {
			if groups[1] == "" {
				return parseFlagComparison("syn,rst,ack,fin", "==", "syn")
			}
			return parseFlagComparison(groups[1], "==", groups[2])
		},
	},
	{ // Open vSwitch and hoptrace. Without a sign or a mask, the field describes one logged packet.
		[]string{"tcp_flags"}, regexp.MustCompile(`\btcp_flags[=(](?:((?:[a-z]+,)*[+!-][a-z]+(?:,?[+!-][a-z]+)*)|(\w+)/(\w+))`),
		func(groups []string) (condition, bool, bool) {
			if groups[1] == "" {
				return parseFlagComparison(groups[3], "==", groups[2])
			}
			parsed, err := parseFlagList(groups[1])
			return parsed, false, err == nil
		},
	},
	{
		[]string{"--length", "packet_size="}, regexp.MustCompile(`(?:--length +|\bpacket_size=)((?:[<>]=?)?[\d:-]+)`),
		func(groups []string) (condition, bool, bool) {
			parsed, err := parseSizeRange(groups[1])
			return parsed, false, err == nil
		},
	},
	{
		[]string{"greater", "less"}, regexp.MustCompile(`\b(greater|less) +(\d+)\b`),
		func(groups []string) (condition, bool, bool) {
			return parseSizeComparison("len", map[string]string{"greater": ">=", "less": "<="}[groups[1]], groups[2])
		},
	},
	{ // "len=60" describes one logged packet.
		[]string{"len", "ip[2:2]"},
		regexp.MustCompile(`(?:\b(ip\.len|ip length|ipv6\.plen|frame\.len|ip\[2:2\])` + comparisonSyntax + `|(?:^|[ (])len *(==|!=|[<>]=?| = ) *)(\w+)`),
		func(groups []string) (condition, bool, bool) {
			return parseSizeComparison(groups[1], groups[2]+strings.TrimSpace(groups[3]), groups[4])
		},
	},
}

var (
	// leadingNegation matches the negation of the condition that follows it.
	leadingNegation = regexp.MustCompile(`(?:!|\bnot\b)[ (]*$`)
	// negatedConjunction matches "not (a and b)", which is an alternative.
	negatedConjunction = regexp.MustCompile(`(?:!|\bnot\b) *\((?:[^()]|\([^()]*\))*(?:&&|\band\b)`)
	// arithmeticContinuation matches the rest of an expression whose start looks like a whole condition.
	arithmeticContinuation = regexp.MustCompile(`^ *(?:[+*/]|- *\d|>>|<<)`)
	lastWordPattern        = regexp.MustCompile(`\b([a-z]+) +$`)
	frameSizePattern       = regexp.MustCompile(`^[ (]?(?:len|frame|greater|less)`)
)

func isComparative(text string) bool {
	return strings.HasPrefix(text, "less") || strings.HasPrefix(text, "greater")
}

// endsInProse reports whether text ends in a word that pcap-filter does not have before a condition.
func endsInProse(text string) bool {
	match := lastWordPattern.FindStringSubmatch(text)
	return match != nil && !slices.Contains([]string{"and", "or", "not", "tcp", "udp"}, match[1])
}

// conditionSeparator replaces what has been read in a line, and splits what has not.
const conditionSeparator = " ; "

// extractConditions returns line without its conditions on TCP flags and size, and their conjunction.
func extractConditions(line string) (rest string, all condition, notices []string, err error) {
	all, original := anyPacket, line
	for _, syntax := range conditionSyntaxes {
		if !slices.ContainsFunc(syntax.requiredTexts, func(text string) bool { return strings.Contains(line, text) }) {
			continue
		}
		var builder strings.Builder
		end := 0
		for _, span := range syntax.pattern.FindAllStringIndex(line, -1) {
			text, precedingText := line[span[0]:span[1]], line[end:span[0]]
			if arithmeticContinuation.MatchString(line[span[1]:]) || isComparative(text) && endsInProse(precedingText) {
				continue
			}
			negation := leadingNegation.FindString(precedingText)
			parsed, isNegated, isValid := syntax.parse(syntax.pattern.FindStringSubmatch(text))
			if isValid && isNegated != (negation != "") {
				parsed, isValid = parsed.negate()
			}
			if !isValid {
				return "", all, nil, refuse("the condition %q cannot be traced, expected flags that are each set or clear, such as tcp[tcpflags] & (tcp-syn|tcp-ack) == tcp-syn, "+
					"or one range of sizes, such as ip.len >= 1400", strings.TrimSpace(negation+text))
			}
			if all, isValid = all.intersect(parsed); !isValid {
				return "", all, nil, refuse("no packet satisfies the condition %q together with the others", strings.TrimSpace(negation+text))
			}
			if frameSizePattern.MatchString(text) {
				notices = append(notices, fmt.Sprintf("%q is read as the size of an Ethernet frame, %d bytes more than its IP packet.", strings.Trim(text, " ("), ethernetHeaderSize))
			}
			builder.WriteString(strings.TrimSuffix(precedingText, negation) + conditionSeparator)
			end = span[1]
		}
		line = builder.String() + line[end:]
	}
	if line != original {
		if match := negatedConjunction.FindString(original) + disjunctionPattern.FindString(line); match != "" {
			return "", all, nil, newAlternativeError(match)
		}
	}
	return line, all, notices, nil
}

var flagAliases = map[string]string{"push": "psh", "reset": "rst", "ecn": "ece", "all": "0x3f", "none": "0"}

// parseFlagSet reads names or numbers that are joined by "|" or ",".
func parseFlagSet(text string) (flags uint8, isValid bool) {
	for name := range strings.FieldsFuncSeq(text, func(character rune) bool { return strings.ContainsRune("()|, ", character) }) {
		if name = strings.TrimPrefix(name, "tcp-"); flagAliases[name] != "" {
			name = flagAliases[name]
		}
		if bit := slices.Index(flow.TCPFlagNames, name); bit >= 0 {
			flags |= 1 << bit
			continue
		}
		number, err := strconv.ParseUint(name, 0, 12)
		if flags |= uint8(number); err != nil || number > allFlags && number != 0xfff {
			return 0, false
		}
	}
	return flags, true
}

// parseFlagComparison reads "flags & maskText operator valueText". Without an operator, the masked flags are not 0.
func parseFlagComparison(maskText, operator, valueText string) (parsed condition, isNegated, isValid bool) {
	mask, isMaskValid := parseFlagSet(maskText)
	if maskText == "" {
		mask = allFlags
	}
	value, isValueValid := parseFlagSet(valueText)
	isNegated = slices.Contains([]string{"", "!=", "ne"}, operator) || value == 0 && (operator == ">" || operator == "gt")
	return requireFlags(mask, value), isNegated, isMaskValid && isValueValid && mask != 0 && (isNegated || isEquality(operator))
}

// ipSizeOffsets holds, for each field that gives a size, what to add for the size of the IP packet.
var ipSizeOffsets = map[string]int{"": -ethernetHeaderSize, "len": -ethernetHeaderSize, "frame.len": -ethernetHeaderSize, "ipv6.plen": ipv6HeaderSize}

func parseSizeComparison(field, operator, valueText string) (parsed condition, isNegated, isValid bool) {
	value, err := strconv.ParseUint(valueText, 10, 16)
	if digits, isHexadecimal := strings.CutPrefix(valueText, "0x"); isHexadecimal {
		value, err = strconv.ParseUint(digits, 16, 16)
	}
	size, parsed := int(value)+ipSizeOffsets[field], anyPacket
	switch operator {
	case ">", "gt":
		parsed.minSize = size + 1
	case ">=", "ge":
		parsed.minSize = size
	case "<", "lt":
		parsed.maxSize = size - 1
	case "<=", "le":
		parsed.maxSize = size
	default:
		parsed.minSize, parsed.maxSize = size, size
	}
	return parsed, operator == "!=" || operator == "ne", err == nil
}

var (
	flagListPattern  = regexp.MustCompile(`^(?:[+!-]?[a-z]+(?:[ ,]+|\b))+$`)
	flagItemPattern  = regexp.MustCompile(`([+!-]?)([a-z]+)`)
	unsignedHyphen   = regexp.MustCompile(`(?:^|[ ,])[a-z]+-`)
	sizeRangePattern = regexp.MustCompile(`^(?:([<>]=?) *(\d+)|(\d*) *([:-]?) *(\d*))$`)
)

func parseFlagList(text string) (condition, error) {
	if unsignedHyphen.MatchString(text) {
		return condition{}, fmt.Errorf("tcp_flags is %.60q, which is ambiguous: write syn,ack if both are set, or syn,-ack if ack is clear", text)
	}
	all, isValid := anyPacket, flagListPattern.MatchString(text)
	for _, item := range flagItemPattern.FindAllStringSubmatch(text, -1) {
		flag, isKnown := parseFlagSet(item[2])
		required := requireFlags(flag, flag)
		if item[1] == "-" || item[1] == "!" {
			required.flags = 0
		}
		var isSatisfiable bool
		all, isSatisfiable = all.intersect(required)
		isValid = isValid && isKnown && isSatisfiable && bits.OnesCount8(flag) == 1
	}
	if !isValid {
		return condition{}, fmt.Errorf("tcp_flags is %.60q, expected flags that are set or, after -, clear, such as syn,-ack; the flags are %s",
			text, strings.Join(flow.TCPFlagNames, ", "))
	}
	return all, nil
}

func parseSizeRange(text string) (condition, error) {
	all, isValid := anyPacket, false
	if groups := sizeRangePattern.FindStringSubmatch(text); groups != nil {
		comparisons := [][2]string{{groups[1], groups[2]}, {">=", groups[3]}, {"<=", groups[5]}}
		if groups[4] == "" {
			comparisons[1][0] = "=="
		}
		isValid = groups[2]+groups[3]+groups[5] != "" && (groups[4] != "" || groups[5] == "")
		for _, comparison := range comparisons {
			if comparison[1] == "" {
				continue
			}
			bound, _, isNumber := parseSizeComparison("ip.len", comparison[0], comparison[1])
			var isSatisfiable bool
			all, isSatisfiable = all.intersect(bound)
			isValid = isValid && isNumber && isSatisfiable
		}
	}
	if !isValid {
		return condition{}, fmt.Errorf("packet_size is %.60q, expected 1 to %d bytes of IP packet, as in 1500, 100-200, 1400- or <=100", text, maxPacketSize)
	}
	return all, nil
}

// OverrideFilter returns filter with the flag condition tcpFlags, such as "syn,-ack", and the size condition
// packetSize, such as "1400-". An empty text keeps that condition of filter, and "any" removes it. The result is nil if
// it has no condition.
func OverrideFilter(filter *pb.PacketFilter, tcpFlags, packetSize string) (*pb.PacketFilter, error) {
	parse := func(text string, parseText func(string) (condition, error)) (condition, error) {
		switch text = strings.TrimSpace(strings.ToLower(text)); text {
		case "":
			return newCondition(filter), nil
		case "any":
			return anyPacket, nil
		default:
			return parseText(text)
		}
	}
	flags, flagsError := parse(tcpFlags, parseFlagList)
	sizes, sizesError := parse(packetSize, parseSizeRange)
	return condition{flags.flagMask, flags.flags, sizes.minSize, sizes.maxSize}.getFilter(), cmp.Or(flagsError, sizesError)
}
