package checker

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/util/packetset"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func formatSite(site *pb.LossSite) string {
	if site.GetKind() == pb.SiteKind_before_hop {
		return fmt.Sprintf("between %s and %s", site.GetPreviousSwitchId(), site.GetSwitchId())
	}
	return fmt.Sprintf("at %s (%s, rule %q)", site.GetSwitchId(), site.GetDrop().GetReason(), site.GetDrop().GetRuleId())
}

// checkSite checks that site lost each packet that it lists, and that the evidence for it had left the switches
// before the verdict was readable.
func (c *traceCheck) checkSite(site *pb.LossSite, reply bool) error {
	if site.GetReceiverNicDropped() && c.index.GetSwitch(site.GetSwitchId()).ReceiveDropCount == 0 {
		return errors.New("receiver_nic_dropped is set, but that NIC discarded nothing")
	}
	if site.GetUnmarkedPacketCount() > 0 {
		return c.checkUnmarkedSite(site, reply)
	}
	packetIDs := packetset.Set(site.GetPacketIds())
	if count := packetIDs.Count(); count == 0 || count != int(site.GetPacketCount()) {
		return fmt.Errorf("packet_count is %d and packet_ids has %d packets", site.GetPacketCount(), count)
	}
	return c.checkEachPacket(packetIDs, func(packetID int) error {
		packet := c.getPacket(packetID, reply)
		if packet == nil {
			return fmt.Errorf("packet %d was not marked in this direction", packetID)
		}
		if err := c.checkLoss(site, packet, packetID); err != nil {
			return fmt.Errorf("packet %d: %w", packetID, err)
		}
		return nil
	})
}

// checkLoss returns nil if any copy or fragment of packet was lost at site, with evidence.
func (c *traceCheck) checkLoss(site *pb.LossSite, packet *packetTruth, packetID int) error {
	err := errNotLostThere
	for index := 0; index < len(packet.events) && err != nil; index++ {
		switch e := &packet.events[index]; {
		case site.GetKind() == pb.SiteKind_before_hop:
			if e.hop.SwitchID == site.GetPreviousSwitchId() && e.hasPeer(site.GetSwitchId()) &&
				(packet.isLostOnLink(e) || c.mayStandForLostRetransmission(packet, e)) &&
				cmp.Or(site.GetDrop().GetReason(), pb.DropReason_unknown) == pb.DropReason_unknown {
				err = c.checkLinkEvidence(packet, packetID, e, c.getHop(site.GetSwitchId()))
			}
		case e.Action == ledger.Dropped && e.hop.SwitchID == site.GetSwitchId() && matchesDrop(site.GetDrop(), e):
			err = c.checkHopEvidence(site, packet, packetID, e)
		}
	}
	return err
}

var errNotLostThere = errors.New("it was not lost there, or not for that reason")

// matchesDrop reports whether drop is the cause of the event dropped, or unknown for a cause that was not logged.
func matchesDrop(drop *pb.Drop, dropped *event) bool {
	if drop.GetReason() == pb.DropReason_unknown && dropped.Epoch == 0 {
		return drop.GetRuleId() == "" && drop.GetRuleGroup() == ""
	}
	return drop.GetReason() == dropped.Reason && drop.GetRuleId() == dropped.RuleID && drop.GetRuleGroup() == dropped.RuleGroup &&
		drop.GetQueue() == dropped.Queue && drop.GetMtu() == dropped.MTU
}

// getLatestEvidenceTime returns the latest handover that the verdict can rest on.
func (c *traceCheck) getLatestEvidenceTime() ledger.Time {
	return c.readableTime.Add(c.run.ClockTolerance)
}

// checkHopEvidence checks the evidence for the loss inside a hop that the event dropped describes.
func (c *traceCheck) checkHopEvidence(site *pb.LossSite, packet *packetTruth, packetID int, dropped *event) error {
	err := fmt.Errorf("it did not come from %s", site.GetPreviousSwitchId())
	for index := 0; index < len(packet.events) && err != nil; index++ {
		if arrival := &packet.events[index]; arrival.isArrival() && arrival.isAtSameVisit(dropped) &&
			(site.GetPreviousSwitchId() == "" || site.GetPreviousSwitchId() == arrival.Peer) {
			err = c.checkVisitEvidence(packet, packetID, arrival, dropped)
		}
	}
	return err
}

