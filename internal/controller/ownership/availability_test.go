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
