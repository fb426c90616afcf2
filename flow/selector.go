package flow

import (
	"fmt"
	"math"
	"net/netip"
	"strconv"
	"strings"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// AnyProtocolName is the protocol of a pb.Flow that matches every protocol.
const AnyProtocolName = "any"

// Selector matches five-tuples. A port of 0 matches any port.
type Selector struct {
	Source, Destination         netip.Prefix
	SourcePort, DestinationPort uint16
	Protocol                    Protocol
	// IsAnyProtocol makes the selector match every protocol. Protocol is then 0.
	IsAnyProtocol bool
}

// HasPorts reports whether s can have ports.
func (s Selector) HasPorts() bool { return s.IsAnyProtocol || s.Protocol.HasPorts() }

// OmitsLinkTraffic reports whether s leaves out multicast, broadcast and IPv6 link-local destinations. A switch may answer
// or discard such packets as part of its work, as in neighbor discovery. The broadcast of a subnet shows only in its
// Ethernet address, so a datapath omits it although Matches cannot.
func (s *Selector) OmitsLinkTraffic() bool { return s.IsAnyProtocol && s.Destination.Bits() == 0 }

// isLinkDestination depends only on the first byte of address, so that a datapath can do the same.
func isLinkDestination(address netip.Addr) bool {
	if address.Is4() {
		return address.IsMulticast() || address.As4()[0] == math.MaxUint8
	}
	return address.As16()[0] >= 0xFE
}

// OmitClientPort returns s without its higher port, which is usually ephemeral.
func (s Selector) OmitClientPort() Selector {
	if s.SourcePort >= s.DestinationPort {
		s.SourcePort = 0
	} else if s.SourcePort != 0 {
		s.DestinationPort = 0
	}
	return s
}

// Matches reports whether s matches tuple, whatever its network.
func (s *Selector) Matches(tuple *Tuple) bool {
	return (s.Protocol == tuple.Protocol || s.IsAnyProtocol) &&
		(s.SourcePort == 0 || s.SourcePort == tuple.SourcePort) &&
		(s.DestinationPort == 0 || s.DestinationPort == tuple.DestinationPort) &&
		(s.Source.Addr() == tuple.Source || s.Source.Contains(tuple.Source)) &&
		(s.Destination.Addr() == tuple.Destination || s.Destination.Contains(tuple.Destination)) &&
		(!s.OmitsLinkTraffic() || !isLinkDestination(tuple.Destination))
}

// IsExact reports whether s matches only one five-tuple.
func (s Selector) IsExact() bool {
	return !s.IsAnyProtocol && s.Source.IsSingleIP() && s.Destination.IsSingleIP() && (!s.Protocol.HasPorts() || (s.SourcePort != 0 && s.DestinationPort != 0))
}

// Reverse returns the selector of the replies to the packets of s.
func (s Selector) Reverse() Selector {
	s.Source, s.Destination, s.SourcePort, s.DestinationPort = s.Destination, s.Source, s.DestinationPort, s.SourcePort
	return s
}

// Translate returns a selector for the packets of s at a hop where one of them has the tuple translated. Behind a NAT, a
// wildcard has any source port of that address. Behind a load balancer, it has any destination address.
func (s Selector) Translate(translated Tuple) Selector {
	exact := translated.Selector()
	if s.IsExact() {
		return exact
	}
	if !s.Source.Contains(translated.Source) {
		s.Source, s.SourcePort = exact.Source, 0
	}
	if s.SourcePort != translated.SourcePort {
		s.SourcePort = 0
	}
	if !s.Destination.Contains(translated.Destination) {
		s.Destination = netip.PrefixFrom(translated.Destination, 0).Masked()
	}
	if s.DestinationPort != 0 {
		s.DestinationPort = translated.DestinationPort
	}
	if !s.IsAnyProtocol {
		s.Protocol = translated.Protocol
	}
	return s
}

// FirstTuple returns the tuple with the first address of each prefix, and 0 for a wildcard port.
func (s Selector) FirstTuple() Tuple {
	return Tuple{
		Protocol: s.Protocol,
		Source:   s.Source.Addr(), SourcePort: s.SourcePort,
		Destination: s.Destination.Addr(), DestinationPort: s.DestinationPort,
	}
}

// Proto returns s as a message.
func (s Selector) Proto() *pb.Flow {
	return &pb.Flow{
		Protocol:           s.FormatProtocol(),
		SourceAddress:      formatPrefix(s.Source),
		SourcePort:         encodePort(s.SourcePort),
		DestinationAddress: formatPrefix(s.Destination),
		DestinationPort:    encodePort(s.DestinationPort),
	}
}

// String returns s in the form "tcp 10.0.1.5:* -> [2001:db8::9]:443".
func (s Selector) String() string {
	return s.FormatProtocol() + " " + s.formatEndpoint(s.Source, s.SourcePort) +
		" -> " + s.formatEndpoint(s.Destination, s.DestinationPort)
}

// FormatProtocol returns the name or the number of the protocol of s, or AnyProtocolName.
func (s Selector) FormatProtocol() string {
	if s.IsAnyProtocol {
		return AnyProtocolName
	}
	return s.Protocol.String()
}

func (s Selector) formatEndpoint(prefix netip.Prefix, port uint16) string {
	address := formatPrefix(prefix)
	if !s.HasPorts() {
		return address
	}
	if prefix.Addr().Is6() {
		address = "[" + address + "]"
	}
	if port == 0 {
		return address + ":*"
	}
	return address + ":" + strconv.Itoa(int(port))
}

// SelectorFromProto validates message. An error names the field and its value.
func SelectorFromProto(message *pb.Flow) (Selector, error) {
	var selector Selector
	var err error
	if selector.IsAnyProtocol = strings.EqualFold(message.GetProtocol(), AnyProtocolName); !selector.IsAnyProtocol {
		if selector.Protocol, err = ParseProtocol(message.GetProtocol()); err != nil {
			return Selector{}, err
		}
	}
	if selector.Source, err = parsePrefix("source_address", message.GetSourceAddress()); err != nil {
		return Selector{}, err
	}
	if selector.Destination, err = parsePrefix("destination_address", message.GetDestinationAddress()); err != nil {
		return Selector{}, err
	}
	if selector.Source.Addr().Is4() != selector.Destination.Addr().Is4() {
		return Selector{}, fmt.Errorf("source_address %s and destination_address %s are of different IP versions",
			message.GetSourceAddress(), message.GetDestinationAddress())
	}
	if selector.SourcePort, err = decodePort("source_port", message.SourcePort, selector); err != nil {
		return Selector{}, err
	}
	if selector.DestinationPort, err = decodePort("destination_port", message.DestinationPort, selector); err != nil {
		return Selector{}, err
	}
	return selector, nil
}

func parsePrefix(field, text string) (netip.Prefix, error) {
	if strings.Contains(text, "/") {
		if prefix, err := netip.ParsePrefix(text); err == nil {
			return prefix.Masked(), nil
		}
	} else if address, err := netip.ParseAddr(text); err == nil && address.Zone() == "" {
		return netip.PrefixFrom(address, address.BitLen()), nil
	}
	return netip.Prefix{}, fmt.Errorf("%s is %q, expected an IP address or a prefix", field, text)
}

func formatPrefix(prefix netip.Prefix) string {
	if prefix.IsSingleIP() {
		return prefix.Addr().String()
	}
	return prefix.String()
}

func decodePort(field string, port *uint32, selector Selector) (uint16, error) {
	switch {
	case port == nil:
		return 0, nil
	case !selector.HasPorts():
		return 0, fmt.Errorf("%s is %d, but protocol %s has no ports", field, *port, selector.Protocol)
	case *port == 0 || *port > math.MaxUint16:
		return 0, fmt.Errorf("%s is %d, expected 1 to 65535, or no value for any port", field, *port)
	}
	return uint16(*port), nil
}

func encodePort(port uint16) *uint32 {
	if port == 0 {
		return nil
	}
	return new(uint32(port))
}
