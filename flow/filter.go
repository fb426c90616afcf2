package flow

import (
	"fmt"
	"math"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Filter narrows a Selector to some packets of its flows. The zero value matches every packet. See pb.PacketFilter.
type Filter struct {
	TCPFlagMask, TCPFlags uint8
	MinSize, MaxSize      uint16
}

// Matches reports whether f matches a packet of protocol with tcpFlags, whose IP packet has size bytes.
func (f Filter) Matches(protocol Protocol, tcpFlags uint8, size uint16) bool {
	return (f.TCPFlagMask == 0 || protocol == TCP && tcpFlags&f.TCPFlagMask == f.TCPFlags) &&
		size >= f.MinSize && (f.MaxSize == 0 || size <= f.MaxSize)
}

// FilterFromProto validates message, which may be nil. An error names the field and its value.
func FilterFromProto(message *pb.PacketFilter) (Filter, error) {
	mask, flags, minSize, maxSize := message.GetTcpFlagMask(), message.GetTcpFlags(), message.GetMinSize(), message.GetMaxSize()
	switch {
	case mask > math.MaxUint8:
		return Filter{}, fmt.Errorf("tcp_flag_mask is %#x, expected at most 0xff", mask)
	case flags&^mask != 0:
		return Filter{}, fmt.Errorf("tcp_flags is %#x, expected only bits of tcp_flag_mask %#x", flags, mask)
	case minSize > math.MaxUint16:
		return Filter{}, fmt.Errorf("min_size is %d, expected at most 65535", minSize)
	case maxSize > math.MaxUint16 || maxSize != 0 && maxSize < minSize:
		return Filter{}, fmt.Errorf("max_size is %d, expected %d to 65535, or 0 for no bound", maxSize, minSize)
	}
	return Filter{TCPFlagMask: uint8(mask), TCPFlags: uint8(flags), MinSize: uint16(minSize), MaxSize: uint16(maxSize)}, nil
}
