package evidence

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestStatusesBoundTheUnmarkablePacketsOfAReleasedAgent(t *testing.T) {
	const second = int64(time.Second)
	opened, refused := &pb.SamplerStatus{SamplerId: ProbeCheckID, OpenTime: new(second)}, &pb.SamplerStatus{SamplerId: ProbeCheckID, State: pb.SamplerState_sampler_unsupported}
	// The sampler waits 1 s for its first grant, and later 1 s in which a burst of 500 passes.
	readings := []samplerReading{{second, 0, 100, 0}, {3 * second, 2 * second, 300, 20}, {4 * second, 2 * second, 800, 20}, {9 * second, 7 * second, 1300, 70}}
	for name, test := range map[string]struct {
		check    *pb.SamplerStatus
		readings []samplerReading
		expected *pb.MatchCounts
	}{
		"every status":                    {opened, readings, &pb.MatchCounts{MatchedCount: 1200, UnmarkableCount: 500}},
		"a lost status":                   {opened, []samplerReading{readings[0], readings[1], readings[3]}, &pb.MatchCounts{MatchedCount: 1200, UnmarkableCount: 950}},
		"a new owner":                     {opened, readings[3:], &pb.MatchCounts{MatchedCount: 1300, UnmarkableCount: 1230}},
		"a datapath that refuses a probe": {refused, readings, nil},
	} {
		t.Run(name, func(t *testing.T) {
			var log Log
			var sampler *pb.SamplerStatus
			for _, value := range test.readings {
				sampler = &pb.SamplerStatus{
					State: pb.SamplerState_sampler_open, OpenTime: new(int64(0)), WindowUsed: value.windowUsed, MatchedCount: value.matchedCount, MarkedCount: value.markedCount,
				}
				status := &pb.HopStatus{Epoch: 1, ReplyTime: value.time, Samplers: []*pb.SamplerStatus{sampler, test.check}}
				testrequire.NoError(t, log.AddStatus("a", status, time.Duration(value.time), 0))
			}
			testrequire.NoError(t, log.AddBatch("a", &pb.RecordBatch{Epoch: 1, Watermark: &pb.Watermark{Time: 9 * second, Samplers: []*pb.SamplerStatus{sampler}}}))
			summary := log.Summarize(&pb.Evidence{Origins: []*pb.Origin{{Direction: pb.Direction_forward, SwitchId: "a"}}}).Evidence
			if counts := summary.GetEpochs()[0].GetWatermark().GetSamplers()[0].GetSampleMatches(); !proto.Equal(counts, test.expected) {
				t.Errorf("sample_matches = {%v}, expected {%v}", counts, test.expected)
			}
		})
	}
}
