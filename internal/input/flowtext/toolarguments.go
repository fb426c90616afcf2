package flowtext

import (
	"regexp"
	"strings"
)

const connectionSyntax = `(?:p?(?:tcp|udp|ssl)[46]?|unix):(?://)?[^\s,"']+`

var (
	// toolConnection matches the address of a tool's server, as in "--db=tcp:192.0.2.1:6642" or "-H tcp://host:2375".
	// Group 1 is an arrow before it, group 2 the option or variable that it is the value of, and group 3 an arrow after it.
	toolConnection = regexp.MustCompile(`(?:([<>] *|<- *|\b(?:to|from) +)|(?:^| )(-[\w-]+[= ]|\w+=)["']?|^|[ "'|])` +
		connectionSyntax + `(?:,` + connectionSyntax + `)*["']?( *(?:[-=]*>|<|(?:to|from)\b))?`)
	// toolOperand matches a path, or an interface that an option names, either of which can have the name of a protocol.
	toolOperand = regexp.MustCompile(`(?:^|[ ="'])[.~]*/[a-z_.][^\s"',;|]*|(?:^| )(?:-i|--interface|dev)[= ](?:gre|esp|tcp|udp)\b`)
	// serverAddress matches a connection that has a host, unlike "tcp:443".
	serverAddress = regexp.MustCompile(`^(?:p?(?:tcp|udp|ssl)[46]?|unix):(?://|/|[a-z$][\w${}.-]*:\d|[\d.]+:|\[)`)
)

// removeToolArguments returns line without the connections of the tool that printed or takes the flow. Their protocol
// and address are not the flow's.
func removeToolArguments(line string) string {
	if !strings.Contains(line, "p:") && !strings.Contains(line, "ssl:") {
		return line
	}
	removeConnections := func(removesOperands bool) string {
		return toolConnection.ReplaceAllStringFunc(line, func(text string) string {
			match := toolConnection.FindStringSubmatch(text)
			key := strings.Trim(match[2], "-= ")
			isEndOfFlow := match[1] != "" || match[3] != "" || isDirection(key) || optionFields["-"+key] != noField
			isServer := serverAddress.MatchString(strings.TrimLeft(strings.TrimPrefix(strings.TrimSpace(text), match[2]), `"'|`))
			isOption := strings.HasPrefix(match[2], "-") && key != "flow"
			if isEndOfFlow || !isServer || !isOption && !removesOperands {
				return text
			}
			return " "
		})
	}
	// Without an option, a connection may be an end of the flow, unless both ends are elsewhere.
	if rest := removeConnections(true); countAddresses(rest) >= 2 {
		return rest
	}
	return removeConnections(false)
}
