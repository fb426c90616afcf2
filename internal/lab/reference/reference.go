// Package reference calculates what an ideal tracer would conclude about a trace, and when. Its inputs are the paths,
// the traffic schedule, the injected faults and their draws. It reads nothing that the product did except the tag,
// which keys the draws. Only the loss of a queue that all flows share comes from the ledger.
//
// The reference tracer arms every hop that its packets reach at submission, in parallel, then marks at the trace's
// rate up to the cap or the window, and chooses packets uniformly. Its clock stops while there is no quorum or no
// collector. It obeys the product's evidence rules. A fault with a probability takes its
// expected share of each packet.
package reference

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/mark"
)

// DeadlineMargin is how long before the deadline the reference must conclude for a trace to be answerable.
const DeadlineMargin = 30 * time.Second

// DeadSwitchDuration is how long a switch must stay unreachable to count as dead.
const DeadSwitchDuration = time.Minute

// MaxUnsampledLossShare is the loss below which flow counts answer a trace as well as a lost mark does.
const MaxUnsampledLossShare = 0.03

const (
	// lossyShare is the share of a direction's sample from which a trace counts as lossy.
	lossyShare = 0.1
	// minCountedLoss is the least loss of unmarked packets that rules out no_loss.
	minCountedLoss = 3
	// maxCleanStall is the longest stall of a first hop that a no_loss can merely disclose.
	maxCleanStall = 5 * time.Second
	never         = faults.Forever
	// negligibleProbability is the chance of an inconclusive sample that still counts as conclusive.
	negligibleProbability = 0.001
)

// Site is a position at which packets are lost.
type Site struct {
	Reply    bool
	SwitchID string
	// PreviousSwitchID is set for a loss on the link from that switch, and empty for a loss inside SwitchID.
	PreviousSwitchID string
}

// Result is the conclusion of the reference tracer.
type Result struct {
	Answerable bool
	// Obstacle says why the trace is not answerable.
	Obstacle string
	// Wait is the time from the first submission attempt to the conclusion.
	Wait time.Duration
	// ForwardMarkCount and ReplyMarkCount are the sizes of the samples.
	ForwardMarkCount, ReplyMarkCount int
	// LostCounts is the expected number of packets proven lost at each site.
	LostCounts map[Site]float64
	// IsTotalLoss reports that one site takes the whole forward sample.
	IsTotalLoss bool
	// IsLossy reports that 10% or more of one direction's sample is lost.
	IsLossy bool
	// DeadSwitchID is a dead switch that the trace needs, which makes it unanswerable. It became unreachable at DeadTime.
	DeadSwitchID string
	DeadTime     ledger.Time
}

// calculation is the state of Calculate. Its times count from the start of the run.
type calculation struct {
	index      *history.Index
	trace      *history.Trace
	limits     history.Limits
	tag        mark.Tag
	submitTime time.Duration
	// latestTime is the last time at which a conclusion makes the trace answerable.
	latestTime  time.Duration
	hops        map[string]*hop
	routes      []*route
	competitors []competitor
}

// sample accumulates the fates of the marked packets.
type sample struct {
	Result
	// allProvenProbability is the chance that no packet is unproven, and noLossProbability that none is proven lost.
	allProvenProbability, noLossProbability float64
	// proofTime is when the last proof arrives, and recordTime when the last record does that arrives in time.
	proofTime, recordTime time.Duration
	// unmarkedCount is the number of forward packets of the sample's period that it does not mark.
	unmarkedCount int
	// armedTime is when the last of the hops that packets reached confirmed its rule.
	armedTime   time.Duration
	slowestHop  string
	unprovenWhy string
}

