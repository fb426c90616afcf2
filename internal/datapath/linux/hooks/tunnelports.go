package hooks

import (
	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// TunnelPort describes the tunnels with one UDP destination port.
type TunnelPort struct {
	// Link is pb.Link_geneve or pb.Link_vxlan, or 0 for the port of no tunnel.
	Link uint8
	// OrdinaryLifetime is the outer TTL of unmarked packets. It is 0 if the tunnels carry no compact marks.
	OrdinaryLifetime uint8
	// HasInterface is 0 for a standard port without an interface. SetTunnelPorts sets it.
	HasInterface uint16
}

// SetTunnelPorts replaces the UDP ports of the host's tunnels. GenevePort and VXLANPort are always those of tunnels. It is not
// safe for concurrent use with itself.
func (h *Hooks) SetTunnelPorts(ports map[uint16]TunnelPort) {
	defaults := map[uint16]TunnelPort{GenevePort: {Link: uint8(pb.Link_geneve)}, VXLANPort: {Link: uint8(pb.Link_vxlan)}}
	previous := h.tunnelPorts.Swap(&ports)
	if previous == nil {
		previous = &defaults
	}
	for _, changed := range []map[uint16]TunnelPort{*previous, ports} {
		for number := range changed {
			port, found := ports[number]
			if port.HasInterface = 1; !found {
				port = defaults[number]
			}
			h.tables.shared.TunnelPorts[number] = port
		}
	}
}

// IsTunnelPort reports whether the programs take a UDP packet for number for a tunnel packet.
func (h *Hooks) IsTunnelPort(number uint16) bool {
	_, found := (*h.tunnelPorts.Load())[number]
	return found || number == GenevePort || number == VXLANPort
}

func getTunnelPort(shared bpf.Memory, number bpf.Operand) bpf.Memory {
	return shared.Field("TunnelPorts").Element(number)
}
