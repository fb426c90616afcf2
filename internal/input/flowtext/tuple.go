package flowtext

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"github.com/curiocloud/hoptrace/flow"
)

// tuple holds the parts of a five-tuple as they were written. An address may include its port.
type tuple struct {
	source, destination, sourcePort, destinationPort, protocol string
	// precedingWord stands before the first address.
	precedingWord                     string
	isKeyed, hasArrow, alwaysHasPorts bool
}

func isIncomplete(t tuple) bool { return t.source == "" || t.destination == "" }

func (t *tuple) getField(target field) *string {
	return map[field]*string{
		sourceField: &t.source, destinationField: &t.destination,
		sourcePortField: &t.sourcePort, destinationPortField: &t.destinationPort, protocolField: &t.protocol,
	}[target]
}

// fillFrom takes the ports and the protocol that t lacks from other.
func (t *tuple) fillFrom(other tuple) {
	t.sourcePort = cmp.Or(t.sourcePort, other.sourcePort)
	t.destinationPort = cmp.Or(t.destinationPort, other.destinationPort)
	t.protocol = cmp.Or(t.protocol, other.protocol)
}

// checkKeyedAddresses returns an error if t, which is read from the order of its addresses, contradicts one that has a key.
func (t *tuple) checkKeyedAddresses(keyed []tuple) error {
	for _, stated := range keyed {
		for _, pair := range [][2]string{{stated.source, t.source}, {stated.destination, t.destination}} {
			statedAddress, _ := splitEndpoint(pair[0])
			if address, _ := splitEndpoint(pair[1]); statedAddress != "" && !containsAddress(statedAddress, address) {
				return fmt.Errorf("the text gives both %q and %q for one end of the flow: write it as %s", statedAddress, address, example)
			}
		}
	}
	return nil
}

// containsAddress reports whether stated, which is an address or a prefix, is address or covers it.
func containsAddress(stated, address string) bool {
	parsed, err := netip.ParseAddr(address)
	if err != nil {
		return stated == address
	}
	if prefix, err := netip.ParsePrefix(stated); err == nil {
		return prefix.Contains(parsed.Unmap())
	}
	other, err := netip.ParseAddr(stated)
	return err == nil && other.Unmap() == parsed.Unmap()
}

// resolve validates t. protocols is used if t has no protocol of its own.
func (t *tuple) resolve(protocols lineProtocols) (Result, error) {
	protocol, err := t.resolveProtocol(protocols)
	if err == nil {
		err = t.splitSlashPorts()
	}
	if err != nil {
		return Result{}, err
	}
	var result Result
	for _, text := range []string{t.source, t.destination} {
		address, _ := splitEndpoint(text)
		if prefix, err := netip.ParsePrefix(address); err == nil && prefix != prefix.Masked() {
			result.Notices = append(result.Notices, fmt.Sprintf("%s is read as the prefix %s. A port follows a colon.", prefix, prefix.Masked()))
		}
	}
	result.Selector, err = t.resolveEnds(protocol)
	return result, err
}

// maxPrefixLength is the longest prefix of any IP version.
const maxPrefixLength = 128

// slashedEndpoint is an address that a slash and a number follow: a prefix length or, in firewall logs, a port.
type slashedEndpoint struct {
	address netip.Addr
	number  int
}

func parseSlashedEndpoint(text string) (endpoint slashedEndpoint, isValid bool) {
	host, suffix, _ := strings.Cut(text, "/")
	address, err := netip.ParseAddr(strings.Trim(host, "[]"))
	number, numberError := strconv.Atoi(suffix)
	return slashedEndpoint{address, number}, err == nil && numberError == nil && isNumber(suffix)
}

func (e slashedEndpoint) mustBePort() bool { return e.number > e.address.BitLen() }

// isNetwork reports whether e is a prefix without host bits.
func (e slashedEndpoint) isNetwork() bool {
	prefix := netip.PrefixFrom(e.address, e.number)
	return prefix.IsValid() && prefix == prefix.Masked()
}

func (e slashedEndpoint) formatAsPort() string { return fmt.Sprintf("[%s]:%d", e.address, e.number) }

