package proof

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// FindMarkInterval returns the times of the first of steps whose clock is known. A collector that takes over has no clock
// for an epoch that had ended.
func (a *Analysis) FindMarkInterval(steps []*pb.Step) fact.Interval {
	index := slices.IndexFunc(steps, func(step *pb.Step) bool { return a.GetEpoch(step).Clock.IsKnown() })
	return a.GetInterval(steps[max(0, index)])
}

// FindSampleInterval returns the time from the first mark of the sample until marking ended. Without a mark, it starts
// when a sampler opened.
func (a *Analysis) FindSampleInterval(sample *Sample) fact.Interval {
	marked, open := fact.Always, fact.Always
	for _, group := range sample.Groups {
		if group.Steps == nil || group.State == pb.Fate_discovery {
			continue
		}
		interval := a.FindMarkInterval(group.Steps)
		if !a.GetEpoch(group.Steps[0]).Clock.IsKnown() {
			// A later hop may have logged the packets long after their marking.
			interval.Start = fact.NewCollectorTime(a.Evidence.GetSubmitTime())
		}
		marked = marked.Extend(interval)
	}
	for _, origin := range sample.Origins {
		if marked == fact.Always || origin.MatchedCount > 0 {
			open = open.Extend(origin.Open)
		}
	}
	if marked != fact.Always {
		open.Start = marked.Start
	}
	return marked.Extend(open)
}
