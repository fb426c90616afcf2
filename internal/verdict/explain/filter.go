package explain

import (
	"fmt"
	"strings"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// FormatTCPFlags returns the flag condition of filter as "+syn,-ack", or "" if it has none.
func FormatTCPFlags(filter *pb.PacketFilter) string {
	var set, unset []string
	for bit, name := range flow.TCPFlagNames {
		switch {
		case filter.GetTcpFlagMask()&(1<<bit) == 0:
		case filter.GetTcpFlags()&(1<<bit) != 0:
			set = append(set, "+"+name)
		default:
			unset = append(unset, "-"+name)
		}
	}
	return strings.Join(append(set, unset...), ",")
}

// FormatSizeBounds returns the size condition of filter as "1500", "100-200", "1400-" or "0-100", or "" if it has none.
func FormatSizeBounds(filter *pb.PacketFilter) string {
	switch minSize, maxSize := filter.GetMinSize(), filter.GetMaxSize(); {
	case minSize == 0 && maxSize == 0:
		return ""
	case minSize == maxSize:
		return fmt.Sprint(minSize)
	case maxSize == 0:
		return fmt.Sprintf("%d-", minSize)
	default:
		return fmt.Sprintf("%d-%d", minSize, maxSize)
	}
}

// FormatFilter returns filter as "tcp_flags=+syn,-ack packet_size=1400-", or "" if it matches every packet.
func FormatFilter(filter *pb.PacketFilter) string {
	return strings.TrimSpace(prefixIfSet("tcp_flags=", FormatTCPFlags(filter)) + prefixIfSet(" packet_size=", FormatSizeBounds(filter)))
}

// FormatSelection returns the flow of request, followed by its filter if it has one.
func FormatSelection(request *pb.TraceRequest) string {
	text := FormatFlow(request.GetFlow())
	if isWholeNIC(request) {
		text = "all sent traffic"
	}
	return text + prefixIfSet(" ", FormatFilter(request.GetFilter()))
}
