package tracer_test

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestMarkingStopsIfALinkDropsOnlyMarkedPackets(t *testing.T) {
	for name, dropsMark := range map[string]func(markCount int) bool{
		"every mark":        func(int) bool { return true },
		"every second mark": func(markCount int) bool { return markCount%2 == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, true)
			n.switches[2].dropsMark = dropsMark
			n.run()
			forward := n.verdict.GetDirections()[0]
			if n.markCount > 75 || len(forward.GetLossSites()) > 0 || n.verdict.GetReason() != pb.InconclusiveReason_mark_lost ||
				!forward.GetCause().GetIsCausedByTracing() {
				t.Errorf("%d of 300 packets were marked, and the sites are %v and the cause {%v}; expected at most 75, no site, and mark_lost because of tracing",
					n.markCount, forward.GetLossSites(), forward.GetCause())
			}
		})
	}
}

// Too few marks, or a failure after some have crossed, do not show that the marks are the cause. Nor that the link is.
func TestLinkThatDropsOnlyMarkedPacketsIsNeverNamed(t *testing.T) {
	for name, test := range map[string]struct {
		packetCap      uint32
		firstLostCount int
	}{"a small cap": {8, 0}, "from the middle of the sample": {300, 100}, "the last marks": {60, 56}} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, true)
			n.plan.PacketCap = test.packetCap
			n.switches[2].dropsMark = func(markCount int) bool { return markCount >= test.firstLostCount }
			n.run()
			if forward := n.verdict.GetDirections()[0]; len(forward.GetLossSites()) > 0 || forward.GetUnprovenCount() == 0 {
				t.Errorf("sites = %v with %d unproven packets, expected no site and some", forward.GetLossSites(), forward.GetUnprovenCount())
			}
		})
	}
}

// The rate limit exceeds the flow's rate, so only the collector can leave packets unmarked.
func TestFullyMarkedFlowShowsWhetherTheLinkDropsOnlyMarks(t *testing.T) {
	const maxMarkCount = 40
	for _, packetInterval := range []time.Duration{200 * time.Millisecond, time.Second} {
		for name, dropsOnlyMarks := range map[string]bool{"only marks": true, "all packets": false} {
			t.Run(fmt.Sprint(name, " every ", packetInterval), func(t *testing.T) {
				n := newNetwork(t, true)
				n.packetInterval = packetInterval
				if n.switches[2].losesOnLink = !dropsOnlyMarks; dropsOnlyMarks {
					n.switches[2].dropsMark = func(int) bool { return true }
				}
				n.run()
				forward := n.verdict.GetDirections()[0]
				isNamed := len(forward.GetLossSites()) > 0
				if isNamed == dropsOnlyMarks || forward.GetCause().GetIsCausedByTracing() != dropsOnlyMarks || (dropsOnlyMarks && n.markCount > maxMarkCount) {
					t.Errorf("%d packets were marked, and the sites are %v and the cause {%v}; expected a site only for a dead link, and otherwise at most %d marks and mark_lost because of tracing",
						n.markCount, forward.GetLossSites(), forward.GetCause(), maxMarkCount)
				}
			})
		}
	}
}
