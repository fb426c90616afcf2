package checker

import (
	"fmt"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// checkLostFlows checks that each listed flow matches traffic of the trace as it was sent, and that no lost packet counts twice.
// The ledger has no tuples, so it cannot tell which connection a packet is of.
func (c *traceCheck) checkLostFlows(direction *pb.DirectionResult) error {
	var lostCount uint32
	for _, lost := range direction.GetLostFlows() {
		selector, err := flow.SelectorFromProto(lost.GetFlow())
		if err != nil || selector.IsAnyProtocol || !c.hasConnection(selector) {
			return fmt.Errorf("lost_flows has {%v}, expected a flow of one protocol that the client sent", lost.GetFlow())
		}
		if lostCount += lost.GetLostCount(); lost.GetLostCount() == 0 || lost.GetLostCount() > lost.GetMarkedCount() || lostCount > direction.GetLostCount() {
			return fmt.Errorf("lost_flows has {%v} and %d lost packets up to it, expected at most its marked_count and lost_count %d", lost, lostCount, direction.GetLostCount())
		}
	}
	return nil
}

func (c *traceCheck) hasConnection(selector flow.Selector) bool {
	for _, sender := range c.trace.Flows {
		for offset := range max(1, sender.SourcePortCount) {
			if selector.Matches(new(sender.GetConnection(offset))) {
				return true
			}
		}
	}
	return false
}
