package fingerprint

import "github.com/curiocloud/hoptrace/flow"

// The factors of ComputeConnectionKey. They are odd, so connections that differ in one field alone have different keys.
const (
	DestinationPortFactor = 0x9E37
	ProtocolFactor        = 0x79B1
)

// ComputeConnectionKey tells apart the connections between two addresses.
func ComputeConnectionKey(tuple *flow.Tuple) uint16 {
	return tuple.SourcePort + tuple.DestinationPort*DestinationPortFactor + uint16(tuple.Protocol)*ProtocolFactor
}
