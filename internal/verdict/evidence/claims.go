package evidence

import (
	"hash/fnv"
	"net/netip"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A hop logs a packet with the compact mark only for the traces that have claimed its flow. So its silence says something only
// about the packets that a confirmed claim covers.

// claimMargin starts a claim early, so that it still covers its first packet when the clock samples change.
const claimMargin = int64(20 * time.Millisecond)

// maxNarrowClaimCount keeps the claims at one epoch below agent.MaxClaimCount. Each further one covers a whole network.
const maxNarrowClaimCount = 96

// CompactDeparture is a packet that left with the compact mark.
type CompactDeparture struct {
	// Origin has marked the packet.
	Origin   *pb.Origin
	SenderID string
	// Sender is the epoch that logged the packet. Only an initial claim needs it.
	Sender   *Epoch
	Flow     flow.Tuple
	PacketID uint32
	// HopIndex is that of the sender.
	HopIndex uint32
	// StartTime is not after the packet reached the sender, on the collector's clock.
	StartTime int64
	// fingerprint is set in a summary.
	fingerprint uint32
}

// claim is a pb.Claim that the collector has asked for.
type claim struct {
	message  *pb.Claim
	selector flow.Selector
}

// claimState is the claims at one epoch.
type claimState struct {
	// isSupported is HopStatus.has_compact_marks. hasStatus is false for an epoch that had ended before this collector saw it.
	isSupported, hasStatus bool
	requested              []claim
	statuses               map[uint64]*pb.ClaimStatus
	keys                   keyState
	// recordCount is the highest of statuses and of the confirmations of keys.
	recordCount uint32
	// revision rises with each change of requested, and with new keys.
	revision int
	// hasUnconfirmed is set while a claim of requested is not confirmed.
	hasUnconfirmed bool
}

// addClaimStatuses reports whether status has confirmed anything new. Each pb.ClaimStatus stays true, so their order does not matter.
func (e *Epoch) addClaimStatuses(status *pb.HopStatus) (hasChanged bool) {
	c := &e.claims
	c.isSupported, c.hasStatus = status.GetHasCompactMarks(), true
	for _, confirmed := range status.GetClaims() {
		if known := c.statuses[confirmed.GetClaimId()]; known != nil && known.GetSince() <= confirmed.GetSince() {
			continue
		}
		if c.statuses == nil {
			c.statuses = map[uint64]*pb.ClaimStatus{}
		}
		c.statuses[confirmed.GetClaimId()], c.recordCount, hasChanged = confirmed, max(c.recordCount, confirmed.GetRecordCount()), true
	}
	if hasChanged {
		c.hasUnconfirmed = slices.ContainsFunc(c.requested, func(requested claim) bool { return !c.isConfirmed(requested.message) })
	}
	return e.addKeyStatus(status) || hasChanged
}

// RequestClaim makes sure that a claim at e covers departure, if e supports claims and its clock is known.
func (e *Epoch) RequestClaim(departure *CompactDeparture) { e.requestClaim(departure) }

func (e *Epoch) requestClaim(departure *CompactDeparture) *pb.Claim {
	c := &e.claims
	if !c.isSupported || !e.clock.IsKnown() {
		return nil
	}
	found := findClaim(c.requested, departure)
	if found == nil {
		c.requested = append(c.requested, buildClaim(departure, c.keys.isAccepted && len(c.requested) >= maxNarrowClaimCount))
		found = &c.requested[len(c.requested)-1]
	}
	if since := e.clock.FindTimeBefore(departure.StartTime); since < found.message.GetSince() {
		// A request that has the earlier message may not have been sent yet.
		if found.message = found.copyMessage(since - claimMargin); !c.isConfirmed(found.message) {
			c.revision, c.hasUnconfirmed = c.revision+1, true
		}
	}
	return found.message
}

// copyMessage returns the message of c with another since.
func (c *claim) copyMessage(since int64) *pb.Claim {
	m := c.message
	return &pb.Claim{ClaimId: m.GetClaimId(), Peer: m.GetPeer(), Flow: m.GetFlow(), HopIndex: m.GetHopIndex(), PacketId: m.GetPacketId(), Since: since, IsShared: m.GetIsShared()}
}

// findClaim returns the first of claims that covers departure, or nil.
func findClaim(claims []claim, departure *CompactDeparture) *claim {
	for index := range claims {
		if claims[index].covers(departure) {
			return &claims[index]
		}
	}
	return nil
}

// covers takes a flow without ports for that of a later fragment, which the agent matches by its addresses.
func (c *claim) covers(departure *CompactDeparture) bool {
	selector, tuple := c.selector, &departure.Flow
	if tuple.SourcePort == 0 && tuple.DestinationPort == 0 {
		selector.SourcePort, selector.DestinationPort = 0, 0
	}
	return c.message.GetPeer() == departure.SenderID && c.message.GetFlow().GetNetwork() == tuple.Network && selector.Matches(tuple)
}

// buildClaim returns a claim that covers no time yet. Like a counter, it also covers the later connections of a wildcard.
// With isWide it covers all addresses and ports.
func buildClaim(departure *CompactDeparture, isWide bool) claim {
	tuple, _ := BuildCounter(departure.Origin, departure.Flow)
	selector := tuple.Selector()
	if prefixFlow, _ := BuildPrefixCounter(departure.Origin, departure.Flow); prefixFlow != nil {
		// The message was made from a selector.
		selector, _ = flow.SelectorFromProto(prefixFlow.GetFlow())
	}
	if isWide {
		anyAddress := netip.PrefixFrom(tuple.Source, 0).Masked()
		selector = flow.Selector{Source: anyAddress, Destination: anyAddress, Protocol: tuple.Protocol}
	}
	message := &pb.Claim{
		Peer: departure.SenderID, Flow: &pb.NetworkFlow{Network: tuple.Network, Flow: selector.Proto()}, IsShared: isSharedSelector(departure.Origin, selector),
		HopIndex: departure.HopIndex + 1, PacketId: departure.PacketID, Since: fact.DistantFuture,
	}
	hash := fnv.New64a()
	hash.Write([]byte(departure.SenderID + " " + selector.String()))
	message.ClaimId = hash.Sum64() + uint64(tuple.Network)
	return claim{message, selector}
}

// isSharedSelector reports whether selector, which matches requests of origin at some hop, can also match those of another client.
func isSharedSelector(origin *pb.Origin, selector flow.Selector) bool {
	if origin.GetDirection() != pb.Direction_forward || selector.IsExact() && selector.HasPorts() {
		return false
	}
	own, err := flow.SelectorFromProto(origin.GetSelector())
	return err != nil || !selector.Source.IsSingleIP() || selector.Source != own.Source
}

func (c *claimState) isConfirmed(message *pb.Claim) bool {
	status := c.statuses[message.GetClaimId()]
	return status != nil && status.GetSince() <= message.GetSince()
}

// ListOpenClaims returns the claims that e has not confirmed. e may be nil.
func (e *Epoch) ListOpenClaims() (messages []*pb.Claim) {
	if e == nil || !e.claims.hasUnconfirmed {
		return nil
	}
	for _, requested := range e.claims.requested {
		if !e.claims.isConfirmed(requested.message) {
			messages = append(messages, requested.message)
		}
	}
	return messages
}

// GetClaimRevision returns a number that rises with each new or changed claim at e. e may be nil.
func (e *Epoch) GetClaimRevision() int {
	if e == nil {
		return 0
	}
	return e.claims.revision
}

// HasStaleWatermark reports whether a claim has replayed records since the watermark that has passed. e may be nil.
func (e *Epoch) HasStaleWatermark() bool {
	return e.Watermark() != nil && e.Watermark().GetRecordCount() < e.claims.recordCount
}

// FindEarliestTime returns a lower bound on the collector's clock at hopTime, and whether the clock of e is known.
func (e *Epoch) FindEarliestTime(hopTime int64) (collectorTime int64, isKnown bool) {
	return e.clock.Earliest(hopTime), e.clock.IsKnown()
}

// withholdUnclaimed returns those of vanished that their receivers would have logged, and gives the others the reason as
// their pb.MarkCheck. It claims their flows wherever they may have arrived.
func (s *summarizer) withholdUnclaimed(vanished []passage) []passage {
	if s.log.join.leaves.count == 0 {
		return vanished
	}
	unjoinedKeys := s.log.listUnjoinedArrivals(vanished)
	// claimedStarts has, for each kind of leave, the earliest start that the other receivers have been asked to cover.
	claimedStarts := map[[3]uint16]int64{}
	return slices.DeleteFunc(vanished, func(mark passage) bool {
		departure, isCompact := s.describeCompactLeave(mark)
		unjoined, hasUnjoinedEqual := unjoinedKeys[s.log.makeLinkKey(s.getLoggingSwitchID(mark.from), mark.from.flowIndex, mark.from.fingerprint)]
		if !isCompact {
			// The packet may have lost its 16-byte mark and got a false one.
			return hasUnjoinedEqual
		}
		receiver := s.findHop(s.log.events[mark.from.eventIndex].GetPeer())
		kind := [3]uint16{mark.from.epochIndex, mark.from.eventIndex, mark.from.flowIndex}
		if startTime, isClaimed := claimedStarts[kind]; (!isClaimed || departure.StartTime < startTime) && s.isMissedAt(receiver, mark) {
			// A switch that has restarted may get its claim only for a later mark.
			if len(s.log.restartedSwitchIDs) == 0 {
				claimedStarts[kind] = departure.StartTime
			}
			for other := range s.listOtherReceivers(departure.SenderID, receiver) {
				s.checkClaim(other, &departure)
			}
		}
		check := s.checkClaim(receiver, &departure)
		if check == pb.MarkCheck_marks_unchecked && hasUnjoinedEqual {
			check = s.explainUnjoinedArrival(departure.SenderID, unjoined)
		}
		mark.from.setMarkCheck(check)
		return check != pb.MarkCheck_marks_unchecked
	})
}

// explainUnjoinedArrival returns the pb.MarkCheck of a mark from senderID that may be an arrival which has not joined it.
func (s *summarizer) explainUnjoinedArrival(senderID string, unattributed unattributedArrivals) pb.MarkCheck {
	if unattributed.hasSurplus {
		return pb.MarkCheck_arrival_surplus
	}
	if sender := unattributed.sender; sender != nil && s.findHop(sender.facts.GetSwitchId()).GetCurrentEpoch() == sender.ID() {
		sender.queries.dueTime = max(sender.queries.dueTime, unattributed.dueTime)
		return pb.MarkCheck_sender_awaited
	}
	for _, epoch := range s.log.epochs {
		if epoch.HasStaleWatermark() && s.findHop(epoch.facts.GetSwitchId()).GetCurrentEpoch() == epoch.ID() {
			return pb.MarkCheck_claim_awaited
		}
	}
	if unattributed.followsRestart || unattributed.sender != nil && unattributed.sender.facts.GetSwitchId() != senderID {
		return pb.MarkCheck_arrival_after_restart
	}
	if unattributed.hasWaitedLong {
		return pb.MarkCheck_arrival_stalled
	}
	return pb.MarkCheck_arrival_unattributed
}

// isMissedAt reports whether receiver, which may be nil, cannot report on mark or has reported on a later time. Until then
// the record of mark may just be under way.
func (s *summarizer) isMissedAt(receiver *pb.HopEvidence, mark passage) bool {
	epoch := s.log.FindEpoch(receiver.GetSwitchId(), receiver.GetCurrentEpoch())
	return receiver.GetState() != pb.ArmState_armed || epoch == nil || (epoch.hasWatermarkBounds && epoch.watermarkBounds.start >= s.getLeaveTime(mark.from))
}

func (s *summarizer) hasCompactMark(mark passage) bool {
	return s.log.events[mark.from.eventIndex].GetHasCompactMark()
}

func (s *summarizer) describeCompactLeave(mark passage) (departure CompactDeparture, isCompact bool) {
	event := s.log.events[mark.from.eventIndex]
	// Without a clock, no claim has a time and no link is named.
	if !event.GetHasCompactMark() || !s.getClock(mark.from).IsKnown() {
		return departure, false
	}
	return CompactDeparture{
		Origin: s.getOrigin(fact.FindGrant(s.evidence.GetGrants(), mark.packetID)), SenderID: s.getLoggingSwitchID(mark.from),
		Flow: s.log.tuples[mark.from.flowIndex], PacketID: uint32(mark.packetID), HopIndex: event.GetHopIndex(), StartTime: s.findVisitStart(mark),
		Sender: s.log.epochs[mark.from.epochIndex], fingerprint: mark.from.fingerprint,
	}, true
}

// listOtherReceivers yields the switches that may have taken over the address of receiver: its standbys and the hints.
func (s *summarizer) listOtherReceivers(senderID string, receiver *pb.HopEvidence) func(yield func(*pb.HopEvidence) bool) {
	return func(yield func(*pb.HopEvidence) bool) {
		for _, hop := range s.evidence.GetHops() {
			mayReceive := hop.GetIsHint() || hop.GetFailoverGroupMask()&receiver.GetFailoverGroupMask() != 0
			if mayReceive && hop != receiver && hop.GetSwitchId() != senderID && !yield(hop) {
				return
			}
		}
	}
}

// checkClaim claims departure at hop, which may be nil. The result is marks_unchecked if each epoch of hop whose silence could
// prove anything about departure would have logged it, and otherwise the reason.
func (s *summarizer) checkClaim(hop *pb.HopEvidence, departure *CompactDeparture) (check pb.MarkCheck) {
	// An unreachable hop gets none: beside a dead zone, each trace would keep and repeat them for several hints.
	if hop.GetState() == pb.ArmState_arming && hop.GetCurrentEpoch() == 0 {
		s.log.RequestInitialClaim(hop.GetSwitchId(), departure)
	}
	for _, epoch := range s.log.epochs {
		if epoch.facts.GetSwitchId() != hop.GetSwitchId() {
			continue
		}
		isCurrent, c := epoch.ID() == hop.GetCurrentEpoch(), &epoch.claims
		if !isCurrent && (!epoch.hasWatermarkBounds || epoch.watermarkBounds.end < departure.StartTime) {
			continue
		}
		message := epoch.requestClaim(departure)
		completeSince, recordCount, isConfirmed := c.findCoverage(message, departure)
		isCovered := completeSince != fact.DistantFuture && epoch.clock.Latest(completeSince) <= departure.StartTime
		switch {
		case !epoch.facts.GetConfirmed() || epoch.clock.Latest(epoch.facts.GetArmedSince()) > departure.StartTime:
			// The epoch was not armed for departure, which the proof checks by itself.
		case isCovered && recordCount <= epoch.Watermark().GetRecordCount():
		case c.hasStatus && !c.isSupported:
			return pb.MarkCheck_compact_mark_unread
		case isCurrent && (isCovered || !isConfirmed):
			check = pb.MarkCheck_claim_awaited
		default:
			return pb.MarkCheck_claim_incomplete
		}
	}
	return check
}

// findCoverage returns the fields of the status that confirms departure, which has the claim message or nil.
// Without one, completeSince is fact.DistantFuture. isConfirmed is clear while a later status may cover more.
func (c *claimState) findCoverage(message *pb.Claim, departure *CompactDeparture) (completeSince int64, recordCount uint32, isConfirmed bool) {
	if c.keys.isRequired {
		if status := c.keys.findConfirmation(departure); status != nil {
			return status.GetCompleteSince(), status.GetRecordCount(), true
		}
	} else if status := c.statuses[message.GetClaimId()]; message != nil && status != nil {
		return status.GetCompleteSince(), status.GetRecordCount(), c.isConfirmed(message)
	}
	return fact.DistantFuture, 0, false
}

// doubtUnclaimedStandbys withdraws the loss of each mark of link that another switch may have got without logging it. One that
// does not read the compact mark counts the packet as unmarked, which doubtMarksBeforeStandbyCounters covers.
func (s *summarizer) doubtUnclaimedStandbys(link *suspectLink) {
	receiver := s.findHop(link.receiverID)
	for _, mark := range link.vanished {
		if !mark.from.isProvenLost() {
			continue
		}
		departure, isCompact := s.describeCompactLeave(mark)
		if !isCompact {
			continue
		}
		for other := range s.listOtherReceivers(link.senderID, receiver) {
			check := s.checkClaim(other, &departure)
			isStandby := other.GetFailoverGroupMask()&receiver.GetFailoverGroupMask() != 0
			if isStandby && s.isExcludedByEchoes(other.GetSwitchId(), link, mark) {
				continue
			}
			if check == pb.MarkCheck_claim_awaited && other.GetState() == pb.ArmState_armed {
				mark.from.setMarkCheck(pb.MarkCheck_fingerprint_awaited)
			} else if isStandby && (check == pb.MarkCheck_claim_awaited || check == pb.MarkCheck_claim_incomplete) {
				mark.from.setMarkCheck(pb.MarkCheck_marks_unchecked)
				break
			}
		}
	}
}
