package agent

import (
	"net/netip"
	"unique"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxSourcePortEventCount is the number of events of a trace after which a new outer source port is logged as unknown. It
// keeps the events of a flow with many connections within eventSearchDepth.
const maxSourcePortEventCount = 96

// OuterHeader describes how a packet was sent to a tunnel. See pb.OuterHeader for the fields; a zero one is unknown.
type OuterHeader struct {
	Source, Destination netip.Addr
	SourcePort          uint16
	InterfaceName       string
	DestinationPort     uint16
}

// outerHeaderHandle is an interned OuterHeader, or the zero value without one.
type outerHeaderHandle struct{ handle unique.Handle[OuterHeader] }

func internOuterHeader(header *OuterHeader) outerHeaderHandle {
	if header == nil {
		return outerHeaderHandle{}
	}
	return outerHeaderHandle{unique.Make(*header)}
}

// internOuterHeader spares most packets of a flow the search among the headers of all. The agent's mutex must be held.
func (c *flowCount) internOuterHeader(header *OuterHeader) outerHeaderHandle {
	if c.counter == nil || header == nil {
		return internOuterHeader(header)
	}
	if recent := c.counter.outerHeader; !recent.isSet() || recent.handle.Value() != *header {
		c.counter.outerHeader = internOuterHeader(header)
	}
	return c.counter.outerHeader
}

func (h outerHeaderHandle) isSet() bool { return h != outerHeaderHandle{} }

// omitSourcePort requires isSet.
func (h outerHeaderHandle) omitSourcePort() outerHeaderHandle {
	header := h.handle.Value()
	header.SourcePort = 0
	return internOuterHeader(&header)
}

func (h outerHeaderHandle) encode() *pb.OuterHeader {
	if !h.isSet() {
		return nil
	}
	header := h.handle.Value()
	return &pb.OuterHeader{
		SourceAddress: formatAddress(header.Source), DestinationAddress: formatAddress(header.Destination),
		SourcePort: uint32(header.SourcePort), DestinationPort: uint32(header.DestinationPort), InterfaceName: sanitizeText(header.InterfaceName),
	}
}

func formatAddress(address netip.Addr) string {
	if !address.IsValid() {
		return ""
	}
	return address.WithZone("").String()
}

func decodeOuterHeader(message *pb.OuterHeader) outerHeaderHandle {
	if message == nil {
		return outerHeaderHandle{}
	}
	source, _ := netip.ParseAddr(message.GetSourceAddress()) // An unknown address is invalid.
	destination, _ := netip.ParseAddr(message.GetDestinationAddress())
	return internOuterHeader(&OuterHeader{source, destination, uint16(message.GetSourcePort()), message.GetInterfaceName(), uint16(message.GetDestinationPort())})
}

// findEvent returns the index of logged in l.events, or their number. It may remove the outer source port of logged.
func (l *recordLog) findEvent(logged *event) int {
	index := findRecent(l.events, logged, eventSearchDepth)
	if index < max(len(l.events), maxSourcePortEventCount) || !logged.outerHeader.isSet() {
		return index
	}
	logged.outerHeader = logged.outerHeader.omitSourcePort()
	return findRecent(l.events, logged, eventSearchDepth)
}
