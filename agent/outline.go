package agent

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// maxNeighborCount bounds each list of switches in a status. Records name the others.
	maxNeighborCount = 256
	// A list of departures in a status gets an entry for each tuple until it has maxTupleCount, for each next switch and
	// pair of addresses until it has maxAddressPairCount, and for each port or next switch until it has maxDepartureCount.
	maxTupleCount, maxAddressPairCount, maxDepartureCount = 32, 96, 128
	// The IDs of one direction jump forward to each new grant, by more than maxSkippedIDCount.
	maxSkippedIDCount = 16
	// minDeniedCount marks show, with 99% probability, that a rule spares a quarter of the packets or that another site takes one.
	minDeniedCount = 16
)

// outline is what a status says about the packets of a trace. It lets the records of a healthy trace wait until its end.
type outline struct {
	nextSwitchIDs, previousSwitchIDs []string
	// hasNewPrevious is set from the first arrival from a switch until the next record, so that one status reports both.
	hasNewPrevious, hasDelivered bool
	lossSignCount                int
	// firstArrivalTime is that of the earliest arrive, if hasArrival is set.
	hasArrival       bool
	firstArrivalTime time.Duration
	deliveryCount    uint32
	denials          denialCount
	// deliveries left for ports, and departures for tunnels.
	deliveries, departures []departure
	// The first two hop indexes that the switch has in the trace are followed: those of the flow and of its replies.
	series [2]packetSeries
}

// denialCount counts the packets that rules have denied, for as long as no packet has had another outcome.
type denialCount struct {
	packetCount     int
	lastPacketID    mark.PacketID
	hasOtherOutcome bool
}

// add follows one record, and reports whether it has changed the result of isTotal.
func (c *denialCount) add(logged *event, packetID mark.PacketID, isIrregular bool) bool {
	wasTotal := c.isTotal()
	isDenial := logged.kind == pb.EventKind_error && logged.drop.Value().Reason == pb.DropReason_acl_deny
	c.hasOtherOutcome = c.hasOtherOutcome || isIrregular || (logged.kind != pb.EventKind_arrive && !isDenial)
	// The fragments and the duplicates of a packet have its ID.
	if isDenial && (c.packetCount == 0 || packetID != c.lastPacketID) {
		c.packetCount, c.lastPacketID = c.packetCount+1, packetID
	}
	return c.isTotal() != wasTotal
}

func (c *denialCount) isTotal() bool { return c.packetCount >= minDeniedCount && !c.hasOtherOutcome }

// departure is a pb.Departure. Its indexes refer to the trace's recordLog.
type departure struct {
	eventIndex, flowIndex uint32
	packetID              mark.PacketID
	echoIdentifier        uint16
}

// packetSeries is the latest record at one hop index.
type packetSeries struct {
	isUsed, awaitsOutcome bool
	hopIndex              uint8
	packetID              mark.PacketID
}

// add follows one record, and reports whether the outline has changed.
func (o *outline) add(logged *event, carried mark.Mark) bool {
	if logged.isDelivery() && logged.fragmentOffset == 0 {
		o.deliveryCount++
	}
	hadNewPrevious := o.hasNewPrevious
	o.hasNewPrevious = logged.kind == pb.EventKind_arrive && !logged.isAtPort() && addNeighbor(&o.previousSwitchIDs, logged.peer)
	isIrregular := o.checkOrder(logged.kind == pb.EventKind_arrive, carried)
	hasNewDenial := o.denials.add(logged, carried.PacketID, isIrregular)
	return o.addOutcome(logged, isIrregular) || hasNewDenial || hadNewPrevious
}

func (o *outline) addOutcome(logged *event, isIrregular bool) bool {
	switch {
	case isIrregular || logged.kind == pb.EventKind_error || logged.markMissing:
		// A status may be lost, and the collector would then not look for loss before the sample ends.
		o.lossSignCount++
		return o.lossSignCount == 1 || o.lossSignCount == 4 || o.lossSignCount == 16
	case logged.isDelivery():
		return setFlag(&o.hasDelivered)
	}
	return logged.kind == pb.EventKind_leave && addNeighbor(&o.nextSwitchIDs, logged.peer)
}

// addNeighbor adds switchID to switchIDs, and reports whether the list has changed.
func addNeighbor(switchIDs *[]string, switchID string) bool {
	if len(*switchIDs) == maxNeighborCount || slices.Contains(*switchIDs, switchID) {
		return false
	}
	*switchIDs = append(*switchIDs, switchID)
	return true
}