// Calculate returns the reference tracer's result for trace, which was first submitted at submitTime.
func Calculate(index *history.Index, trace *history.Trace, submitTime ledger.Time) Result {
	if trace.StaleInventory {
		return Result{Obstacle: "the inventory does not name the first hop"}
	}
	c := &calculation{
		index: index, trace: trace, limits: trace.ResolveLimits(), tag: mark.Tag(trace.Final.GetTag()),
		submitTime: submitTime.Sub(index.Run.StartTime), hops: map[string]*hop{},
	}
	c.latestTime = c.submitTime + c.limits.Deadline - DeadlineMargin
	c.buildRoutes()
	c.competitors = c.findCompetitors()

	// Which hops the packets reach depends on when marking starts, so the start moves until all of them are armed.
	startTime := c.submitTime
	taken := c.takeSample(startTime, 1)
	for isComplete := false; !isComplete || taken.armedTime > startTime; isComplete = true {
		if startTime = max(startTime, taken.armedTime); startTime > c.latestTime {
			return Result{Obstacle: taken.slowestHop + " cannot be armed in time", DeadSwitchID: taken.DeadSwitchID, DeadTime: taken.DeadTime}
		}
		taken = c.takeSample(startTime, c.limits.PacketCap)
	}
	return c.conclude(taken)
}

func (c *calculation) conclude(taken *sample) Result {
	result := taken.Result
	conclusionTime := c.addOutages(max(taken.proofTime, taken.recordTime))
	switch {
	case taken.DeadSwitchID != "":
		result.Obstacle = taken.DeadSwitchID + " is dead"
	case taken.ForwardMarkCount == 0:
		result.Obstacle = "no packet matches"
	case (1-taken.allProvenProbability)*taken.noLossProbability > negligibleProbability:
		result.Obstacle = taken.unprovenWhy
	case taken.noLossProbability > negligibleProbability && taken.hasLargeUnmarkedLoss():
		result.Obstacle = "the sample is too small to be sure of a lost packet"
	case conclusionTime > c.latestTime:
		result.Obstacle = "the sample ends too close to the deadline"
	default:
		result.Answerable, result.Wait = true, conclusionTime-c.submitTime
		result.IsTotalLoss = slices.ContainsFunc(slices.Collect(maps.Keys(result.LostCounts)), func(site Site) bool {
			return !site.Reply && math.Round(result.LostCounts[site]) == float64(result.ForwardMarkCount)
		})
		lostCounts := map[bool]float64{}
		for site, lostCount := range result.LostCounts {
			lostCounts[site.Reply] += lostCount
		}
		isLossy := func(lostCount float64, markCount int) bool {
			return lostCount > 0 && lostCount+1e-9 >= lossyShare*float64(markCount)
		}
		result.IsLossy = isLossy(lostCounts[false], result.ForwardMarkCount) || isLossy(lostCounts[true], result.ReplyMarkCount)
	}
	return result
}

// addOutages returns conclusionTime, delayed by the time since the submission without a quorum or a collector.
func (c *calculation) addOutages(conclusionTime time.Duration) time.Duration {
	for _, span := range c.index.Outages {
		switch outage := c.convertSpan(span); {
		case outage.start >= conclusionTime || outage.end <= c.submitTime:
		case outage.end == never:
			return never
		default:
			conclusionTime = addDelay(conclusionTime, outage.end-max(outage.start, c.submitTime))
		}
	}
	return conclusionTime
}

// hasLargeUnmarkedLoss reports whether the forward flow loses so much that a sample without a loss does not answer the trace.
func (s *sample) hasLargeUnmarkedLoss() bool {
	var lostShare float64
	for site, lostCount := range s.LostCounts {
		if !site.Reply {
			lostShare += lostCount / float64(s.ForwardMarkCount)
		}
	}
	return lostShare >= MaxUnsampledLossShare && lostShare*float64(s.unmarkedCount) >= minCountedLoss
}

// noteUnproven records that a packet is unproven with probability, for the cause at switchID.
func (s *sample) noteUnproven(probability float64, switchID, cause string) {
	if probability <= 0 {
		return
	}
	s.allProvenProbability *= 1 - min(1, probability)
	if s.unprovenWhy == "" {
		s.unprovenWhy = switchID + " " + cause
	}
}

func (c *calculation) convertSpan(span history.Span) interval {
	converted := interval{start: span.Start.Sub(c.index.Run.StartTime), end: never}
	if span.End != 0 {
		converted.end = span.End.Sub(c.index.Run.StartTime)
	}
	return converted
}

// interval is the time from start until before end.
type interval struct{ start, end time.Duration }

func (i interval) contains(instant time.Duration) bool { return i.start <= instant && instant < i.end }

// addDelay returns instant plus delay, or never if instant is never.
func addDelay(instant, delay time.Duration) time.Duration {
	if instant == never {
		return never
	}
	return instant + delay
}
