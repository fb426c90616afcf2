package evidence

import (
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A claim states its start on the clock of its switch, which the first status reveals. An initial claim saves that round trip:
// it goes with the first request, and starts early by a margin. If the status shows that to be too late, a claim follows as usual.

const (
	// The margin has roundTripFactor times the sender's latest round trip, for that of the first request and its dial. A longer one
	// would copy more visits of other traces, which can be taken for those of equal packets.
	roundTripFactor, maxRoundTripMargin = 3, int64(250 * time.Millisecond)
	// maxInitialClaimCount bounds those at one switch, which are in addition to its maxNarrowClaimCount.
	maxInitialClaimCount = 16
)

// RequestInitialClaim adds an initial claim that covers departure at switchID, which has not reported an epoch.
func (l *Log) RequestInitialClaim(switchID string, departure *CompactDeparture) {
	claims := l.initialClaims[switchID]
	found := findClaim(claims, departure)
	if found == nil {
		if len(claims) == maxInitialClaimCount {
			return
		}
		if l.initialClaims == nil {
			l.initialClaims = map[string][]claim{}
		}
		claims = append(claims, buildClaim(departure, false))
		l.initialClaims[switchID], found = claims, &claims[len(claims)-1]
	}
	found.message.Since = min(found.message.GetSince(), departure.StartTime-claimMargin-min(roundTripFactor*departure.Sender.measureRoundTrip(), maxRoundTripMargin))
}

// measureRoundTrip returns the width of the latest clock sample of e, whose clock must be known.
func (e *Epoch) measureRoundTrip() int64 {
	samples := e.facts.GetClockSamples()
	return max(0, computeWidth(samples[len(samples)-1]))
}

// ListInitialClaims returns Subscribe.initial_claims for a request to switchID at requestTime.
func (l *Log) ListInitialClaims(switchID string, requestTime time.Duration) (messages []*pb.Claim) {
	for _, initial := range l.initialClaims[switchID] {
		messages = append(messages, initial.copyMessage(initial.message.GetSince()-int64(requestTime)))
	}
	return messages
}