// checkOrder reports whether a packet arrives after a skipped ID, or before the previous one has left.
func (o *outline) checkOrder(isArrive bool, carried mark.Mark) bool {
	for index := range o.series {
		previous := o.series[index]
		if previous.isUsed && previous.hopIndex != carried.HopIndex {
			continue
		}
		o.series[index] = packetSeries{isUsed: true, awaitsOutcome: isArrive, hopIndex: carried.HopIndex, packetID: carried.PacketID}
		skippedCount := int(carried.PacketID) - int(previous.packetID) - 1
		return previous.isUsed && isArrive && skippedCount != -1 && (previous.awaitsOutcome || (skippedCount > 0 && skippedCount <= maxSkippedIDCount))
	}
	return false
}

// setFlag sets flag, and reports whether it was clear.
func setFlag(flag *bool) bool {
	wasClear := !*flag
	*flag = true
	return wasClear
}

func (o *outline) describe(status *pb.HopStatus) {
	status.HasDelivered, status.DeliveryCount, status.SuspectsLoss = o.hasDelivered, o.deliveryCount, o.lossSignCount > 0
	status.DeniesAllPackets = o.denials.isTotal()
	for _, switchID := range o.nextSwitchIDs {
		status.NextSwitchIds = append(status.NextSwitchIds, sanitizeText(switchID))
	}
	for _, switchID := range o.previousSwitchIDs {
		status.PreviousSwitchIds = append(status.PreviousSwitchIds, sanitizeText(switchID))
	}
}

// addDeparture lists added unless an earlier leave stands for it, and reports whether it did.
func (o *outline) addDeparture(log *recordLog, added departure) bool {
	logged, listed := log.events[added.eventIndex], &o.departures
	if logged.isAtPort() {
		listed = &o.deliveries
	} else {
		added.echoIdentifier = 0
	}
	if logged.kind != pb.EventKind_leave || logged.fragmentOffset != 0 || len(*listed) == maxDepartureCount || slices.ContainsFunc(*listed, func(other departure) bool {
		// A departure stands for every outer header, hop limit, concurrent count and sibling count.
		known := &log.events[other.eventIndex]
		logged.outerHeader, logged.hopLimit, logged.concurrentCount = known.outerHeader, known.hopLimit, known.concurrentCount
		logged.siblingCount = known.siblingCount
		if other.eventIndex != added.eventIndex && *known != logged {
			return false
		}
		earlier, later := &log.flows[other.flowIndex], &log.flows[added.flowIndex]
		if len(*listed) < maxTupleCount {
			return other.echoIdentifier == added.echoIdentifier && *earlier == *later
		}
		return logged.isAtPort() || len(*listed) >= maxAddressPairCount ||
			earlier.Network == later.Network && earlier.Source == later.Source && earlier.Destination == later.Destination
	}) {
		return false
	}
	*listed = append(*listed, added)
	return true
}

func (o *outline) noteArrival(arrivalTime time.Duration) {
	if !o.hasArrival || arrivalTime < o.firstArrivalTime {
		o.hasArrival, o.firstArrivalTime = true, arrivalTime
	}
}

// replaceVisitNumber gives packetID to the departure that a visit with visitNumber has just added, if it has.
func (o *outline) replaceVisitNumber(visitNumber, packetID mark.PacketID) {
	for _, listed := range [...][]departure{o.deliveries, o.departures} {
		if lastIndex := len(listed) - 1; lastIndex >= 0 && listed[lastIndex].packetID == visitNumber {
			listed[lastIndex].packetID = packetID
		}
	}
}

// describeDepartures returns those of departures that s reports.
func (s *subscription) describeDepartures(departures []departure) []*pb.Departure {
	var described []*pb.Departure
	log := &s.trace.log
	for _, listed := range departures {
		leave := &log.events[listed.eventIndex]
		if !s.reports(leave) {
			continue
		}
		message := &pb.Departure{
			Peer: sanitizeText(leave.peer), Flow: log.flows[listed.flowIndex].Proto(), PacketId: uint32(listed.packetID), EchoIdentifier: uint32(listed.echoIdentifier),
		}
		if leave.hasCompactMark {
			message.HasCompactMark, message.HopIndex, message.ArrivalTime = true, uint32(leave.hopIndex), int64(s.trace.outline.firstArrivalTime)
		}
		described = append(described, message)
	}
	return described
}
