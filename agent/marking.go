package agent

import (
	"fmt"
	"time"

	"github.com/curiocloud/hoptrace/mark"
)

// maxMatchedGroupCount bounds the groups that one packet is offered to. Further ones only count it.
const maxMatchedGroupCount = 8

// groupMatch is a group that has counted a packet, and its count with that packet.
type groupMatch struct {
	slot         *flowSlot[groupEntry]
	matchedCount uint64
}

// groupMatches is the groups that have counted a packet, which arrived at now.
type groupMatches struct {
	groups [maxMatchedGroupCount]groupMatch
	count  uint64
	now    time.Duration
	// needsOffer is set unless the packet bypasses every group.
	needsOffer bool
}

// matchGroups counts packet for each group of port that matches it, and adds them to the empty matches.
func (a *Agent) matchGroups(matches *groupMatches, port PortID, packet *Packet) {
	for slot, key := range a.samplerTable.findSlots(uint32(port), &packet.Flow) {
		// A group that can be bypassed matches every packet with its key, which two flows share with a probability of 2^-63.
		limit := bypassLimit(slot.bypass.Load())
		if limit == 0 {
			entry := slot.entry.Load()
			if !entry.matches(uint32(port), &packet.Flow) || !entry.qualifier.matches(packet) {
				continue
			}
		}
		if matches.count == 0 {
			matches.now = a.now()
			a.stalls.notePacket(matches.now)
		}
		matchedCount, hasKey := slot.addPackets(key, packet.getSegmentCount())
		if !hasKey {
			continue
		}
		matches.needsOffer = matches.needsOffer || !limit.covers(matches.now, matchedCount)
		// Reservoir sampling gives each of too many groups its share of the packets.
		index := matches.count
		if matches.count++; index >= maxMatchedGroupCount {
			index = mixBits(matchedCount, index) % matches.count
		}
		if index < maxMatchedGroupCount {
			matches.groups[index] = groupMatch{slot, matchedCount}
		}
	}
}

// offerToGroups marks packet if one of the groups chooses it.
func (a *Agent) offerToGroups(matches []groupMatch, now time.Duration, counted *flowCount, packet *Packet) Visit {
	var groups [maxMatchedGroupCount]*samplerGroup
	var samplerCount uint32
	for index, match := range matches {
		if entry := match.slot.entry.Load(); entry != nil {
			groups[index] = &entry.value
			samplerCount += entry.value.memberCount.Load()
		}
	}
	var chosen *samplerGroup
	var chosenSlotTime time.Duration
	for index, g := range groups[:len(matches)] {
		if g == nil {
			continue
		}
		if g.demand.isWanted.Load() {
			a.reportDemand(g)
		}
		var rivalCount uint32
		if len(matches) > 1 {
			rivalCount = samplerCount - min(g.memberCount.Load(), samplerCount)
		}
		if slotTime, isChosen := g.offerPacket(now, matches[index].matchedCount, rivalCount); isChosen && (chosen == nil || slotTime < chosenSlotTime) {
			chosen, chosenSlotTime = g, slotTime
		}
	}
	if chosen == nil {
		return Visit{}
	}
	for _, g := range groups[:len(matches)] {
		if g != nil {
			g.takenCount.Add(1)
		}
	}
	if now < time.Duration(a.nextMarkTime.Load()) {
		return Visit{}
	}
	a.lockForHook()
	defer a.unlock()
	c := chosen.takeTurn()
	if c == nil {
		return Visit{}
	}
	entry := c.sampler.entry
	if c.watch != nil {
		entry = c.watch.entry
	}
	switch {
	case !entry.matches(uint32(counted.point.port), &packet.Flow) || !entry.qualifier.matches(packet):
		// The slot of chosen was that of another flow when it counted the packet.
		return Visit{}
	case c.watch != nil:
		return a.markReply(c.sampler, c.watch, *counted, packet)
	}
	return a.markPacket(c.sampler, *counted, packet)
}

