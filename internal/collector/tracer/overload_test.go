package tracer_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// runLateNetworks calls check with networks whose tracer is advanced late from lateStart on, as in an overloaded collector.
func runLateNetworks(t *testing.T, lateStart time.Duration, check func(*testing.T, *network)) {
	for _, interval := range []time.Duration{time.Second, 2500 * time.Millisecond, 4 * time.Second, 9 * time.Second} {
		t.Run(fmt.Sprint("every ", interval), func(t *testing.T) {
			n := newNetwork(t, true)
			n.plan.PacketCap, n.lateStart, n.advanceInterval = 60, lateStart, interval
			n.plan.AttachmentPeriod = durationpb.New(30 * time.Second)
			check(t, n)
		})
	}
}

func TestLateTracerNamesALossyLinkInAFewAdvances(t *testing.T) {
	for _, isCompact := range []bool{false, true} {
		runLateNetworks(t, 3*time.Second, func(t *testing.T, n *network) {
			n.switches[2].sendsCompact = isCompact
			n.switches[2].dropsPacket = func() bool { return n.packetCount%5 < 2 }
			n.run()
			if maxTime := 15*time.Second + 8*n.advanceInterval; n.verdict.GetOutcome() != pb.Outcome_dropped || n.verdictTime > maxTime {
				t.Errorf("compact %t: outcome = %s at %s, expected dropped by %s", isCompact, n.verdict.GetOutcome(), n.verdictTime, maxTime)
			}
		})
	}
}

func TestLateTracerStopsWaitingForASwitchThatIsDown(t *testing.T) {
	runLateNetworks(t, 0, func(t *testing.T, n *network) {
		n.switches[3].isUnreachable, n.switches[3].denies, n.omitsFailures = true, true, true
		n.run()
		if maxTime := 70*time.Second + 8*n.advanceInterval; n.verdictTime > maxTime {
			t.Errorf("the verdict came at %s, expected it by %s", n.verdictTime, maxTime)
		}
	})
}

func TestLateTracerWritesAVerdictSoonAfterTheDeadline(t *testing.T) {
	runLateNetworks(t, 3*time.Second, func(t *testing.T, n *network) {
		n.dropsBatch = func(s *chainSwitch, _ *pb.RecordBatch) bool { return s.id == "s3" }
		n.switches[3].denies = true
		n.run()
		if maxTime := n.plan.GetDeadline().AsDuration() + 5*time.Second + 5*n.advanceInterval; n.verdictTime > maxTime {
			t.Errorf("the verdict came at %s, expected it by %s", n.verdictTime, maxTime)
		}
	})
}
