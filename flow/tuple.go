// Package flow holds five-tuples and the selectors that match them.
package flow

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net/netip"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Tuple is the exact five-tuple of a packet in a tenant network. The ports are 0 if the protocol has none, and in
// a fragment other than the first.
type Tuple struct {
	Source, Destination         netip.Addr
	Network                     uint32
	SourcePort, DestinationPort uint16
	Protocol                    Protocol
}

// Reverse returns the tuple of a reply to t.
func (t Tuple) Reverse() Tuple {
	t.Source, t.Destination = t.Destination, t.Source
	t.SourcePort, t.DestinationPort = t.DestinationPort, t.SourcePort
	return t
}

// Hash returns the IEEE CRC-32 of both addresses (16 bytes each), the network, both ports and the protocol, in network
// byte order, with the lowest bit set. It is part of the agent protocol.
func (t Tuple) Hash() uint32 {
	source, destination := t.Source.As16(), t.Destination.As16()
	encoded := append(append(make([]byte, 0, 41), source[:]...), destination[:]...)
	encoded = binary.BigEndian.AppendUint32(encoded, t.Network)
	encoded = binary.BigEndian.AppendUint16(encoded, t.SourcePort)
	encoded = binary.BigEndian.AppendUint16(encoded, t.DestinationPort)
	return crc32.ChecksumIEEE(append(encoded, byte(t.Protocol))) | 1
}

// Selector returns the selector that matches only t, in any network.
func (t Tuple) Selector() Selector {
	return Selector{
		Protocol:        t.Protocol,
		Source:          netip.PrefixFrom(t.Source, t.Source.BitLen()),
		Destination:     netip.PrefixFrom(t.Destination, t.Destination.BitLen()),
		SourcePort:      t.SourcePort,
		DestinationPort: t.DestinationPort,
	}
}

// Proto returns t as a message.
func (t Tuple) Proto() *pb.NetworkFlow {
	return &pb.NetworkFlow{Network: t.Network, Flow: t.Selector().Proto()}
}

func (t Tuple) String() string { return t.Selector().String() }

// TupleFromProto is the inverse of Tuple.Proto.
func TupleFromProto(message *pb.NetworkFlow) (Tuple, error) {
	selector, err := SelectorFromProto(message.GetFlow())
	if err != nil {
		return Tuple{}, err
	}
	if !selector.Source.IsSingleIP() || !selector.Destination.IsSingleIP() {
		return Tuple{}, fmt.Errorf("flow %s has an address prefix, expected single addresses", selector)
	}
	if selector.IsAnyProtocol {
		return Tuple{}, fmt.Errorf("flow %s has any protocol, expected one", selector)
	}
	tuple := selector.FirstTuple()
	tuple.Network = message.GetNetwork()
	return tuple, nil
}
