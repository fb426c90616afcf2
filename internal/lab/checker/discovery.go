package checker

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/util/packetset"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// armingTolerance is how far the product may misjudge the order of a mark and the arming of another switch.
const armingTolerance = 100 * time.Millisecond

// findDiscoveryGrant returns the discovery grant of packetID, of the epoch that marked it if one did, or nil.
func (c *traceCheck) findDiscoveryGrant(packetID int) *pb.Grant {
	for _, grant := range c.trace.Final.GetEvidence().GetGrants() {
		first, count := int(grant.GetPacketIds().GetFirst()), int(grant.GetPacketIds().GetCount())
		if grant.GetIsDiscovery() && packetID >= first && packetID < first+count &&
			(packetID >= len(c.packets) || c.packets[packetID].mark == nil || c.packets[packetID].mark.getGrantEpoch() == grant.GetEpoch()) {
			return grant
		}
	}
	return nil
}

// isOutsideSample reports whether packetID searched for the path, or is provisional and direction leaves it out.
func (c *traceCheck) isOutsideSample(direction *pb.DirectionResult, packetID int) bool {
	grant := c.findDiscoveryGrant(packetID)
	return grant != nil && (!grant.GetIsProvisional() || slices.ContainsFunc(direction.GetPacketGroups(), func(group *pb.PacketGroup) bool {
		return group.GetFate() == pb.Fate_discovery && packetset.Set(group.GetPacketIds()).Contains(packetID)
	}))
}

// checkDiscovery checks that direction may leave packetID out of its sample.
func (c *traceCheck) checkDiscovery(direction *pb.DirectionResult, packetID int) error {
	grant, packet := c.findDiscoveryGrant(packetID), c.getPacket(packetID, isReply(direction))
	switch {
	case grant == nil:
		return errors.New("its grant did not declare it")
	case !grant.GetIsProvisional():
		return nil
	case packet != nil && !c.isDiscovery(packet) && !c.metRestart(packet) && !c.precedesSampleRestart(direction, packet):
		return errors.New("it is provisional, and met no hop that restarted or was not armed yet")
	case packet != nil && packet.isEverDelivered():
		return nil
	case packet != nil && c.coversMark(direction, packet):
		return errors.New("it was lost in the sample's period, outside every interruption")
	}
	if laterCount, minCount := countLaterDeliveries(direction, packetID), min(earlyEndPacketCount, max(1, int(direction.GetMarkedCount())/3)); laterCount < minCount {
		return fmt.Errorf("%d later packets were delivered, expected at least %d", laterCount, minCount)
	}
	return nil
}

// precedesSampleRestart reports whether direction discloses that its sample began again, and packet was delivered and was
// marked before every packet that its hop marked for that sample.
func (c *traceCheck) precedesSampleRestart(direction *pb.DirectionResult, packet *packetTruth) bool {
	if direction.GetSampleRestart() == nil || !packet.isEverDelivered() {
		return false
	}
	for packetID := range c.packets {
		if other := c.getPacket(packetID, isReply(direction)); other != nil && other.mark.hop == packet.mark.hop && other.mark.time < packet.mark.time &&
			!c.isOutsideSample(direction, packetID) {
			return false
		}
	}
	return true
}

// coversMark reports whether packet was marked in the period that direction states, and in none of its interruptions.
func (c *traceCheck) coversMark(direction *pb.DirectionResult, packet *packetTruth) bool {
	contains := func(period *pb.Period, margin time.Duration) bool {
		span := c.convertPeriod(period, margin)
		return span.Start <= packet.mark.time && packet.mark.time <= span.End
	}
	return contains(direction.GetSamplePeriod(), -periodTolerance) &&
		!slices.ContainsFunc(direction.GetInterruptions(), func(interruption *pb.Interruption) bool { return contains(interruption.GetPeriod(), periodTolerance) })
}

func countLaterDeliveries(direction *pb.DirectionResult, packetID int) (count int) {
	for _, group := range direction.GetPacketGroups() {
		for otherID := range packetset.Set(group.GetPacketIds()).All() {
			if group.GetFate() == pb.Fate_delivered && otherID > packetID {
				count++
			}
		}
	}
	return count
}

// metRestart reports whether a hop that marked packet, or that it was sent to, restarted from then until the verdict, has been
// unarmed since an earlier restart, or may have had no buffer for the trace yet.
func (c *traceCheck) metRestart(packet *packetTruth) bool {
	return packet.has(func(e *event) bool {
		hop := e.hop
		if e.Action == ledger.Sent {
			hop = c.getHop(e.getReceiver())
		} else if e.Action != ledger.Marked {
			return false
		}
		return hop.findRestart(packet.mark.time.Add(-armingTolerance)) <= c.readableTime || !hop.isArmed(e.time.Add(-armingTolerance), e.time) ||
			(c.isHitByFault(faults.LimitBuffers) && !hop.hasRecordIn(hop.findLastRestart(e.time), e.time))
	})
}

// hasRecordIn reports whether an epoch of h made its first record from startTime until before endTime.
func (h *hopTruth) hasRecordIn(startTime, endTime ledger.Time) bool {
	return slices.ContainsFunc(h.epochs, func(epoch *epochTruth) bool {
		return len(epoch.recordTimes) > 0 && startTime <= epoch.recordTimes[0] && epoch.recordTimes[0] < endTime
	})
}

// findLastRestart returns the latest restart of h before endTime, or 0.
func (h *hopTruth) findLastRestart(endTime ledger.Time) (lastTime ledger.Time) {
	for _, restartTime := range h.restartTimes {
		if restartTime < endTime {
			lastTime = max(lastTime, restartTime)
		}
	}
	return lastTime
}

// isDiscovery reports whether a hop on the real path of packet had not been armed at any time from the trace's first
// mark until packet was marked.
func (c *traceCheck) isDiscovery(packet *packetTruth) bool {
	firstTime, lastTime := c.firstMarkTime.Add(armingTolerance), packet.mark.time.Add(-armingTolerance)
	return packet.has(func(sent *event) bool {
		if sent.Action != ledger.Sent && sent.Action != ledger.Withheld {
			return false
		}
		receiver := c.getHop(sent.Peer)
		if !slices.ContainsFunc(receiver.armedSpans, func(span history.Span) bool { return span.Overlaps(firstTime, lastTime) }) {
			return true
		}
		// An agent whose trace table is full is not armed, although its standing rule is live.
		return packet.has(func(e *event) bool {
			return e.Action == ledger.Arrived && e.receives(sent) && e.Epoch == 0 && !e.MarkMissing && receiver.isArmed(c.firstMarkTime, e.time) &&
				!receiver.hasRecordIn(0, e.time)
		})
	})
}
