package agent

import (
	"fmt"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
)

const (
	// A flow with at least fastFlowPacketCount packets between two marks gets a random delay before each mark, so
	// that the sample cannot lock onto a periodic pattern.
	fastFlowPacketCount = 8
	// Reading the clock costs as much as the rest of a hook. After fastFlowPacketCount packets in vain, a sampler reads
	// it for only one packet in up to maxClockStride. A timer for each mark was rejected: it cost 2 µs a mark.
	maxClockStride = 32
)

// samplerChoice is the sampler that has been eligible longest, of those that a packet has matched.
type samplerChoice struct {
	slot         *flowSlot
	key          flowKey
	progress     progress
	eligibleTime time.Duration
}

// samplePacket counts packet for each sampler of port that matches it, and marks it if one is eligible. It makes no
// call for an IPv4 packet that matches nothing, or only selectors without address prefixes whose skip count has not
// run out. For those it compares only the keys, which two flows share with a probability of 2^-64.
func (a *Agent) samplePacket(port PortID, packet *Packet) Visit {
	view := a.samplerTable.view.Load()
	if view == nil {
		return Visit{}
	}
	var input keyInput
	if packet.Flow.Source.Is4() {
		// makeKeyInput is too large to be inlined.
		input = makeIPv4KeyInput(port, &packet.Flow)
	} else {
		input = makeKeyInput(port, &packet.Flow)
	}
	var choice samplerChoice
	shapes := view.shapes
	for index := range shapes {
		exact := &shapes[index]
		key := exact.computeKey(input)
		if !view.mayContain(key) {
			continue
		}
		for slot, current := range view.listSlots(key) {
			if current&skipCountMask == 0 || exact.isPartial() || !slot.swapProgress(current, current+packetUnit-1) {
				a.countMatch(&choice, slot, key, exact.isPartial(), port, &packet.Flow)
			}
		}
	}
	if choice.slot == nil {
		return Visit{}
	}
	return a.markIfEligible(&choice, port, packet)
}

// countMatch counts the packet if the entry in slot matches it, and updates choice unless the packet is skipped.
func (a *Agent) countMatch(choice *samplerChoice, slot *flowSlot, key flowKey, isPartial bool, port PortID, tuple *flow.Tuple) {
	for {
		current := slot.loadProgress()
		switch {
		case flowKey(slot.key.Load()) != key || isPartial && slot.findEntry(key, port, tuple) == nil:
			return
		case current&openFlag == 0:
			// The entry is entering or leaving the slot, or the table has been resized.
			if entry := slot.findEntry(key, port, tuple); entry != nil {
				entry.spilledCount.Add(1)
				a.reportDemand(entry.sampler)
			}
			return
		case current&skipCountMask != 0:
			if slot.swapProgress(current, current+packetUnit-1) {
				return
			}
		case slot.swapProgress(current, current+packetUnit):
			if eligibleTime := time.Duration(slot.eligibleTime.Load()); eligibleTime == awaitingDemand {
				if entry := slot.findEntry(key, port, tuple); entry != nil {
					a.reportDemand(entry.sampler)
				}
			} else if eligibleTime != never && (choice.slot == nil || eligibleTime < choice.eligibleTime) {
				*choice = samplerChoice{slot: slot, key: key, progress: current + packetUnit, eligibleTime: eligibleTime}
			}
			return
		}
	}
}

// markIfEligible reads the clock, and then marks packet or sets the skip count of choice.
func (a *Agent) markIfEligible(choice *samplerChoice, port PortID, packet *Packet) Visit {
	now := a.now()
	if now >= max(choice.eligibleTime, time.Duration(a.nextMarkTime.Load())) {
		if entry := choice.slot.findEntry(choice.key, port, &packet.Flow); entry != nil && choice.slot.loadProgress().isSameEntry(choice.progress) {
			return a.markPacket(entry.sampler, packet)
		}
	}
	if maxStride := uint32(min(choice.progress.getPacketCount()/fastFlowPacketCount, maxClockStride)); maxStride > 1 {
		// If another packet or a mark has come between, the next packet reads the clock again.
		choice.slot.swapProgress(choice.progress, choice.progress+progress(uint32(mixBits(uint64(now), uint64(choice.progress)))%maxStride))
	}
	return Visit{}
}

