package agent

import (
	"slices"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// startRelease calls release, for a conditional request with Config.DefersHooks only after the hooks of all earlier packets.
// A collector repeats a request until it has a reply.
func (s *Session) startRelease(request *pb.Release) {
	tag := mark.Tag(request.GetTag())
	switch {
	case request.StoredRecordCount == nil || !s.agent.config.DefersHooks:
		s.release(request)
	case !s.drainingReleases[tag]:
		s.drainingReleases[tag] = true
		s.agent.deferCall(func() {
			s.agent.config.Datapath.Drain(tag, func() {
				s.runLocked(func() {
					delete(s.drainingReleases, tag)
					s.release(request)
				})
			})
		})
	}
}

// release removes a trace. If a conditional request would discard records, they are sent instead.
func (s *Session) release(request *pb.Release) {
	if request.StoredRecordCount != nil && s.agent.hasUnstoredRecords(request) {
		// The marks of other traces of the flow would otherwise add a record before each further request.
		if t := s.agent.traces[mark.Tag(request.GetTag())]; t != nil {
			t.releaseClaims()
		}
		s.queueRefusal(&pb.HopStatus{Tag: request.GetTag(), ReleaseDeclined: true})
		if current := s.subscriptions[mark.Tag(request.GetTag())]; current != nil {
			current.nextSequence = 0
			if request.GetStoredEpoch() == current.trace.epoch {
				current.nextSequence = request.GetStoredRecordCount()
			}
			current.queueBatch()
		}
		return
	}
	s.agent.releaseTrace(mark.Tag(request.GetTag()))
	s.refuse(&pb.Subscribe{Tag: request.GetTag()})
}

// hasUnstoredRecords reports whether request, a conditional release, would discard records that no collector has stored.
func (a *Agent) hasUnstoredRecords(request *pb.Release) bool {
	tag := mark.Tag(request.GetTag())
	isUnstored := func(epoch uint64, log *recordLog) bool {
		return log.nextSequence > 0 && (epoch != request.GetStoredEpoch() || log.nextSequence > request.GetStoredRecordCount())
	}
	t := a.traces[tag]
	if t != nil && isUnstored(t.epoch, &t.log) {
		return true
	}
	// A collector that knows the current epoch has been told of the ended ones.
	return (t == nil || t.epoch != request.GetStoredEpoch()) &&
		slices.ContainsFunc(a.endedEpochs[tag], func(ended *endedEpoch) bool { return isUnstored(ended.epoch, &ended.log) })
}
