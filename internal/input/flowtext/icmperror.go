package flowtext

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/flow"
)

// An ICMP error travels from a router or a host to the sender of another packet. The ticket is about the flow of that
// packet, so the error's own addresses must not be traced in its place.

const icmpErrorNotice = "The text shows an ICMP error. The flow that it is about was taken."

var (
	// icmpErrorName matches the name of an error in tcpdump, Wireshark, Hubble, nftables and firewall logs.
	icmpErrorName = regexp.MustCompile(`unreach|time[- ]?(?:to[- ]live[- ])?exceeded|ttl[- ](?:expired|exceeded)|need to frag|fragmentation[- ]needed|` +
		`packet[- ]?too[- ]?big|parameter[- ]?problem|source[- ]?quench|\bredirect|\bicmp error`)
	// icmpType matches a message type that is given as a number, in group 1 or 2.
	icmpType = regexp.MustCompile(`type"?[=: ] *"?(\d+)\b|\((\d+)/\d+\)`)
	// errorTypes has the numbers of the errors and redirects of each protocol.
	errorTypes = map[flow.Protocol][]string{flow.ICMP: {"3", "4", "5", "11", "12"}, flow.ICMPv6: {"1", "2", "3", "4", "137"}}

	// capturedError matches tcpdump's line for an ICMP message up to its length, after which -v prints the quoted packet.
	// Group 1 is the receiver, and group 2 the message.
	capturedError = regexp.MustCompile(`(?:` + parenthesizedSyntax + ` +)?\S+ > (\S+): +(?:\[[^\]]*\] +)?icmp6?[,:]? ([^>]*?)(?:, length \d+|$)`)
	// unreachablePort matches the messages of tcpdump that give the destination, the protocol and the port of the quoted packet.
	unreachablePort = regexp.MustCompile(`(\S+) (tcp|udp) port (\S+) unreachable|unreachable port, (\S+) (tcp|udp) port ([^\s,]+)`)
	// loggedQuote matches the quoted packet in the log of netfilter, in group 1, or of a Cisco ASA, in group 2.
	loggedQuote = regexp.MustCompile(`\bproto=icmp(?:v6)? type=\d+ [^\[]*\[(src=[^\]]*)\]|\boriginal ip payload: (.*)`)
)

// replaceICMPErrors returns line with each error that tcpdump or a firewall's log shows replaced by what it says about
// the packet that it quotes.
func replaceICMPErrors(line string) (replaced string, hasError bool) {
	if !strings.Contains(line, "icmp") {
		return line, false
	}
	if quotes := loggedQuote.FindAllStringSubmatch(line, -1); quotes != nil {
		return joinQuotedPackets(quotes), true
	}
	var describedFlows []string
	replaced = capturedError.ReplaceAllStringFunc(line, func(message string) string {
		match := capturedError.FindStringSubmatch(message)
		if !icmpErrorName.MatchString(match[2]) {
			return message
		}
		if port := unreachablePort.FindStringSubmatch(match[2]); port != nil {
			describedFlows = append(describedFlows, fmt.Sprintf("%s [%s]:* -> [%s]:%s", port[2]+port[5], match[1], port[1]+port[4], port[3]+port[6]))
		}
		return " "
	})
	switch {
	case replaced == line:
		return line, false
	case countAddresses(replaced) >= 2:
		return replaced, true
	case len(describedFlows) > 0:
		return strings.Join(describedFlows, " "), true
	}
	return line, false // The error has no quote, so checkNotICMPError refuses it.
}

// addressWithSlashPort matches an end of the packet that a Cisco ASA quotes.
var addressWithSlashPort = regexp.MustCompile(`\b(src|dst) ([\da-f.:]+)/(\d+)`)

func joinQuotedPackets(quotes [][]string) string {
	var packets []string
	for _, quote := range quotes {
		packets = append(packets, quote[1]+addressWithSlashPort.ReplaceAllString(quote[2], "$1=[$2]:$3"))
	}
	return strings.Join(packets, " ")
}

// checkNotICMPError returns a refusal if selector, which was read from line, is that of a logged error. A filter or
// a rule may select errors on purpose.
func checkNotICMPError(line string, selector flow.Selector) error {
	types, isICMP := errorTypes[selector.Protocol]
	isFilter := filterSignature.MatchString(line) && !tracedPacket.MatchString(line)
	if !isICMP || isFilter {
		return nil
	}
	isError := icmpErrorName.MatchString(line) && !echoName.MatchString(line) && !strings.HasPrefix(line, "icmp")
	for _, match := range icmpType.FindAllStringSubmatch(line, -1) {
		isError = isError || slices.Contains(types, match[1]+match[2])
	}
	if !isError {
		return nil
	}
	return refuse("the text shows an ICMP error about a packet that %s sent, not the flow of that packet: give that flow, or paste the output of `tcpdump -v`, "+
		"which quotes it; to trace the error itself, write %q", selector.Destination.Addr(), selector)
}
