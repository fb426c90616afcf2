package explain

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The thresholds of isOutlier. They apply to times less their uncertainty.
const (
	minOutlierMean    = 20 * time.Millisecond
	minOutlierRatio   = 10
	alwaysOutlierMean = 100 * time.Millisecond
	alwaysOutlierMax  = 200 * time.Millisecond
	maxListedDelays   = 3
)

// delay is the time that packets took in a hop or on a link.
type delay struct {
	direction pb.Direction
	// Either node or edge is set. fromSwitchID is set with edge.
	node                   *pb.PathNode
	edge                   *pb.PathEdge
	fromSwitchID, switchID string
	// uncertainty is 0 in a hop, which one clock times.
	mean, longest, uncertainty time.Duration
}

func newHopDelay(node *pb.PathNode) delay {
	return delay{node: node, switchID: node.GetSwitchId(), mean: node.GetMeanResidence().AsDuration(), longest: node.GetMaxResidence().AsDuration()}
}

func newLinkDelay(edge *pb.PathEdge, from, to *pb.PathNode) delay {
	return delay{
		edge: edge, fromSwitchID: from.GetSwitchId(), switchID: to.GetSwitchId(), mean: max(0, edge.GetMeanTransit().AsDuration()),
		longest: edge.GetMaxTransit().AsDuration(), uncertainty: edge.GetTransitUncertainty().AsDuration(),
	}
}

// formatTimes returns "250 ms ± 2 ms, max 270 ms", "under 2 ms" if the uncertainty exceeds every time, or "" if nothing
// was timed.
func (d delay) formatTimes() string {
	if d.mean == 0 && d.uncertainty == 0 {
		return ""
	}
	if d.uncertainty > max(d.mean, d.longest) {
		return "under " + FormatDuration(d.mean+d.uncertainty)
	}
	text := FormatDuration(d.mean)
	if d.uncertainty > 0 {
		text += " ± " + FormatDuration(d.uncertainty)
	}
	if d.longest > d.mean && FormatDuration(d.longest) != FormatDuration(d.mean) {
		text += ", max " + FormatDuration(d.longest)
	}
	return text
}

func (d delay) formatLocation() string {
	if d.edge != nil {
		return Sanitize("between " + d.fromSwitchID + " and " + d.switchID)
	}
	return Sanitize("in " + d.switchID)
}

// isOutlier reports whether d is long on any path, for all packets or for some, or long beside medianMean.
func (d delay) isOutlier(medianMean time.Duration) bool {
	mean := d.mean - d.uncertainty
	return mean >= alwaysOutlierMean || mean >= minOutlierMean && (mean >= minOutlierRatio*medianMean || d.longest-d.uncertainty >= alwaysOutlierMax)
}

// listOutlierDelays returns the hops and links of results that stand out from their path, slowest first.
func listOutlierDelays(results ...*pb.DirectionResult) []delay {
	var outliers []delay
	for _, result := range results {
		var delays []delay
		nodes := result.GetNodes()
		for _, node := range nodes {
			delays = append(delays, newHopDelay(node))
		}
		for _, edge := range result.GetEdges() {
			if from, to := int(edge.GetFromNodeIndex()), int(edge.GetToNodeIndex()); from < len(nodes) && to < len(nodes) {
				delays = append(delays, newLinkDelay(edge, nodes[from], nodes[to]))
			}
		}
		delays = slices.DeleteFunc(delays, func(d delay) bool { return d.mean == 0 })
		slices.SortStableFunc(delays, compareDelays)
		for _, current := range delays {
			if current.direction = result.GetDirection(); current.isOutlier(delays[len(delays)/2].mean) {
				outliers = append(outliers, current)
			}
		}
	}
	slices.SortStableFunc(outliers, compareDelays)
	return outliers
}

func compareDelays(left, right delay) int { return cmp.Compare(right.mean, left.mean) }

// listHeadlineDelays returns the slowest outliers of verdict.
func listHeadlineDelays(verdict *pb.Verdict) []delay {
	delays := listOutlierDelays(verdict.GetDirections()...)
	return delays[:min(len(delays), maxListedDelays)]
}

// summarizeDelays returns a sentence, or "" if no delay stands out.
func (w wording) summarizeDelays() string {
	var clauses []string
	for _, current := range w.delays {
		subject := "packets"
		if len(w.directions) > 1 {
			subject = current.direction.String() + " packets"
		}
		clauses = append(clauses, fmt.Sprintf("%s %s took %s", subject, current.formatLocation(), current.formatTimes()))
	}
	if len(clauses) == 0 {
		return ""
	}
	return "Delay: " + joinClauses(clauses...) + "."
}

func (d delay) suggest() advice {
	if d.edge != nil {
		return advice{owner: underlayTeam, text: fmt.Sprintf("Check the latency of the underlay from %s to %s, and the receive queue of %[2]s.", d.fromSwitchID, d.switchID)}
	}
	return advice{owner: switchOwner, text: fmt.Sprintf("Check the load and the queues of %s, where packets wait.", d.switchID)}
}
