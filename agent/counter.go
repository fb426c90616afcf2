package agent

import (
	"sync/atomic"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Limits on the counters of one trace at one switch. A counter beyond them is ignored.
const (
	maxCounterCount     = 32
	maxCounterFlowCount = 512
)

// counter counts the packets of some flows on one tunnel, as pb.Counter specifies.
type counter struct {
	packetCount  atomic.Uint64
	id           uint32
	peer         string
	sent         bool
	entries      []flowEntry
	installation installation
}

// applyCounter creates the counter that request describes. The flows of an existing counter do not change.
func (a *Agent) applyCounter(t *trace, request *pb.Counter) {
	c := t.findOrCreateCounter(request)
	if c == nil {
		return
	}
	a.installRule(&c.installation, func() {
		if c.installation.state == ruleLive {
			for index := range c.entries {
				a.counterTable.add(&c.entries[index])
			}
			c.installation.liveSince = a.now()
			a.requestWatermark(t)
		}
		a.publishStatus(t)
	})
}

func (t *trace) findOrCreateCounter(request *pb.Counter) *counter {
	for _, c := range t.counters {
		if c.id == request.GetCounterId() && c.peer == request.GetPeer() && c.sent == request.GetSent() {
			return c
		}
	}
	if len(t.counters) == maxCounterCount || len(request.GetFlows()) > maxCounterFlowCount {
		return nil
	}
	c := &counter{id: request.GetCounterId(), peer: request.GetPeer(), sent: request.GetSent()}
	c.installation.rule = Rule{Kind: CountRule, FirstTag: t.tag, LastTag: t.tag, Peer: c.peer, Sent: c.sent}
	for _, message := range request.GetFlows() {
		tuple, err := flow.TupleFromProto(message)
		if err != nil {
			// A counter that omits a flow would report false silence.
			return nil
		}
		c.entries = append(c.entries, flowEntry{selector: tuple.Selector(), network: tuple.Network, counter: c})
		c.installation.rule.Flows = append(c.installation.rule.Flows, tuple)
	}
	t.counters = append(t.counters, c)
	return c
}

func (a *Agent) removeCounter(c *counter) {
	if c.installation.state == ruleLive {
		for index := range c.entries {
			a.counterTable.remove(&c.entries[index])
		}
	}
	a.uninstallRule(&c.installation)
}

func (a *Agent) countPacket(peer string, sent bool, tuple *flow.Tuple) {
	if view := a.counterTable.view.Load(); view != nil {
		countMatches(view, peer, sent, tuple)
	}
}

// countMatches counts every match, however long it has waited: a count of 0 proves a loss, and Packet.ReceiveDelay may
// come from a wall clock.
func countMatches(view *flowView, peer string, sent bool, tuple *flow.Tuple) {
	for entry := range view.findEntries(0, tuple) {
		if entry.network == tuple.Network && entry.counter.sent == sent && entry.counter.peer == peer {
			entry.counter.packetCount.Add(1)
		}
	}
}