func (c *traceCheck) checkVisitEvidence(packet *packetTruth, packetID int, arrival, dropped *event) error {
	byTime, tolerance := c.getLatestEvidenceTime(), c.run.ClockTolerance
	if arrival.Epoch == 0 || !arrival.hop.isArmed(arrival.time.Add(tolerance), arrival.time.Add(-tolerance)) {
		return errors.New("the hop was not armed")
	}
	epoch := arrival.hop.findEpoch(arrival.Epoch)
	if !epoch.isConfirmed(byTime) {
		return errors.New("the hop had not confirmed its rule")
	}
	if arrival.HopIndex == 0 && arrival.getHandoverTime(packetID) > byTime {
		return errors.New("the first hop had not handed over its arrive record")
	}
	if arrival.HopIndex > 0 && !packet.has(func(e *event) bool {
		return e.Action == ledger.Sent && arrival.receives(e) && e.getHandoverTime(packetID) <= byTime
	}) {
		return errors.New("the predecessor had not handed over its leave record")
	}
	// A watermark covers a packet from the time at which it reached the switch, which precedes the arrival hook if the
	// packet waited in a receive queue. The record count shows whether it did cover it.
	reachTime := arrival.time.Add(-arrival.HookDuration)
	if sent := packet.find(func(e *event) bool { return e.Action == ledger.Sent && arrival.receives(e) }); sent != nil {
		reachTime = sent.time
	}
	decisive := dropped
	if dropped.Epoch == 0 {
		decisive = arrival
	}
	sequence := epoch.findSequence(packetID, decisive.HopIndex, decisive.Action.GetRecordKind())
	if epoch.getHandoverTime(sequence) > byTime {
		return fmt.Errorf("the hop had not handed over its %s record", decisive.Action.GetRecordKind())
	}
	watermark := epoch.findPassedWatermark(reachTime.Add(-tolerance), sequence+1, byTime)
	if watermark == nil || dropped.time > byTime {
		return errors.New("the hop's watermark had not passed")
	}
	for ; dropped.Epoch == 0 && sequence < int(watermark.WatermarkRecordCount); sequence++ {
		gapTime, isLate := epoch.GapTimes[uint32(sequence)]
		if epoch.isGap(sequence) && (!isLate || gapTime >= arrival.time.Add(tolerance)) {
			return errors.New("its leave record could lie in a gap")
		}
	}
	return nil
}

// checkLinkEvidence checks the evidence for the loss of what the event sent. receiver is the named switch: the one that it
// was sent to, or the one that had taken over that address.
func (c *traceCheck) checkLinkEvidence(packet *packetTruth, packetID int, sent *event, receiver *hopTruth) error {
	byTime, tolerance := c.getLatestEvidenceTime(), c.run.ClockTolerance
	if sent.MarkMissing {
		// A packet that lost its mark on this link and came back in a loop is missing there on its first turn's evidence.
		index := slices.IndexFunc(packet.events, func(earlier event) bool {
			return earlier.hop == sent.hop && earlier.Action == sent.Action && earlier.Peer == sent.Peer && !earlier.MarkMissing
		})
		if index < 0 {
			return errors.New("it was sent without its mark")
		}
		sent = &packet.events[index]
	}
	if sent.getHandoverTime(packetID) > byTime {
		return errors.New("the predecessor had not handed over its leave record")
	}
	firstTime, lastTime := sent.time.Add(tolerance), sent.time.Add(c.run.TransitBound-tolerance)
	// Of several copies, the one that was lost may be the last to arrive.
	for index := range packet.events {
		if e := &packet.events[index]; e.isArrival() && e.isAtSameVisit(sent) && e.time <= sent.time {
			firstTime = e.time.Add(tolerance)
		}
	}
	if !receiver.isArmed(firstTime, lastTime) {
		return errors.New("the receiver was not armed from the predecessor's arrive until the transit bound after its leave")
	}
	err := errors.New("the receiver had not confirmed its rule")
	for _, epoch := range receiver.epochs {
		if !epoch.isConfirmed(byTime) {
			continue
		}
		watermark := epoch.findPassedWatermark(lastTime, 0, byTime)
		switch {
		case watermark == nil || !receiver.isArmed(firstTime, watermark.WatermarkTime.Add(-tolerance)):
			err = errors.New("the receiver's watermark had not passed the transit bound in the epoch that was armed")
		case epoch.hasGapBetween(sent.time.Add(tolerance), lastTime):
			err = errors.New("its arrive record could lie in a gap")
		default:
			return nil
		}
	}
	return err
}

func (e *epochTruth) hasGapBetween(firstTime, lastTime ledger.Time) bool {
	for sequence, recordTime := range e.recordTimes {
		if recordTime >= firstTime && recordTime <= lastTime && e.isGap(sequence) {
			return true
		}
	}
	return false
}
