package evidence

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A packet that the predecessor of a hop's agent marked for another trace may be delayed on each later link. But each later hop
// holds the visits that it has forwarded. One that has had no further visit with a key since some time has not sent such a packet since.

// findForeignSendTime returns a time after which the hop of previous has forwarded no packet that equals that of previous, and
// whose visit the log lacks. The hop must have reported until endTime. It asks the hop for its visits from startTime on, and
// isAwaited is set until those have come.
func (l *Log) findForeignSendTime(previous *visitMatch, startTime, endTime int64) (sendTime int64, isAwaited bool) {
	epoch, arrival := previous.arrival.epoch, previous.arrival
	departure := &CompactDeparture{
		SenderID: l.events[arrival.eventIndex].GetPeer(), Flow: l.tuples[arrival.flowIndex], StartTime: startTime, fingerprint: arrival.fingerprint,
	}
	if findClaim(epoch.claims.requested, departure) == nil || len(previous.link.arrivals) > len(previous.link.leaves) ||
		slices.ContainsFunc(epoch.visits.unjoined, func(run visitRun) bool {
			return slices.ContainsFunc(run.records, func(held storedRecord) bool {
				return held.fingerprint == arrival.fingerprint && run.events[held.eventIndex].GetKind() == pb.EventKind_arrive
			})
		}) {
		return previous.foreignEndTime, false
	}
	completeSince, recordCount, isConfirmed := epoch.claims.findCoverage(epoch.requestClaim(departure), departure)
	if !isConfirmed || recordCount > epoch.Watermark().GetRecordCount() {
		return previous.foreignEndTime, true
	}
	if completeSince == fact.DistantFuture {
		return previous.foreignEndTime, false
	}
	sendTime = epoch.clock.Latest(max(completeSince, epoch.facts.GetArmedSince()))
	if !epoch.hasAllRecords(timeRange{sendTime, endTime}) {
		return previous.foreignEndTime, false
	}
	return min(sendTime, previous.foreignEndTime), false
}
