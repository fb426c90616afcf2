package flowtext

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/flow"
)

const (
	parenthesizedSyntax = `\((?:[^()]|\([^()]*\))*\)`
	tunnelNotice        = "The text shows a tunnel. Its inner flow was taken."
)

var (
	// outerHeader matches, in tcpdump's output, the outer header of a packet that it decodes as a tunnel. With IP in IP,
	// the start of the inner header is in group 1.
	outerHeader = regexp.MustCompile(`(?:` + parenthesizedSyntax + ` +)?\S+ > \S+: +(?:\[[^\]]*\] +)?(?:(?:vxlan(?:-gpe)?|geneve|otv|grev[01]),|(ip6? +[(\w]))`)
	// datapathTunnel matches the outer header in a datapath flow of Open vSwitch.
	datapathTunnel = regexp.MustCompile(`\btunnel\((?:[^()]|` + parenthesizedSyntax + `)*\)`)
	tunnelTexts    = []string{"vxlan", "geneve", "otv,", "grev", ": ip ", ": ip6 ", "tunnel("}
)

// removeOuterHeaders returns line without the headers of tunnels, whose addresses and protocol are not a tenant's.
func removeOuterHeaders(line string) (inner string, hasTunnel bool) {
	if !slices.ContainsFunc(tunnelTexts, func(text string) bool { return strings.Contains(line, text) }) {
		return line, false
	}
	inner = datapathTunnel.ReplaceAllString(outerHeader.ReplaceAllString(line, " $1"), " ")
	return inner, inner != line
}

var tunnelsByPort = map[uint16]string{4789: "VXLAN", 4790: "VXLAN-GPE", 6081: "Geneve", 8472: "VXLAN"}

// describeTunnelPort returns a notice if selector may be a tunnel that the capturing tool did not decode, or "".
func describeTunnelPort(selector flow.Selector) string {
	if name := tunnelsByPort[selector.DestinationPort]; name != "" && selector.Protocol == flow.UDP {
		return fmt.Sprintf("UDP port %d is that of %s. If this is from the underlay, it is the tunnel: trace its inner flow instead.", selector.DestinationPort, name)
	}
	return ""
}

func newTunnelError(innerError error) error {
	return refuse("the text shows a tunnel, not a tenant's flow: add the line with the inner packet, or type the tunnel's five-tuple if the VM itself "+
		"sends it (inside the tunnel, %v)", innerError)
}