// markPacket gives packet the next ID of s and logs its arrival, if s and the switch may mark now.
func (a *Agent) markPacket(s *sampler, counted flowCount, packet *Packet) Visit {
	a.prefetchSum = s.trace.prefetchLog()
	now := a.now()
	if a.closed || !s.canMark() || now < max(s.slotTime, time.Duration(a.nextMarkTime.Load())) {
		return Visit{}
	}
	a.chargeSwitchRate(now)
	visit := newVisit(s.trace, s.makeNextMark())
	a.appendRecord(visit, s.makeArriveEvent(), counted, packet)
	a.countMark(s, now)
	a.noteMarkedConnection(s, packet)
	return visit
}

// chargeSwitchRate accounts for one mark at markTime under Config.MaxMarksPerSecond.
func (a *Agent) chargeSwitchRate(markTime time.Duration) {
	slotTime := max(time.Duration(a.nextMarkTime.Load()), markTime-switchMarkBurst)
	a.nextMarkTime.Store(int64(slotTime + time.Duration(float64(time.Second)/a.config.MaxMarksPerSecond)))
}

func (s *sampler) makeNextMark() mark.Mark {
	number := s.markedCount + 1
	return mark.Mark{Tag: s.trace.tag, PacketID: s.findNextID(), Probe: s.probe, Flush: number == s.markLimit || s.isFinalGrant && number == s.grantedCount}
}

// countMark accounts for the use of the next ID of s at markTime. A hook may call it.
func (a *Agent) countMark(s *sampler, markTime time.Duration) {
	s.displacedCount += s.countDisplaced(markTime, 1)
	s.markedCount++
	a.stats.MarkedPacketCount++
	s.slotTime = max(s.slotTime+s.interval, markTime)
	a.updateMatchHistory(s)
	s.history.noteMark(s.markedCount, markTime-s.computeWindowUsed(a.now()))
	s.matchedCountAtMark = s.matchedCount
	s.restartWait(markTime)
	// A sampler that closes reports by itself.
	if s.markedCount == s.markLimit && (!s.isFinalGrant || s.markedCount < s.grantedCount) {
		a.publishStatus(s.trace)
		a.requestWatermark(s.trace)
	}
	for _, other := range s.trace.samplers {
		if other.rateGroup == s.rateGroup {
			other.slotTime = max(other.slotTime, s.slotTime)
			other.updateContenders(markTime)
		}
	}
	if !s.canMark() {
		// The update may call the datapath, which a hook must not do.
		now := a.now()
		a.scheduleUpdate(s, now, now)
	}
}

// countTaken returns a running total of the packets that s could have marked, and that were used for any mark.
func (s *sampler) countTaken() uint64 {
	if s.entry != nil {
		return s.entry.value.takenCount.Load()
	}
	if s.follower != nil {
		_, takenCount := s.sumWatches()
		return takenCount
	}
	return 0
}

// restartWait begins the wait of s for its next mark.
func (s *sampler) restartWait(now time.Duration) {
	s.waitStart, s.takenCountAtWait = now, s.countTaken()
}

// countDisplaced returns the marks that s has missed in its current wait although it had packets for them. It has
// just taken ownCount of those packets itself.
func (s *sampler) countDisplaced(now time.Duration, ownCount uint64) uint32 {
	if !s.isWaiting {
		return 0
	}
	missedCount := uint64(max(now-max(s.slotTime, s.waitStart), 0) / s.interval)
	if !s.probe {
		missedCount = min(missedCount, max(s.countTaken()-s.takenCountAtWait, ownCount)-ownCount)
	} else if !s.isProbeDelayed {
		return 0
	}
	return uint32(min(missedCount, uint64(mark.MaxPacketID)))
}

func (s *sampler) findNextID() mark.PacketID {
	offset := s.markedCount
	for _, grant := range s.grants {
		if offset < grant.count {
			return mark.PacketID(grant.first + offset)
		}
		offset -= grant.count
	}
	panic(fmt.Sprintf("sampler has marked %d packets with %d granted", s.markedCount, s.grantedCount))
}
