package verdict_test

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestNICDiscardsMustOverlapTheLoss(t *testing.T) {
	for name, test := range map[string]struct {
		// The lost packet leaves at about 1 s.
		periods             [][2]time.Duration
		lastTime            time.Duration
		isReceiverNICBlamed bool
	}{
		"later":                    {[][2]time.Duration{{20 * second, 21 * second}}, 21 * second, false},
		"earlier and later":        {[][2]time.Duration{{0, second / 4}, {20 * second, 21 * second}}, 21 * second, false},
		"throughout":               {[][2]time.Duration{{0, 21 * second}}, 21 * second, true},
		"only a last time, later":  {nil, 21 * second, false},
		"only a last time, during": {nil, 1500 * millisecond, true},
	} {
		s := newScript()
		s.armAll()
		loseOnLink(s)
		s.finish(s.a, s.c)
		watermark := s.b.issueWatermark(30 * second)
		watermark.ReceiveDropCount, watermark.LastReceiveDropTime = 5, s.b.toHopTime(test.lastTime)
		for _, period := range test.periods {
			watermark.ReceiveDropPeriods = append(watermark.ReceiveDropPeriods, &pb.Interval{Start: s.b.toHopTime(period[0]), End: s.b.toHopTime(period[1])})
		}
		sites := verdict.Decide(s.buildEvidence(t, s.reports)).GetDirections()[0].GetLossSites()
		if len(sites) != 1 || sites[0].GetReceiverNicDropped() != test.isReceiverNICBlamed {
			t.Errorf("%s: sites = %v, expected one with receiver_nic_dropped = %t", name, sites, test.isReceiverNICBlamed)
		}
	}
}
