package flowtext

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/curiocloud/hoptrace/flow"
)

var protocolAliases = map[string]string{
	"tcp4": "tcp", "tcp6": "tcp", "udp4": "udp", "udp6": "udp", "sctp6": "sctp", "icmp4": "icmp", "icmpv4": "icmp",
	"icmp6": "icmpv6", "ipv6-icmp": "icmpv6", "gre": "47", "esp": "50",
}

func parseProtocol(text string) (flow.Protocol, error) {
	if name, isAlias := protocolAliases[text]; isAlias {
		text = name
	}
	return flow.ParseProtocol(text)
}

var (
	wordPattern = regexp.MustCompile(`[a-z0-9_.-]+`)
	// protocolKey matches a field that exists in one protocol only, such as tcp.srcport or udp_dst.
	protocolKey = regexp.MustCompile(`^(tcp|udp|sctp|icmp|icmpv?[46])[._](?:src|dst|flags|type|code)`)
	// tcpSignature matches tcpdump's TCP flags and the socket states that only TCP has.
	tcpSignature = regexp.MustCompile(`: +flags +\[(?:[sfpruew.]+|none)\]|\b(?:syn[-_](?:sent|recv)|(?:time|close)[-_]wait|fin[-_]wait|last[-_]ack)`)
	// udpSignature matches tcpdump's decoding of DNS and NTP, which over TCP would follow the flags.
	udpSignature = regexp.MustCompile(`: +(?:\d+[+%*|$-]* +(?:\[\w+\] +)?(?:\w+\?|(?:\w+ +)?\d+/\d+/\d+)|ntpv\d)`)
)

// lineProtocols is what a whole line says about the protocol. Each part is computed once, because a pasted capture has
// a tuple in every packet.
type lineProtocols struct {
	line      string
	listNamed func() []flow.Protocol
	infer     func() (flow.Protocol, error)
}

func newLineProtocols(line string) lineProtocols {
	listNamed := sync.OnceValue(func() []flow.Protocol { return listNamedProtocols(line) })
	return lineProtocols{line, listNamed, sync.OnceValues(func() (flow.Protocol, error) { return inferProtocol(line, listNamed()) })}
}

// resolveProtocol takes the protocol from, in this order: the tuple's own field, the word before its addresses,
// the one protocol that line names, and output that only one protocol produces.
func (t *tuple) resolveProtocol(protocols lineProtocols) (flow.Protocol, error) {
	if t.protocol != "" {
		return parseProtocol(t.protocol)
	}
	if protocol, err := parseProtocol(t.precedingWord); err == nil &&
		(!isNumber(t.precedingWord) || t.hasArrow && strings.HasPrefix(protocols.line, t.precedingWord+" ") && len(protocols.listNamed()) == 0) {
		return protocol, nil
	}
	return protocols.infer()
}

func inferProtocol(line string, named []flow.Protocol) (flow.Protocol, error) {
	if !slices.Contains(named, flow.TCP) && tcpSignature.MatchString(line) {
		named = append(named, flow.TCP)
	}
	switch {
	case len(named) == 1:
		return named[0], nil
	case len(named) > 1:
		return 0, fmt.Errorf("the text names the protocols %s and %s: put the one to trace directly before the addresses", named[0], named[1])
	case udpSignature.MatchString(line):
		return flow.UDP, nil
	default:
		return 0, errMissingProtocol
	}
}

func listNamedProtocols(line string) []flow.Protocol {
	var named []flow.Protocol
	for _, word := range wordPattern.FindAllString(toolOperand.ReplaceAllString(line, " "), -1) {
		if match := protocolKey.FindStringSubmatch(word); match != nil {
			word = match[1]
		}
		if word = strings.TrimRight(word, "."); isNumber(word) {
			continue
		}
		if protocol, err := parseProtocol(word); err == nil && !slices.Contains(named, protocol) {
			named = append(named, protocol)
		}
	}
	return named
}
