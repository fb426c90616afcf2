package commit_test

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/commit"
	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestForgedWatermarkFreesNoPacketIDs(t *testing.T) {
	previous := newState(newGrant(1, 0, 300))
	// The sampler has marked all 300 packets. The collector reports that it stopped after one.
	_, err := commit.Check(testPlan, previous, &pb.TraceUpdate{State: newState(newGrant(1, 0, 1), newGrant(2, 1, 299)), Evidence: &pb.Evidence{
		FormatVersion: fact.FormatVersion, Tag: 7, PacketCap: 300, TransitBound: int64(time.Second), Origins: testPlan.GetOrigins(), Grants: previous.GetGrants(),
		Hops: []*pb.HopEvidence{{SwitchId: "host-1", State: pb.ArmState_armed, CurrentEpoch: 1}},
		Epochs: []*pb.EpochEvidence{{SwitchId: "host-1", Epoch: 1, Watermark: &pb.Watermark{
			Samplers: []*pb.SamplerStatus{{State: pb.SamplerState_sampler_stopped, MarkedCount: 1}},
		}}},
	}})
	expectedfailure.Run(t, "agents sign nothing, so a controller cannot tell a forged watermark from a true one", func(t testing.TB) {
		if err == nil {
			t.Error("599 packet IDs were committed, expected at most the cap of 300")
		}
	})
}
