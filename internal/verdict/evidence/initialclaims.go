package evidence

import (
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A claim states its start on the clock of its switch, which the first status reveals. An initial claim saves that round trip:
// it goes with the first request, and starts early by a margin. If the status shows that to be too late, a claim follows as usual.

const (
	// initialClaimMargin covers the dial and the round trip of the first request.
	initialClaimMargin = int64(250 * time.Millisecond)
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
	found.message.Since = min(found.message.GetSince(), departure.StartTime)
}

// ListInitialClaims returns Subscribe.initial_claims for a request to switchID at requestTime.
func (l *Log) ListInitialClaims(switchID string, requestTime time.Duration) (messages []*pb.Claim) {
	for _, initial := range l.initialClaims[switchID] {
		messages = append(messages, initial.copyMessage(initial.message.GetSince()-initialClaimMargin-int64(requestTime)))
	}
	return messages
}
