package agent

import (
	"net/netip"
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxReceptionPeerCount bounds the senders that the watermarks of one trace describe. No link from a further one is named.
const maxReceptionPeerCount = 512

// ReceptionReporter is part of a Datapath whose hooks see only some UDP ports, or name the sender of a tunnel packet by its outer
// source address. A link to the switch is then named only for packets that were sent as its methods state. The agent holds its
// mutex during a call, so they must not call the agent.
type ReceptionReporter interface {
	// ListWatchedPorts returns the tunnels that the hooks have seen since the agent started. It returns none if they recognize each
	// encapsulation on every UDP port.
	ListWatchedPorts() []WatchedPort
	// DescribeSender returns the outer source addresses that the hooks attribute to peer, and the time on Config.Clock since which
	// those have not changed.
	DescribeSender(peer string) (addresses []netip.Addr, since time.Duration)
}

// WatchedPort is an encapsulation on a UDP destination port.
type WatchedPort struct {
	UDPPort uint16
	Link    pb.Link
}

// describeReception returns nil unless the datapath is a ReceptionReporter.
func (a *Agent) describeReception(t *trace) *pb.Reception {
	reporter, isReporter := a.config.Datapath.(ReceptionReporter)
	if !isReporter {
		return nil
	}
	reception := &pb.Reception{}
	for _, port := range reporter.ListWatchedPorts() {
		reception.Ports = append(reception.Ports, &pb.WatchedPort{UdpPort: uint32(port.UDPPort), Link: port.Link})
	}
	for _, peer := range t.collectReceptionPeers() {
		addresses, since := reporter.DescribeSender(peer)
		sender := &pb.WatchedSender{Peer: peer, Since: int64(since)}
		for _, address := range addresses {
			sender.Addresses = append(sender.Addresses, formatAddress(address))
		}
		reception.Senders = append(reception.Senders, sender)
	}
	return reception
}

// collectReceptionPeers returns the senders that t has had a record from or a question about. An answer outlasts its query, so the list only grows.
func (t *trace) collectReceptionPeers() []string {
	peers := &t.fingerprints.receptionPeers
	addPeer := func(end tunnelEnd) {
		if !end.sent && len(*peers) < maxReceptionPeerCount && !slices.Contains(*peers, end.peer) {
			*peers = append(*peers, end.peer)
		}
	}
	for _, c := range t.counters {
		addPeer(c.tunnelEnd)
	}
	for _, query := range t.fingerprints.queries {
		addPeer(query.tunnelEnd)
	}
	for _, peer := range t.outline.previousSwitchIDs {
		addPeer(tunnelEnd{peer: peer})
	}
	return *peers
}
