package evidence

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// An agent of release 0.2.0 does not count the packets that it could not mark. Its window runs only while it can mark, so
// its statuses bound them. That does not hold for its Linux datapath, which also matches buffers that it never marks.

// ProbeCheckID is the ID of a sampler of probes without grants. The Linux datapath refuses it.
const ProbeCheckID = 1 << 61

// maxSamplerReadingCount bounds the readings of one sampler. A further one replaces the last, which only loosens the bound.
const maxSamplerReadingCount = 256

// The agent may stop the window of a sampler that has used its last ID up to maxCloseDelay before it dates the close.
const maxCloseDelay = int64(time.Millisecond)

// samplerReading is the status of a sampler at time.
type samplerReading struct {
	time, windowUsed int64
	matchedCount     uint64
	markedCount      uint32
}

func newSamplerReading(sampler *pb.SamplerStatus, reportTime int64) samplerReading {
	created := samplerReading{reportTime, sampler.GetWindowUsed(), sampler.GetMatchedCount(), sampler.GetMarkedCount()}
	if sampler.CloseTime != nil {
		created.time = sampler.GetCloseTime()
	}
	if sampler.GetState() == pb.SamplerState_sampler_cap_reached {
		created.windowUsed += maxCloseDelay
	}
	return created
}

// LacksMatchCounts reports whether sampler, which sends no probes, has opened at an agent of protocol 2 that reports no MatchCounts.
func LacksMatchCounts(sampler *pb.SamplerStatus) bool {
	return sampler != nil && sampler.OpenTime != nil && sampler.GetTailMatches() == nil
}

// addSamplerReadings keeps the readings in status that boundUnmarkableCounts needs.
func (e *Epoch) addSamplerReadings(status *pb.HopStatus) {
	for _, sampler := range status.GetSamplers() {
		samplerID := sampler.GetSamplerId()
		if !LacksMatchCounts(sampler) || samplerID >= ProbeCheckID {
			e.acceptsProbes = e.acceptsProbes || (samplerID == ProbeCheckID && sampler.OpenTime != nil)
			continue
		}
		if e.samplerReadings == nil {
			e.samplerReadings = map[uint64][]samplerReading{}
		}
		if readings, added := e.samplerReadings[samplerID], newSamplerReading(sampler, status.GetReplyTime()); len(readings) == 0 || readings[len(readings)-1].time < added.time {
			e.samplerReadings[samplerID] = append(readings[:min(len(readings), maxSamplerReadingCount-1)], added)
		}
	}
}

// boundUnmarkableCounts sets the MatchCounts of each sampler in a watermark that lacks them, if its datapath accepts probes.
func (s *summarizer) boundUnmarkableCounts() {
	for index, epoch := range s.log.epochs {
		if !epoch.acceptsProbes || epoch.Watermark() == nil {
			continue
		}
		facts := proto.CloneOf(s.evidence.Epochs[index])
		for _, sampler := range facts.GetWatermark().GetSamplers() {
			var discoveryCount uint32
			for _, grant := range s.evidence.GetGrants() {
				if uint64(grant.GetOriginIndex()) == sampler.GetSamplerId() && grant.GetEpoch() == epoch.ID() && fact.IsPathSearch(grant) {
					discoveryCount += grant.GetPacketIds().GetCount()
				}
			}
			if LacksMatchCounts(sampler) && sampler.GetMarkedCount() > discoveryCount {
				readings, last := epoch.samplerReadings[sampler.GetSamplerId()], newSamplerReading(sampler, facts.GetWatermark().GetTime())
				readings = slices.DeleteFunc(slices.Clone(readings), func(other samplerReading) bool { return other.time >= last.time })
				sampler.SampleMatches = boundMatches(slices.Concat([]samplerReading{{time: sampler.GetOpenTime()}}, readings, []samplerReading{last}), discoveryCount)
				sampler.TailMatches = &pb.MatchCounts{}
			}
		}
		s.evidence.Epochs[index] = facts
	}
}

// boundMatches returns the packets since the last of readings with at most discoveryCount marks. If the window did not run
// for all of the time between two readings, each unmarked packet of that time counts as unmarkable.
func boundMatches(readings []samplerReading, discoveryCount uint32) *pb.MatchCounts {
	counts := &pb.MatchCounts{}
	for index, later := range readings[1:] {
		earlier := readings[index]
		if later.markedCount <= discoveryCount {
			continue
		}
		matchedCount := later.matchedCount - min(later.matchedCount, earlier.matchedCount)
		if counts.MatchedCount += matchedCount; later.windowUsed-earlier.windowUsed < later.time-earlier.time {
			counts.UnmarkableCount += matchedCount - min(matchedCount, uint64(later.markedCount-earlier.markedCount))
		}
	}
	return counts
}