// splitSlashPorts rewrites the ends of t whose number after the slash is a port. A log writes both ends alike, so one
// number that is too large for a prefix length decides for both.
func (t *tuple) splitSlashPorts() error {
	source, isSourceSlashed := parseSlashedEndpoint(t.source)
	destination, isDestinationSlashed := parseSlashedEndpoint(t.destination)
	switch hasNetwork := source.isNetwork() || destination.isNetwork(); {
	case !isSourceSlashed || !isDestinationSlashed:
		if isSourceSlashed && source.number > maxPrefixLength {
			t.source = source.formatAsPort()
		}
		if isDestinationSlashed && destination.number > maxPrefixLength {
			t.destination = destination.formatAsPort()
		}
	case (source.mustBePort() || destination.mustBePort()) && !hasNetwork:
		t.source, t.destination = source.formatAsPort(), destination.formatAsPort()
	case source.mustBePort() || destination.mustBePort() || !t.isKeyed && t.destinationPort == "" && (!source.isNetwork() || !destination.isNetwork()):
		return refuse("%q and %q are ambiguous, because a slash may precede a port or a prefix length: write %s -> %s, or give each prefix as its first address and a port or *",
			t.source, t.destination, netip.AddrPortFrom(source.address, uint16(source.number)), netip.AddrPortFrom(destination.address, uint16(destination.number)))
	}
	return nil
}

func (t *tuple) resolveEnds(protocol flow.Protocol) (flow.Selector, error) {
	selector := flow.Selector{Protocol: protocol}
	var err error
	if selector.Source, selector.SourcePort, err = t.resolveEnd("source", t.source, t.sourcePort, selector.Protocol); err != nil {
		return flow.Selector{}, err
	}
	selector.Destination, selector.DestinationPort, err = t.resolveEnd("destination", t.destination, t.destinationPort, selector.Protocol)
	if err != nil {
		return flow.Selector{}, err
	}
	if !selector.Source.IsValid() {
		selector.Source = netip.PrefixFrom(selector.Destination.Addr(), 0).Masked()
	}
	if !selector.Destination.IsValid() {
		selector.Destination = netip.PrefixFrom(selector.Source.Addr(), 0).Masked()
	}
	if !selector.Source.IsValid() {
		return flow.Selector{}, fmt.Errorf("both addresses are wildcards, expected at least one address, as in %s", example)
	}
	if selector.Protocol == flow.ICMP && selector.Source.Addr().Is6() {
		selector.Protocol = flow.ICMPv6
	}
	return flow.SelectorFromProto(selector.Proto())
}

// resolveEnd returns an invalid prefix for a wildcard address, and 0 for a wildcard port.
func (t *tuple) resolveEnd(end, text, separatePort string, protocol flow.Protocol) (netip.Prefix, uint16, error) {
	addressText, portText := splitEndpoint(text)
	if shorter, lastGroup, isAmbiguous := splitLastGroup(text); isAmbiguous && portText == "" && separatePort == "" && protocol.HasPorts() && !t.isKeyed {
		if !t.alwaysHasPorts {
			return netip.Prefix{}, 0, fmt.Errorf("%s %q may or may not end in a port: write [%s]:%s or [%s]", end, text, shorter, lastGroup, text)
		}
		addressText, portText = shorter, lastGroup
	}
	if portText != "" && separatePort != "" && portText != separatePort {
		return netip.Prefix{}, 0, fmt.Errorf("%s port is given as both %q and %q", end, portText, separatePort)
	}
	prefix, err := parseAddress(end, addressText)
	if err != nil {
		return netip.Prefix{}, 0, err
	}
	port, err := parsePort(end, cmp.Or(portText, separatePort), protocol)
	return prefix, port, err
}

var (
	ipv4Start       = regexp.MustCompile(`^\[?\d+\.[\d*]+\.[\d*]+\.[\d*]`)
	octetWildcards  = regexp.MustCompile(`^\d+(?:\.\d+\.\d+\.\*|\.\d+\.\*\.\*|\.\*\.\*\.\*)`)
	ipv6Start       = regexp.MustCompile(`^\[?(?:(?:[0-9a-f]{1,4}:)+:|::|(?:[0-9a-f]{1,4}:){7})`)
	wildcardPattern = regexp.MustCompile(`^(?:\*|any)(?:[:.#][\w*]+)?$`)
	zonePattern     = regexp.MustCompile(`%[\w-]+`)
)

