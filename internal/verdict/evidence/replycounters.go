package evidence

import (
	"cmp"
	"math"
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// MinReplyCounterID separates the IDs of reply counters from the indexes of origins.
const MinReplyCounterID = 1 << 63

// ReplyCounter is a sampler without grants. It counts the replies at a port, whether an origin matches them or not.
type ReplyCounter struct {
	ID             uint64
	SwitchID, Port string
	Selector       flow.Selector
	EchoIdentifier uint32
	// IsAtOtherGateway is set if the requests left at another switch.
	IsAtOtherGateway bool
	// IsPredicted is set if the counter precedes the first request. It matches other flows too, so only a count of 0 is used.
	IsPredicted bool
	// MatchedCount packets matched from openTime to readTime, on the clock of epoch. That is 0 until the counter has opened.
	MatchedCount       uint64
	epoch              uint64
	openTime, readTime int64
	state              pb.SamplerState
}

// FindStatus returns the member of samplers that describes c, or nil.
func (c *ReplyCounter) FindStatus(samplers []*pb.SamplerStatus) *pb.SamplerStatus {
	if index := slices.IndexFunc(samplers, func(sampler *pb.SamplerStatus) bool { return sampler.GetSamplerId() == c.ID }); index >= 0 {
		return samplers[index]
	}
	return nil
}

// AddStatus takes the reading of c from status. A restart does not erase one that shows replies.
func (c *ReplyCounter) AddStatus(status *pb.HopStatus) {
	sampler := c.FindStatus(status.GetSamplers())
	if sampler == nil {
		return
	}
	c.state = sampler.GetState()
	if c.epoch != status.GetEpoch() && c.MatchedCount == 0 && sampler.OpenTime != nil {
		c.epoch, c.openTime, c.readTime = status.GetEpoch(), sampler.GetOpenTime(), math.MinInt64
	}
	if c.epoch == status.GetEpoch() {
		c.MatchedCount, c.readTime = max(c.MatchedCount, sampler.GetMatchedCount()), max(c.readTime, cmp.Or(sampler.GetCloseTime(), status.GetReplyTime()))
	}
}

// addUnmatchedReplies records in coverage the replies that only a counter matched, and the counters that may have missed some.
func (s *summarizer) addUnmatchedReplies(coverage *pb.ReplyCoverage, origins []replyOrigin) {
	var watchedRate, unmatchedRate, largestRate float64
	for _, origin := range origins {
		watchedRate += origin.estimateRate(0)
	}
	// One connection enters at one gateway.
	needsEveryCounter := watchedRate == 0 || (proof.HasWildcard(s.evidence.Origins[0].GetSelector()) && s.hasUnansweredConnection())
	for _, counter := range s.log.ReplyCounters {
		isFollowed := s.isFollowed(&counter, origins)
		if counter.IsPredicted || (isFollowed && !s.hasFurtherServers(&counter)) {
			continue
		}
		rate := float64(counter.MatchedCount) / float64(max(1, counter.readTime-counter.openTime))
		for _, origin := range origins {
			if origin.GetSwitchId() != counter.SwitchID || origin.GetPort() != counter.Port || origin.MatchedCount == 0 ||
				(origin.GetFollowsDeliveries() && !isFollowed) || (!origin.GetFollowsDeliveries() && !counter.Selector.Matches(new(origin.selector.FirstTuple()))) {
				continue
			}
			if origin.selector == counter.Selector {
				share := origin.estimateUnsampledShare(rate, origins)
				rate, watchedRate = share*rate, max(0, watchedRate-share*origin.estimateRate(0))
			} else {
				// The count of an origin may be short of its rate by a packet.
				rate -= origin.estimateRate(1)
			}
		}
		if unmatchedRate += max(0, rate); rate > largestRate {
			coverage.UnmatchedSwitchId, largestRate = counter.SwitchID, rate
		}
		if needsEveryCounter && !s.hasCounted(&counter) && !slices.ContainsFunc(s.log.ReplyCounters, func(other ReplyCounter) bool {
			return other.IsPredicted && other.SwitchID == counter.SwitchID && other.Selector.Source == counter.Selector.Source &&
				other.Selector.SourcePort == counter.Selector.SourcePort && other.MatchedCount == 0 && s.hasCounted(&other)
		}) {
			coverage.UncountedSwitchId = counter.SwitchID
		}
	}
	if unmatchedRate > 0 {
		coverage.UnmatchedShare = unmatchedRate / (unmatchedRate + watchedRate)
	}
}

// estimateRate returns the packets that o matched in a nanosecond, had it matched addedCount more.
func (o *replyOrigin) estimateRate(addedCount uint64) float64 {
	if o.PacketRate > 0 {
		return o.PacketRate * float64(o.MatchedCount+addedCount) / float64(o.MatchedCount)
	}
	return float64(o.MatchedCount+addedCount) / float64(max(1, o.WindowUsed))
}

// estimateUnsampledShare returns the share of the replies of o, which come at packetRate, for which it has too few of the marks of origins.
func (o *replyOrigin) estimateUnsampledShare(packetRate float64, origins []replyOrigin) float64 {
	totalRate, markCount := packetRate, uint32(0)
	for _, other := range origins {
		if markCount += other.ReportedMarkCount; other.index != o.index {
			totalRate += other.estimateRate(0)
		}
	}
	if packetRate <= 0 || markCount == 0 {
		return 0
	}
	return max(0, 1-proof.UndersampledDivisor*float64(o.ReportedMarkCount)/(float64(markCount)*packetRate/totalRate))
}

// hasCounted reports whether counter would have shown replies at its port.
func (s *summarizer) hasCounted(counter *ReplyCounter) bool {
	switch {
	case counter.MatchedCount > 0 || counter.state == pb.SamplerState_sampler_port_not_found || counter.state == pb.SamplerState_sampler_port_removed:
		return true
	case counter.epoch == 0 || !counter.IsAtOtherGateway:
		return counter.epoch != 0
	case counter.readTime-counter.openTime < int64(proof.MinReplyWatchDuration):
		return false
	}
	openTime := s.log.FindEpoch(counter.SwitchID, counter.epoch).clock.Latest(counter.openTime)
	for delivery := range s.listRequestDeliveries {
		if s.getClock(delivery).Earliest(delivery.time) >= openTime {
			return true
		}
	}
	return false
}

// listRequestDeliveries yields the records of the deliveries of forward packets.
func (s *summarizer) listRequestDeliveries(yield func(*record) bool) {
	for packetID, grant := range s.listPackets {
		for index := range s.packets[packetID] {
			held := &s.packets[packetID][index]
			if traits := s.log.traits[held.eventIndex]; traits.isDelivery && traits.fragmentOffset == 0 && s.getOrigin(grant).GetDirection() == pb.Direction_forward && !yield(held) {
				return
			}
		}
	}
}

// isFollowed reports whether a follower counts the replies of counter itself. It does so for the addresses of its own deliveries.
func (s *summarizer) isFollowed(counter *ReplyCounter, origins []replyOrigin) bool {
	if !slices.ContainsFunc(origins, func(origin replyOrigin) bool {
		return origin.GetSwitchId() == counter.SwitchID && origin.GetPort() == counter.Port && origin.GetFollowsDeliveries() && origin.MatchedCount > 0
	}) {
		return false
	}
	for delivery := range s.listRequestDeliveries {
		if s.log.epochs[delivery.epochIndex].facts.GetSwitchId() == counter.SwitchID && counter.Selector.Matches(new(s.log.tuples[delivery.flowIndex].Reverse())) {
			return true
		}
	}
	return false
}

// hasFurtherServers reports whether counter has a prefix of servers behind a NAT. A follower then counts only those of its own deliveries.
func (s *summarizer) hasFurtherServers(counter *ReplyCounter) bool {
	return !counter.Selector.Source.IsSingleIP() && !slices.ContainsFunc(s.evidence.GetOrigins(), func(origin *pb.Origin) bool {
		forward, err := flow.SelectorFromProto(origin.GetSelector())
		return err == nil && origin.GetDirection() == pb.Direction_forward && (forward.Source == counter.Selector.Destination || forward.Destination != counter.Selector.Source)
	})
}

// hasUnansweredConnection reports whether a connection has a delivered request and no marked reply.
func (s *summarizer) hasUnansweredConnection() bool {
	isAnswered := map[flow.Selector]bool{}
	for packetID, grant := range s.listPackets {
		if s.getOrigin(grant).GetDirection() == pb.Direction_reply {
			isAnswered[s.log.tuples[s.packets[packetID][0].flowIndex].Reverse().Selector()] = true
		}
	}
	for delivery := range s.listRequestDeliveries {
		if !isAnswered[s.log.tuples[delivery.flowIndex].Selector()] {
			return true
		}
	}
	return false
}

// hideReplyCounters removes their statuses, and the readings of delivery counters, from sealed. Other tenants may share the addresses that they count.
func hideReplyCounters(sealed *pb.Evidence) {
	isCounter := func(sampler *pb.SamplerStatus) bool { return sampler.GetSamplerId() >= MinReplyCounterID }
	for _, hop := range sealed.GetHops() {
		hop.Samplers = slices.DeleteFunc(hop.Samplers, isCounter)
	}
	for _, epoch := range sealed.GetEpochs() {
		if watermark := epoch.GetWatermark(); watermark != nil {
			watermark.Samplers, watermark.DeliveryReadings = slices.DeleteFunc(watermark.Samplers, isCounter), nil
		}
	}
}