func (a *Agent) sendProbe(s *sampler) {
	now := a.now()
	s.nextMarkTime = max(s.nextMarkTime, now-s.interval/2) + s.interval
	probe := Probe{Port: s.port, Flow: s.selector.FirstTuple(), sampler: s}
	if probe.Flow.Protocol.HasPorts() {
		// A wildcard port takes many values, so that the probes spread over ECMP branches and backends.
		port := firstEphemeralPort + uint16(s.drawRandom()%firstEphemeralPort)
		if probe.Flow.SourcePort == 0 {
			probe.Flow.SourcePort = port
		}
		if probe.Flow.DestinationPort == 0 {
			probe.Flow.DestinationPort = port
		}
	}
	a.deferCall(func() { a.config.Datapath.SendProbe(probe) })
}

// drawRandom returns a pseudo-random value that changes with each mark.
func (s *sampler) drawRandom() uint64 {
	return mixBits(s.trace.epoch, (uint64(s.markedCount)+1)*0x9E3779B97F4A7C15)
}

// markPacket gives packet the next ID of s and logs its arrival, if s may mark now.
func (a *Agent) markPacket(s *sampler, packet *Packet) Visit {
	a.mutex.Lock()
	defer a.unlock()
	now, switchSlotTime := a.now(), time.Duration(a.nextMarkTime.Load())
	// A probe follows a timer whose delay varies, so its slots are shifted by half an interval.
	slotTime := s.slotTime
	if s.probe {
		slotTime -= s.interval / 2
	}
	if !s.canMark() || now < max(slotTime, switchSlotTime) {
		return Visit{}
	}
	a.nextMarkTime.Store(int64(max(switchSlotTime, now-switchMarkBurst) + time.Duration(float64(time.Second)/a.config.MaxMarksPerSecond)))
	s.slotTime += max(slotTime+s.interval, now) - slotTime
	s.shareSlotTime()
	assigned := mark.Mark{Tag: s.trace.tag, PacketID: s.findNextID(), Probe: s.probe}
	s.markedCount++
	a.stats.MarkedPacketCount++
	assigned.Flush = s.markedCount == s.markLimit || (s.isFinalGrant && s.markedCount == s.grantedCount)
	visit := newVisit(s.trace, assigned)
	a.appendRecord(visit, s.makeArriveEvent(), packet)

	countSinceMark := s.takeCountSinceMark()
	s.matchedCountAtMark += countSinceMark
	if !s.probe {
		s.nextMarkTime = s.slotTime
		if countSinceMark >= fastFlowPacketCount {
			s.nextMarkTime += time.Duration(s.drawRandom() % uint64(s.interval/2))
		}
		s.setEligibleTime(s.nextMarkTime)
	}
	// A sampler that closes reports by itself.
	if assigned.Flush && (!s.isFinalGrant || s.markedCount < s.grantedCount) {
		a.publishStatus(s.trace)
		a.requestWatermark(s.trace)
	}
	if !s.canMark() {
		// The update may call the datapath, which a hook must not do.
		s.setEligibleTime(never)
		a.scheduleUpdate(s, now, now)
	}
	return visit
}

// shareSlotTime charges the latest mark of s to the other samplers of its rate group.
func (s *sampler) shareSlotTime() {
	for _, other := range s.trace.samplers {
		if other != s && other.rateGroup == s.rateGroup {
			other.slotTime = max(other.slotTime, s.slotTime)
			other.setEligibleTime(max(other.eligibleTime, other.slotTime))
		}
	}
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
