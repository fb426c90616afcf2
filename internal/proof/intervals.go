package proof

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// FindMarkInterval returns the times of the first of steps. A collector that takes over has no clock for an epoch that had
// ended. The next known clock then dates them, by whichever of the first and the last packet was delayed less.
func (a *Analysis) FindMarkInterval(steps []*pb.Step) fact.Interval {
	index := slices.IndexFunc(steps, func(step *pb.Step) bool { return a.GetEpoch(step).Clock.IsKnown() })
	interval := a.GetInterval(steps[max(0, index)])
	if span := steps[0].GetTimeSpan(); index > 0 && steps[index].GetTimeSpan() >= span {
		interval.End = interval.Start.Add(span)
	} else if index > 0 {
		interval.Start = interval.End.Add(-span)
	}
	return interval
}

// isImplausible reports whether markTime, of an ended epoch of hop, is unknown or after the current agent started.
func isImplausible(hop *fact.Hop, markTime fact.Time) bool {
	current := hop.FindCurrentEpoch()
	_, isKnown := markTime.Estimate()
	return !isKnown || current == nil || current.NewTime(current.GetAgentStartTime()).Precedes(markTime)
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
		if epoch := a.GetEpoch(group.Steps[0]); !epoch.Clock.IsKnown() && isImplausible(epoch.Hop, interval.Start) {
			// The next hop logged the packets long after their marking, or has no clock either.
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
