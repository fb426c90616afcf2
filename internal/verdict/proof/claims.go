// Package proof decides what the facts of a trace prove about each packet and each direction.
//
// Every claim is an ordered list of premises, and this file has all of them. A claim is proven, or it has a first
// missing premise, which GetReason words. Nothing is concluded by elimination.
package proof

// The claims about packets that were not delivered. The last record of the packets selects one.
var (
	// loggedDrop: the hop discarded the packets for the reason that it logged.
	loggedDrop = []premise[packetQuestion]{hopArmed, watermarkPassed, arrivalLogged, predecessorSent, notCongestedByProbes}

	// silentAtHop: the packets arrived at the hop and never left it.
	silentAtHop = []premise[packetQuestion]{hopArmed, recordsComplete, predecessorSent}

	// silentBesideCopy: as silentAtHop, but the hop logged the outcome of a copy for another port.
	silentBesideCopy = []premise[packetQuestion]{hopArmed, arrivalLogged, recordsComplete, predecessorSent}

	// lostOnLink: the hop sent the packets, and the receiver never saw them.
	lostOnLink = []premise[packetQuestion]{
		sentWithMark, hopArmed, arrivalLogged, clockRelated,
		receiverArmed, probesAccepted, flowClaimed, arrivalsAttributed, receiverRecordsComplete, marksIntact, linkNotSlow,
		marginPassed, notLostForMark, notStripped, tunnelWatched, otherReceiversComplete, notCongestedByProbes,
	}

	// lostAtOtherPort: the hop gave the packets to another port than their destination's. It is never proven, because
	// that port's guest may forward them.
	lostAtOtherPort = []premise[packetQuestion]{hopArmed, portsVerified, watermarkPassed, portRead, destinationReached}

	// lostAsUnknownCopy: a hop copied the packets, and the copies ended differently. It is never proven.
	lostAsUnknownCopy = []premise[packetQuestion]{hopArmed, watermarkPassed, decidingCopyKnown}

	// everyCopyLogged: the hop made no copy of the packets but those of its records.
	everyCopyLogged = []premise[packetQuestion]{recordsComplete}

	// neverSent: the guest fragmented the datagram, and this part never reached the first hop. It is proven only by
	// the rules of format 3 and earlier.
	neverSent = []premise[packetQuestion]{firstHopLogged, firstHopSawNothingMore, everyFragmentMarked}
)

// The claims about packets without a mark, in a direction whose marks were all delivered and whose counts show a loss.
var (
	// unmarkedDiscards: the hop discarded packets of the flow for the reason under which it counted them.
	unmarkedDiscards = []premise[unmarkedQuestion]{countingHopArmed, countingHopProcessed, predecessorCounted, discardsExplainDeficit}

	// unmarkedLostOnLink: the sender listed the fingerprints of packets that it sent, and some reached no switch that may have got them.
	unmarkedLostOnLink = []premise[unmarkedQuestion]{countingHopArmed, countingHopProcessed, listedLinkNotSlow, receiverMatched, standbysMatched}
)

// The claims about a direction in which no loss is proven.
var (
	// noLoss: the flow lost nothing in the period of the sample.
	noLoss = []premise[directionQuestion]{
		everyPacketDelivered, samplingComplete, originsNotStalled, sampleNotEmpty, noCountedLoss,
		endHopsForwarded, sampleRepresentative, sampleDated, periodKnown, flowCovered, thinSampleCounted, repliesWatched, sampleNotStarved, firstRepliesCovered,
		connectionsCounted, deliveriesBalanced, sourceConfirmed, handoverComplete,
	}

	// noTraffic: no packet of the flow was sent in the window.
	noTraffic = []premise[directionQuestion]{
		everyPacketDelivered, originsUninterrupted, migrationsFollowed, windowWatched, stallsReported, entriesWatchedTogether, requestsAnswerable, connectionsWatched,
	}
)

// UnrecordedNoLossPremises are those of noLoss on which evidence of format 2 has no data.
var UnrecordedNoLossPremises = []PremiseName{originsNotStalled.name, noCountedLoss.name, thinSampleCounted.name}
