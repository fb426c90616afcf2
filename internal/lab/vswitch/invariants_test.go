package vswitch_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func (n *network) sumCounters() vswitch.Counters {
	var sum vswitch.Counters
	for _, s := range n.switches {
		sum.Add(s.Counters())
	}
	return sum
}

func checkCounters(t testing.TB, id string, c vswitch.Counters) {
	t.Helper()
	if c.FromPorts+c.FromTunnels+c.Created != c.ToPorts+c.ToTunnels+c.LostToFaults+c.LostToTables+c.LostToQueues+c.LostToErrors || c.Queued != 0 {
		t.Errorf("counters of %s are %+v, expected inputs equal to outputs and no queued packet", id, c)
	}
}

// checkLedgerTree checks that each transmission has exactly one continuation, and that each arrival has an end.
func (n *network) checkLedgerTree() {
	n.t.Helper()
	type visitKey struct {
		packetID mark.PacketID
		visitID  uint32
	}
	sentCounts, startCounts, endCounts := map[visitKey]int{}, map[visitKey]int{}, map[visitKey]int{}
	for _, event := range n.events {
		key := visitKey{event.PacketID, event.VisitID}
		isArrival := event.Kind == vswitch.EventMarked || event.Kind == vswitch.EventArrived
		if isArrival && event.HopIndex == 0 {
			sentCounts[key]++
		}
		if event.Kind == vswitch.EventSent {
			sentCounts[visitKey{event.PacketID, event.NextVisitID}]++
		}
		if isArrival || event.Site == vswitch.SiteLink || event.Site == vswitch.SiteReceive {
			startCounts[key]++
		}
		if !isArrival {
			endCounts[key] = 1
		}
	}
	if !maps.Equal(sentCounts, startCounts) || !maps.Equal(sentCounts, endCounts) {
		n.t.Errorf("visits: sent %v, started %v, ended %v, expected each visit once in all three", sentCounts, startCounts, endCounts)
	}
}

func formatRecord(packetID uint32, event *pb.Event) string {
	return fmt.Sprintf("packet %d: %v hop=%d %v %s missing=%t %v %s/%s %v mtu=%d range=%d+%d", packetID, event.GetKind(), event.GetHopIndex(),
		event.GetLink(), event.GetPeer(), event.GetMarkMissing(), event.GetDrop().GetReason(), event.GetDrop().GetRuleGroup(),
		event.GetDrop().GetRuleId(), event.GetDrop().GetQueue(), event.GetDrop().GetMtu(), event.GetFragmentOffset(), event.GetFragmentLength())
}

// readRecords fetches the new records of the switch id, and returns their batches.
func (n *network) readRecords(id string) []*pb.RecordBatch {
	current := n.agents[id]
	// The second Fetch returns the records even if a queued packet holds up the watermark of the first.
	for range 2 {
		current.session.Handle(&pb.CollectorMessage{Fetches: []*pb.Fetch{{Tag: uint64(testTag)}}})
		time.Sleep(packetInterval)
		synctest.Wait()
	}
	var batches []*pb.RecordBatch
	for message := current.session.Next(); message != nil; message = current.session.Next() {
		batches = append(batches, message.GetBatches()...)
	}
	for _, batch := range batches {
		for index, packetID := range batch.GetPacketIds() {
			current.records = append(current.records, formatRecord(packetID, batch.GetEvents()[batch.GetEventIndexes()[index]]))
		}
	}
	return batches
}

