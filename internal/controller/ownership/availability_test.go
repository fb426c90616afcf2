package ownership

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestAvailabilityHasOnlyTimesWithALiveCollector(t *testing.T) {
	const gapStart, gapEnd, endTime = 10 * time.Second, 20 * time.Second, 30 * time.Second
	for _, test := range []struct {
		name string
		// In the gap the controller has no heartbeat, or no collector. A peer reports a period since peerStart after it.
		hasHeartbeats bool
		peerStart     time.Duration
		expected      string
	}{
		{"no collector", true, gapEnd, "0s-10s 20s-30s "},
		{"no quorum", false, gapEnd, "0s-10s 20s-30s "},
		{"only this controller was cut off", false, 0, "0s-30s "},
	} {
		var availability Availability
		for now := time.Duration(0); now <= endTime; now += HeartbeatInterval {
			isInGap := now > gapStart && now < gapEnd
			if now > gapEnd {
				availability.AddPeerHeartbeat(&pb.ControllerHeartbeat{ServedDuration: new(int64(now - test.peerStart))})
			} else if now == gapEnd && !test.hasHeartbeats {
				// This one was written before the gap.
				availability.AddPeerHeartbeat(&pb.ControllerHeartbeat{ServedDuration: new(int64(gapStart))})
			}
			if !isInGap || test.hasHeartbeats {
				availability.AddOwnHeartbeat(now, !isInGap)
			}
		}
		actual := ""
		for _, period := range availability.ListServedPeriods() {
			actual += fmt.Sprintf("%s-%s ", time.Duration(period.GetStart()), time.Duration(period.GetEnd()))
		}
		if actual != test.expected {
			t.Errorf("%s: periods = %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func TestReleasedControllerShowsNoOutageBeforeTheUpgrade(t *testing.T) {
	const upgradeTime = 20 * time.Second
	collectors := []*pb.CollectorStatus{{Name: "collector-1"}}
	for name, test := range map[string]struct {
		heartbeat                *pb.ControllerHeartbeat
		writeTime, expectedStart time.Duration
	}{
		"rolling upgrade":         {&pb.ControllerHeartbeat{Sequence: 80, Collectors: collectors}, upgradeTime, 0},
		"stopped before":          {&pb.ControllerHeartbeat{Sequence: 40, Collectors: collectors}, upgradeTime / 2, upgradeTime},
		"no collector":            {&pb.ControllerHeartbeat{Sequence: 80}, upgradeTime, upgradeTime},
		"duration of 0 is stated": {&pb.ControllerHeartbeat{Sequence: 80, Collectors: collectors, ServedDuration: new(int64(0))}, upgradeTime, upgradeTime},
	} {
		var availability Availability
		availability.AddStoredHeartbeat(test.heartbeat, test.writeTime)
		availability.AddOwnHeartbeat(upgradeTime, true)
		if startTime := upgradeTime - availability.GetServedDuration(upgradeTime); startTime != test.expectedStart {
			t.Errorf("%s: the last period starts at %s, expected %s", name, startTime, test.expectedStart)
		}
	}
}
