package ovs

import (
	"net/netip"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/ovs/wiretap"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// markedOuterHeader is what the agent knows of the header of each marked packet that it sends. It refuses any other UDP port.
var markedOuterHeader = &agent.OuterHeader{DestinationPort: wiretap.GenevePort}

// ListWatchedPorts implements agent.ReceptionReporter.
func (a *adapter) ListWatchedPorts() []agent.WatchedPort {
	return []agent.WatchedPort{{UDPPort: wiretap.GenevePort, Link: pb.Link_geneve}}
}

// DescribeSender implements agent.ReceptionReporter.
func (a *adapter) DescribeSender(peer string) ([]netip.Addr, time.Duration) {
	return a.senders.DescribeSender(peer)
}

// ListOutages implements agent.ReceptionReporter.
func (a *adapter) ListOutages() []agent.ReceptionOutage { return a.outages.ListOutages() }