// checkAgentRecords checks that the agents hold exactly the events that the ledger calls logged.
func (n *network) checkAgentRecords() {
	n.t.Helper()
	expected := map[string][]string{}
	for _, event := range n.events {
		record := &pb.Event{
			Kind: pb.EventKind_leave, HopIndex: uint32(event.HopIndex), Link: event.Link, Peer: event.Peer,
			FragmentOffset: uint32(event.FragmentOffset), FragmentLength: uint32(event.FragmentLength),
		}
		switch event.Kind {
		case vswitch.EventMarked, vswitch.EventArrived:
			record.Kind = pb.EventKind_arrive
		case vswitch.EventLost:
			record.Kind, record.Link, record.Peer = pb.EventKind_error, pb.Link_link_unspecified, ""
			if event.Queue == pb.Queue_vm_nic || event.Switch == "c" && event.RuleGroup != "" && event.FaultID == "" { // The groups of c are those of that port.
				record.Peer = serverPort
			}
			record.Drop = &pb.Drop{Reason: event.Reason, RuleId: event.RuleID, RuleGroup: event.RuleGroup, Queue: event.Queue, Mtu: event.MTU}
		case vswitch.EventSent, vswitch.EventWithheld:
			record.MarkMissing = event.Mark != vswitch.MarkIntact
		}
		if event.Logged {
			expected[event.Switch] = append(expected[event.Switch], formatRecord(uint32(event.PacketID), record))
		}
	}
	for id := range n.switches {
		n.readRecords(id)
		actual := n.agents[id].records
		slices.Sort(actual)
		if slices.Sort(expected[id]); !slices.Equal(actual, expected[id]) {
			n.t.Errorf("records of %s:\n%s\nexpected from the ledger:\n%s", id, strings.Join(actual, "\n"), strings.Join(expected[id], "\n"))
		}
	}
}

// formatEvent returns the switch, the kind and the details that are not the usual ones.
func formatEvent(event *vswitch.Event) string {
	words := []string{event.Switch, string(event.Kind)}
	appendIf := func(condition bool, word string) {
		if condition {
			words = append(words, word)
		}
	}
	appendIf(event.Kind == vswitch.EventSent || event.Kind == vswitch.EventDelivered, event.Peer)
	appendIf(event.Kind == vswitch.EventLost, fmt.Sprint(event.Site, " ", event.Reason))
	appendIf(event.RuleGroup != "", event.RuleGroup+"/"+event.RuleID)
	appendIf(event.Queue != pb.Queue_queue_unspecified, event.Queue.String())
	appendIf(event.MTU != 0, fmt.Sprint("mtu=", event.MTU))
	appendIf(event.FaultID != "", "by "+event.FaultID)
	appendIf(event.FragmentOffset != 0 || event.FragmentLength != 0, fmt.Sprintf("%d+%d", event.FragmentOffset, event.FragmentLength))
	appendIf(event.Mark != vswitch.MarkIntact, "mark="+string(event.Mark))
	appendIf(event.Kind == vswitch.EventSent && event.LinkMark != event.Mark, "link="+string(event.LinkMark))
	appendIf(event.IsDeferred, "deferred")
	appendIf(!event.Logged && !event.IsDeferred, "unlogged")
	return strings.Join(words, " ")
}

// checkEvents compares the ledger's events, other than arrivals, ordered by packet and hop index.
func (n *network) checkEvents(expected ...string) {
	n.t.Helper()
	n.waitUntilIdle()
	events := slices.Clone(n.events)
	slices.SortStableFunc(events, func(a, b vswitch.Event) int {
		return cmp.Or(cmp.Compare(a.PacketID, b.PacketID), cmp.Compare(a.HopIndex, b.HopIndex))
	})
	var actual []string
	for index := range events {
		if event := &events[index]; event.Kind != vswitch.EventMarked && event.Kind != vswitch.EventArrived {
			actual = append(actual, formatEvent(event))
		}
	}
	if !slices.Equal(actual, expected) {
		n.t.Errorf("events:\n%s\nexpected:\n%s", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
}

func (n *network) checkDeliveryCount(expectedCount int) {
	n.t.Helper()
	if len(n.deliveries) != expectedCount {
		n.t.Fatalf("delivery count is %d, expected %d; counters are %+v", len(n.deliveries), expectedCount, n.sumCounters())
	}
}