// isEndpoint reports whether token is meant as an IP address, valid or not.
func isEndpoint(token string) bool {
	return ipv4Start.MatchString(token) || ipv6Start.MatchString(token)
}

func isWildcard(token string) bool { return wildcardPattern.MatchString(token) }

func hasPort(token string) bool {
	_, port := splitEndpoint(token)
	return port != ""
}

func isAddress(text string) bool {
	host, _, _ := strings.Cut(text, "/")
	_, err := netip.ParseAddr(host)
	return err == nil && !strings.ContainsAny(text[len(host):], ":#") || text == "*" || text == "any"
}

// splitEndpoint splits "address:port", "[address]:port", "address#port" and tcpdump's "address.port".
func splitEndpoint(text string) (address, port string) {
	text = octetWildcards.ReplaceAllStringFunc(zonePattern.ReplaceAllString(text, ""), func(address string) string {
		return fmt.Sprintf("%s/%d", strings.ReplaceAll(address, "*", "0"), 32-8*strings.Count(address, "*"))
	})
	if inner, rest, isBracketed := strings.Cut(text, "]"); isBracketed && strings.HasPrefix(text, "[") {
		if strings.HasPrefix(rest, "/") || rest == "" {
			return splitEndpoint(inner[1:] + rest)
		}
		return inner[1:], strings.TrimLeft(rest, ":.#")
	}
	if isAddress(text) {
		return text, ""
	}
	separators := []string{"#", ":", "."}
	if strings.LastIndex(text, ".") > strings.LastIndex(text, ":") { // An IPv6 address stays valid without its last group.
		separators = []string{"#", ".", ":"}
	}
	for _, separator := range separators {
		if index := strings.LastIndex(text, separator); index >= 0 && isAddress(text[:index]) {
			return text[:index], text[index+1:]
		}
	}
	return text, ""
}

// splitLastGroup reports whether text is an IPv6 address whose last group could be a port instead.
func splitLastGroup(text string) (address, port string, isAmbiguous bool) {
	index := strings.LastIndex(text, ":")
	if index < 0 || !isNumber(text[index+1:]) {
		return "", "", false
	}
	parsed, err := netip.ParseAddr(text[:index])
	return text[:index], text[index+1:], err == nil && parsed.Is6()
}

func parseAddress(end, text string) (netip.Prefix, error) {
	if text == "*" || text == "any" {
		return netip.Prefix{}, nil
	}
	host, maskText, hasMask := strings.Cut(text, "/")
	address, err := netip.ParseAddr(host)
	if err != nil || address.Zone() != "" {
		return netip.Prefix{}, fmt.Errorf("%s address is %q, expected an IP address, a prefix or *", end, text)
	}
	if !hasMask {
		if address = address.Unmap(); address.IsUnspecified() {
			return netip.Prefix{}, fmt.Errorf("%s address is %q, which no tenant packet has: write * for any address", end, text)
		}
		return netip.PrefixFrom(address, address.BitLen()), nil
	}
	if mask, err := netip.ParseAddr(maskText); err == nil {
		if length, size := net.IPMask(mask.AsSlice()).Size(); size == address.BitLen() {
			return netip.PrefixFrom(address, length), nil
		}
	}
	prefix, err := netip.ParsePrefix(text)
	if err != nil {
		return netip.Prefix{}, fmt.Errorf("%s prefix is %q, expected a length from 0 to %d", end, text, address.BitLen())
	}
	return prefix, nil
}

func parsePort(end, text string, protocol flow.Protocol) (uint16, error) {
	if text == "" || text == "*" || text == "any" || text == "null" || text == "0" && !protocol.HasPorts() {
		return 0, nil
	}
	if !protocol.HasPorts() {
		return 0, fmt.Errorf("%s port is %q, but protocol %s has no ports", end, text, protocol)
	}
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil && text[0] >= 'a' {
		// tcpdump, ss and netstat print service names unless they are given -n.
		var servicePort int
		servicePort, err = net.LookupPort("", text)
		port = uint64(servicePort)
	}
	if err != nil || port == 0 {
		return 0, fmt.Errorf("%s port is %q, expected 1 to 65535, a service name or *", end, text)
	}
	return uint16(port), nil
}
