package ownership

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// DefaultSwitchDownAfter is for how long every attempt to reach a switch must fail before it is down.
	DefaultSwitchDownAfter = time.Minute
	// outageRetention keeps an outage that no collector reports, until the next owner of its traces has failed too.
	outageRetention = 15 * time.Second
	// maxWaitingAge is for how long a report says which traces wait for a switch.
	maxWaitingAge = 3 * time.Second
	// maxAnswerAge is for how long an answer shows that a collector reaches a switch. It probes once a second.
	maxAnswerAge = 4 * time.Second
	// Further outages and longer IDs are ignored, so that the list of outages fits one message.
	maxOutageCount   = 200_000
	maxSwitchIDBytes = 255
)

// SwitchHealth merges the collectors' reports of the switches that they cannot reach. It is soft state: the collectors
// repeat their reports to every controller.
type SwitchHealth struct {
	downAfter time.Duration
	outages   map[string]*outage
	// zones treats each zone as one switch. Its own zones is nil.
	zones *SwitchHealth
}

type outage struct {
	// The attempts from startTime to failureTime have failed. Those from verifiedStart to verifiedEnd did while the
	// collector reached other switches. Only the part after answerTime counts.
	startTime, failureTime, verifiedStart, verifiedEnd, answerTime time.Duration
	firstReportTime, reportTime                                    time.Duration
	// waitingTime is that of the latest report with a waiting trace.
	waitingTime        time.Duration
	waitingByCollector map[string]waitingTraces
	// answerTimesByCollector has the latest answer to each collector that has not failed since.
	answerTimesByCollector map[string]time.Duration
}

type waitingTraces struct {
	tags               []uint64
	reportTime         time.Duration
	certificateRefusal string
}

// NewSwitchHealth returns a SwitchHealth in which a switch is down after downAfter.
func NewSwitchHealth(downAfter time.Duration) *SwitchHealth {
	zones := &SwitchHealth{downAfter: downAfter, outages: map[string]*outage{}}
	return &SwitchHealth{downAfter: downAfter, outages: map[string]*outage{}, zones: zones}
}

// AddReport takes the report that the collector called name has made at now.
func (h *SwitchHealth) AddReport(now time.Duration, name string, report *pb.SwitchReport) {
	if h.zones != nil && report.GetZones() != nil {
		h.zones.AddReport(now, name, report.GetZones())
	}
	for _, failed := range report.GetFailed() {
		startTime, failureTime := now-time.Duration(failed.GetFirstAttemptAge()), now-time.Duration(failed.GetLastFailureAge())
		o := h.outages[failed.GetSwitchId()]
		if o == nil && (len(h.outages) >= maxOutageCount || len(failed.GetSwitchId()) > maxSwitchIDBytes) {
			continue
		}
		if o == nil || o.failureTime < o.answerTime && o.answerTime < startTime {
			o = &outage{
				startTime: startTime, failureTime: failureTime, verifiedStart: math.MaxInt64 / 2, verifiedEnd: startTime, answerTime: math.MinInt64, firstReportTime: now,
				waitingTime: math.MinInt64 / 2, waitingByCollector: map[string]waitingTraces{}, answerTimesByCollector: map[string]time.Duration{},
			}
			h.outages[failed.GetSwitchId()] = o
		}
		o.startTime, o.failureTime, o.reportTime = min(o.startTime, startTime), max(o.failureTime, failureTime), now
		if duration := time.Duration(failed.GetVerifiedDuration()); duration > 0 {
			if failureTime-duration > o.verifiedEnd+outageRetention {
				o.verifiedStart = failureTime - duration
			}
			o.verifiedStart, o.verifiedEnd = min(o.verifiedStart, failureTime-duration), max(o.verifiedEnd, failureTime)
		}
		o.waitingByCollector[name] = waitingTraces{failed.GetWaitingTags(), now, failed.GetCertificateRefusal()}
		if len(failed.GetWaitingTags()) > 0 {
			o.waitingTime = now
		}
		delete(o.answerTimesByCollector, name)
	}
	for _, reached := range report.GetReached() {
		if o := h.outages[reached.GetSwitchId()]; o != nil {
			answerTime := now - time.Duration(reached.GetAnswerAge())
			if o.answerTime = max(o.answerTime, answerTime); answerTime > o.startTime {
				o.answerTimesByCollector[name] = answerTime
			}
		}
	}
}

