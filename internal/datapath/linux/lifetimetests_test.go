package linux

import (
	"context"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/pathmtu"
	"github.com/curiocloud/hoptrace/mark"
)

func TestSendWaitsForTheTestOfItsPath(t *testing.T) {
	address, now := netip.MustParseAddr("192.0.2.2"), time.Hour
	var stored []uint8
	filters := newLifetimeFilters(func() time.Duration { return now }, func(_ netip.Addr, lifetimes []uint8) error {
		stored = lifetimes
		return nil
	})
	filtered := []uint8{mark.CompactTTL}
	for _, step := range []struct {
		description                   string
		result                        []uint8
		err                           error
		expectedBefore, expectedAfter pathmtu.SendState
		expectedStored                []uint8
	}{
		{"the first test", nil, nil, pathmtu.SendPending, pathmtu.SendConfirmed, nil},
		{"the link fails", nil, pathmtu.ErrNoReply, pathmtu.SendPending, pathmtu.SendConfirmed, nil},
		{"a silent path returns with a filter", filtered, nil, pathmtu.SendConfirmed, pathmtu.SendUncertain, filtered},
		{"silence keeps the filter", nil, pathmtu.ErrNoReply, pathmtu.SendUncertain, pathmtu.SendUncertain, filtered},
		{"the filter is removed", nil, nil, pathmtu.SendUncertain, pathmtu.SendConfirmed, nil},
		{"a filter is added", filtered, nil, pathmtu.SendPending, pathmtu.SendUncertain, filtered},
	} {
		now += activeTestInterval
		filters.testPath = func(context.Context, netip.Addr, uint8, []uint8) ([]uint8, error) { return step.result, step.err }
		send := &heldSend{peerAddress: address, outerLifetime: mark.CompactTTL, ordinaryLifetime: defaultLifetime, packet: agent.Packet{Time: now}}
		before := filters.confirmSend(send)
		if len(filters.queue) != 1 {
			t.Fatalf("%s: %d tests are queued, expected 1", step.description, len(filters.queue))
		}
		if err := filters.runTest(t.Context(), <-filters.queue); err != nil {
			t.Fatal(err)
		}
		if after := filters.confirmSend(send); before != step.expectedBefore || after != step.expectedAfter || !slices.Equal(stored, step.expectedStored) {
			t.Errorf("%s: the states are %d and %d, and the filter is %d; expected %d, %d and %d",
				step.description, before, after, stored, step.expectedBefore, step.expectedAfter, step.expectedStored)
		}
	}
}
