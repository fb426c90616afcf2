package agent

import (
	"cmp"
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
	// ListOutages returns the periods in which the switch itself kept tunnel packets from its hooks, oldest first.
	ListOutages() []ReceptionOutage
}

// ReceptionOutage is a period in which the underlay interface with InterfaceName was turned off.
type ReceptionOutage struct {
	// Start and End are on Config.Clock. End is 0 while the outage lasts.
	Start, End    time.Duration
	InterfaceName string
	// Addresses are the outer destination addresses that the outage concerns. If there are none, it concerns all.
	Addresses []netip.Addr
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
		reception.Senders = append(reception.Senders, &pb.WatchedSender{Peer: peer, Since: int64(since), Addresses: formatAddresses(addresses)})
	}
	for _, outage := range reporter.ListOutages() {
		if end := cmp.Or(outage.End, a.now()); end >= t.startTime {
			reception.Outages = append(reception.Outages, &pb.ReceptionOutage{
				Interval: &pb.Interval{Start: int64(outage.Start), End: int64(end)}, InterfaceName: sanitizeText(outage.InterfaceName), Addresses: formatAddresses(outage.Addresses),
			})
		}
	}
	return reception
}

func formatAddresses(addresses []netip.Addr) (texts []string) {
	for _, address := range addresses {
		texts = append(texts, formatAddress(address))
	}
	return texts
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
