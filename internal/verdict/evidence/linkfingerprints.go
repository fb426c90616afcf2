package evidence

import (
	"cmp"
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A vanished mark may have arrived as an unmarked packet. If a link loses nothing and delivers within D, then the
// packets with one fingerprint satisfy, for every interval,
//
//	vanished marks + unmarked departures in [t0, t1]  <=  unmarked arrivals in [t0, t1 + D]
//
// A violation proves a loss. Copies only raise the right side. Most fingerprints belong to one packet, so the first
// question is whether any arrival has that of the mark. The sender is asked only if one has.

// equalMarks is the vanished marks of one class that one epoch sent, in the order of their leaves.
type equalMarks struct {
	departures, arrivals packetClass
	marks                []passage
}

// checkFingerprints decides the marks that vanished on link by the rings of receiver, an epoch of its receiving switch.
func (s *summarizer) checkFingerprints(link *suspectLink, receiver *Epoch) {
	classes := s.classes[:0]
	// firstIndexes has the first of classes with each fingerprint. Few fingerprints have a second one.
	firstIndexes := make(map[uint32]int, len(link.vanished))
	for markIndex, mark := range link.vanished {
		if mark.from.fingerprint == 0 {
			continue
		}
		if !s.isOverdue(link, receiver, mark) {
			if len(classes) > 0 && s.isSamplerClosed(mark.packetID) {
				// The link has lost earlier marks. One watermark then answers for the last marks too.
				s.askForArrivals(link, receiver, mark)
			}
			continue
		}
		if s.awaitLastEqualMark(receiver, mark) {
			continue
		}
		departures := s.getDepartureClass(mark)
		index, isKnown := firstIndexes[mark.from.fingerprint]
		if !isKnown {
			index, firstIndexes[mark.from.fingerprint] = len(classes), len(classes)
		}
		for index < len(classes) && classes[index].departures != departures {
			index++
		}
		if index == len(classes) {
			classes = append(classes, equalMarks{departures, s.getArrivalClass(link, receiver, mark), slices.Clip(link.vanished[markIndex : markIndex+1])})
		} else {
			classes[index].marks = append(classes[index].marks, mark)
		}
	}
	// The pooled list must not keep the trace in memory.
	defer clear(classes)
	s.classes = classes
	for index := range classes {
		class := &classes[index]
		slices.SortStableFunc(class.marks, func(left, right passage) int { return cmp.Compare(left.from.time, right.from.time) })
		var ambiguous []passage
		for _, mark := range class.marks {
			if s.checkOwnArrival(link, receiver, mark) {
				ambiguous = append(ambiguous, mark)
			}
		}
		if len(ambiguous) > 0 {
			s.checkDeficit(class, ambiguous)
		}
	}
}

// awaitLastEqualMark reports whether the last mark of the span of mark is not overdue at receiver. Each further equal mark would replace the queries.
func (s *summarizer) awaitLastEqualMark(receiver *Epoch, mark passage) bool {
	lastTime := s.findLeaveSpan(mark).lastTime
	dueTime := s.getClock(mark.from).Latest(lastTime) + s.evidence.GetTransitBound()
	if lastTime == mark.from.time || receiver.watermarkBounds.start >= dueTime || !s.canAnswer(receiver) {
		return false
	}
	mark.from.raiseMarkCheck(pb.MarkCheck_fingerprint_awaited)
	receiver.queries.dueTime = max(receiver.queries.dueTime, dueTime)
	return true
}

// checkOwnArrival decides mark if it has no equal, and otherwise reports that the deficit of its class must.
func (s *summarizer) checkOwnArrival(link *suspectLink, receiver *Epoch, mark passage) (isAmbiguous bool) {
	// On a link that is known to strip marks, most can be explained without waiting for the longest delay.
	if slices.Contains(s.log.strippingLinks, [2]string{link.senderID, link.receiverID}) {
		prompt := s.askForArrivalsWithin(link, receiver, mark, s.evidence.GetTransitBound(), promptArrivalQuery)
		if s.checkStripping(link, receiver, mark, prompt, promptDepartureQuery) {
			return false
		}
	}
	switch query := s.askForArrivals(link, receiver, mark); {
	case query == nil:
	case query.answer == nil:
		mark.from.raiseMarkCheck(pb.MarkCheck_fingerprint_awaited)
	case query.getMaxCount() > 0:
		// One mark from before the ring would leave the interval of the whole class incomplete.
		isCovered := query.isComplete(query.message.GetStart() - s.evidence.GetTransitBound())
		return !s.checkStripping(link, receiver, mark, query, equalDepartureQuery) && isCovered
	case query.isComplete(query.message.GetStart()):
		mark.from.raiseMarkCheck(pb.MarkCheck_no_equal_packet_arrived)
	}
	return false
}

// isOverdue reports whether mark should have reached receiver, so that its record is not merely still under way.
func (s *summarizer) isOverdue(link *suspectLink, receiver *Epoch, mark passage) bool {
	hasPassedTransitBound := receiver.hasWatermarkBounds && receiver.watermarkBounds.start >= s.getLeaveTime(mark.from)+s.evidence.GetTransitBound()
	return hasPassedTransitBound || (mark.packetID < link.lastCrossedID && receiver.hasWatermarkBounds)
}

func (s *summarizer) getDepartureClass(mark passage) packetClass {
	tuple := s.log.tuples[mark.from.flowIndex]
	addresses := flow.Tuple{Network: tuple.Network, Protocol: tuple.Protocol, Source: tuple.Source, Destination: tuple.Destination}
	return packetClass{epoch: s.log.epochs[mark.from.epochIndex], peer: s.getAddressedID(mark.from), isSent: true, flow: addresses, fingerprint: mark.from.fingerprint}
}

func (s *summarizer) getArrivalClass(link *suspectLink, receiver *Epoch, mark passage) packetClass {
	class := s.getDepartureClass(mark)
	// A packet may lose its 16-byte mark and get a false compact one, which only another trace claims.
	class.epoch, class.peer, class.isSent, class.includesCompact = receiver, link.senderID, false, !s.hasCompactMark(mark)
	return class
}

// askForArrivals asks how many unmarked packets that equal mark reached receiver from the sender of link, in the time in
// which mark, or another of its leaveSpan, could have. receiver may be an epoch of any switch. The result is that of ask.
func (s *summarizer) askForArrivals(link *suspectLink, receiver *Epoch, mark passage) *fingerprintQuery {
	return s.askForArrivalsWithin(link, receiver, mark, s.getMaxDelay(), ownArrivalQuery)
}

func (s *summarizer) askForArrivalsWithin(link *suspectLink, receiver *Epoch, mark passage, delay int64, purpose queryPurpose) *fingerprintQuery {
	sender, equal := s.log.epochs[mark.from.epochIndex], s.findLeaveSpan(mark)
	return s.ask(queryKey{s.getArrivalClass(link, receiver, mark), sender, equal.firstTime, equal.lastTime, purpose}, func() (start, end int64) {
		return receiver.clock.FindTimeBefore(equal.startTime), receiver.clock.FindTimeAfter(sender.clock.Latest(equal.lastTime) + delay)
	})
}

// checkDeficit applies the inequality to the whole of class, and charges each missing packet to one of ambiguous: equal
// packets are interchangeable for the tenant. The interval lasts a transit bound beyond the last mark, so that it
// includes a retransmission.
func (s *summarizer) checkDeficit(class *equalMarks, ambiguous []passage) {
	sender, receiver, transitBound := class.departures.epoch, class.arrivals.epoch, s.evidence.GetTransitBound()
	first, last := s.findLeaveSpan(ambiguous[0]), s.findLeaveSpan(ambiguous[len(ambiguous)-1])
	// A query for each further mark would never be answered while marks go on, so an unanswered interval is kept.
	lastTimes := s.log.deficitEnds[class.departures]
	for index := 0; index <= len(lastTimes); index++ {
		if index == len(lastTimes) {
			if index > 0 && lastTimes[index-1] >= last.lastTime {
				return
			}
			lastTimes = s.log.addDeficitEnd(class.departures, last.lastTime)
		}
		lastTime := lastTimes[index]
		if lastTime < first.lastTime {
			continue
		}
		// A departure is dated after its send, so the receiver's interval starts a transit bound earlier than the sender's.
		sent := s.ask(queryKey{class.departures, sender, first.firstTime, lastTime, deficitQuery}, func() (start, end int64) {
			return first.firstTime, lastTime + transitBound
		})
		received := s.ask(queryKey{class.arrivals, sender, first.firstTime, lastTime, deficitQuery}, func() (start, end int64) {
			startTime := min(first.startTime, sender.clock.Earliest(first.firstTime)-transitBound)
			return receiver.clock.FindTimeBefore(startTime), receiver.clock.FindTimeAfter(sender.clock.Latest(lastTime+transitBound) + s.getMaxDelay())
		})
		switch {
		case sent == nil || received == nil:
			return
		case sent.answer == nil || received.answer == nil:
			for _, mark := range ambiguous {
				mark.from.raiseMarkCheck(pb.MarkCheck_fingerprint_awaited)
			}
			return
		case received.isComplete(received.message.GetStart()):
			class.chargeDeficit(int64(sent.answer.GetPacketCount())-int64(received.getMaxCount()), first.firstTime, lastTime)
		}
	}
}

func (l *Log) addDeficitEnd(departures packetClass, lastTime int64) []int64 {
	if l.deficitEnds == nil {
		l.deficitEnds = map[packetClass][]int64{}
	}
	l.deficitEnds[departures] = append(l.deficitEnds[departures], lastTime)
	return l.deficitEnds[departures]
}

// chargeDeficit takes as many of the marks that left from firstTime to lastTime for lost as packets are missing.
// unmarkedDeficit is the unmarked departures less the unmarked arrivals of that interval.
func (c *equalMarks) chargeDeficit(unmarkedDeficit, firstTime, lastTime int64) {
	var undecided []passage
	for _, mark := range c.marks {
		if firstTime <= mark.from.time && mark.from.time <= lastTime && !mark.from.isProvenLost() {
			undecided = append(undecided, mark)
		}
	}
	for _, mark := range undecided[:max(0, int64(len(undecided))+min(0, unmarkedDeficit))] {
		mark.from.raiseMarkCheck(pb.MarkCheck_equal_packet_missing)
	}
}

// checkStripping reports whether mark arrived without its mark: arrivals, which may be nil, has counted an equal packet,
// and the sender sent no other.
func (s *summarizer) checkStripping(link *suspectLink, receiver *Epoch, mark passage, arrivals *fingerprintQuery, purpose queryPurpose) bool {
	if arrivals == nil || (arrivals.answer != nil && arrivals.answer.GetPacketCount() == 0) {
		return false
	}
	sender, equal := s.log.epochs[mark.from.epochIndex], s.findLeaveSpan(mark)
	// arrivals begins with the visit of mark, which may have been long before its leave.
	startTime := min(equal.firstTime, sender.clock.FindTimeBefore(equal.startTime))
	sent := s.ask(queryKey{s.getDepartureClass(mark), sender, equal.firstTime, equal.lastTime, purpose}, func() (start, end int64) {
		return startTime - s.getMaxDelay(), sender.clock.FindTimeAfter(receiver.clock.Latest(arrivals.message.GetEnd()))
	})
	switch {
	case sent == nil:
	case sent.answer == nil || arrivals.answer == nil:
		mark.from.raiseMarkCheck(pb.MarkCheck_fingerprint_awaited)
	case sent.getMaxCount() == 0 && sent.isComplete(max(sent.message.GetStart(), startTime-s.measureLongestWait(link))):
		mark.from.raiseMarkCheck(pb.MarkCheck_marks_stripped)
		if ends := [2]string{link.senderID, link.receiverID}; !slices.Contains(s.log.strippingLinks, ends) {
			s.log.strippingLinks = append(s.log.strippingLinks, ends)
		}
		return true
	}
	return false
}

// measureLongestWait returns how long after its departure an unmarked packet of link may be dated, if it waits in the receive queue as long as a mark did.
// A queue that has overflowed may have let no mark through.
func (s *summarizer) measureLongestWait(link *suspectLink) int64 {
	if s.sumReceiveDrops(link.receiverID) > 0 {
		return s.getMaxDelay()
	}
	var receiveDelay int64
	for _, event := range s.log.events {
		if event.GetPeer() == link.senderID {
			receiveDelay = max(receiveDelay, computeMaxReceiveDelay(event))
		}
	}
	return min(s.getMaxDelay(), s.evidence.GetTransitBound()+receiveDelay)
}