// ListOutages returns every switch that a collector fails to reach, ordered by ID.
func (h *SwitchHealth) ListOutages(now time.Duration) []*pb.SwitchOutage {
	return h.listOutages(now, func(*outage) bool { return true })
}

// ListAwaitedOutages is ListOutages without the switches for which no trace has been reported to wait within maxWaitingAge.
// Those are most of a dead zone.
func (h *SwitchHealth) ListAwaitedOutages(now time.Duration) []*pb.SwitchOutage {
	return h.listOutages(now, func(o *outage) bool { return now-o.waitingTime <= maxWaitingAge })
}

func (h *SwitchHealth) listOutages(now time.Duration, isSelected func(*outage) bool) (outages []*pb.SwitchOutage) {
	for switchID, o := range h.outages {
		if now-o.reportTime > outageRetention {
			delete(h.outages, switchID)
		} else if isSelected(o) {
			outages = append(outages, h.describeOutage(now, switchID, o))
		}
	}
	slices.SortFunc(outages, func(a, b *pb.SwitchOutage) int { return strings.Compare(a.GetSwitchId(), b.GetSwitchId()) })
	return outages
}

func (h *SwitchHealth) describeOutage(now time.Duration, switchID string, o *outage) *pb.SwitchOutage {
	listed := &pb.SwitchOutage{SwitchId: switchID}
	if len(o.answerTimesByCollector) > 0 {
		maps.DeleteFunc(o.answerTimesByCollector, func(_ string, answerTime time.Duration) bool { return now-answerTime > maxAnswerAge })
		listed.ReachingCollectorNames = slices.Sorted(maps.Keys(o.answerTimesByCollector))
	}
	if o.answerTime < o.failureTime && len(listed.ReachingCollectorNames) == 0 {
		listed.Duration = int64(now - max(o.startTime, o.answerTime))
		listed.IsDown = o.verifiedEnd-max(o.verifiedStart, o.answerTime) >= h.downAfter
	}
	return listed
}

// GetReportedDuration returns for how long the outage of switchID has been known here, or 0.
func (h *SwitchHealth) GetReportedDuration(now time.Duration, switchID string) time.Duration {
	if o := h.outages[switchID]; o != nil {
		return now - o.firstReportTime
	}
	return 0
}

// GetCertificateRefusal returns an alert with which switchID was last reported to refuse a collector's certificate, or "".
func (h *SwitchHealth) GetCertificateRefusal(now time.Duration, switchID string) (refusal string) {
	if o := h.outages[switchID]; o != nil {
		for _, waiting := range o.waitingByCollector {
			if now-waiting.reportTime <= maxWaitingAge {
				refusal = max(refusal, waiting.certificateRefusal)
			}
		}
	}
	return refusal
}

// ListWaitingTraces returns the traces that were last reported to have switchID on their path, the newest first.
func (h *SwitchHealth) ListWaitingTraces(now time.Duration, switchID string) (tags []mark.Tag) {
	for tag := range h.IterateWaitingTraces(now, switchID) {
		tags = append(tags, tag)
	}
	slices.SortFunc(tags, func(a, b mark.Tag) int { return cmp.Compare(b, a) })
	return slices.Compact(tags)
}

// IterateWaitingTraces yields the traces of ListWaitingTraces in any order, and once for each collector that has reported them.
func (h *SwitchHealth) IterateWaitingTraces(now time.Duration, switchID string) iter.Seq[mark.Tag] {
	return func(yield func(mark.Tag) bool) {
		o := h.outages[switchID]
		if o == nil || now-o.waitingTime > maxWaitingAge {
			return
		}
		for _, waiting := range o.waitingByCollector {
			for index := 0; index < len(waiting.tags) && now-waiting.reportTime <= maxWaitingAge; index++ {
				if !yield(mark.Tag(waiting.tags[index])) {
					return
				}
			}
		}
	}
}
