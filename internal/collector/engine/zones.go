package engine

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A zone is observed like one switch that answers when any of its switches does. Once it is down, a trace need not
// wait until a switch of it that nobody has dialled before has failed for as long. See journal/dead-switches.md.
const (
	// A zone has failed when minZoneFailureCount of its switches have since its last answer.
	minZoneFailureCount = 8
	// While any collector says so, each probes one of zoneSampleCount switches with every report. Otherwise a dead rack
	// would stand for a zone in which no trace runs elsewhere. The sample is drawn again after probePeriod.
	zoneSampleCount = 256
	// For zoneReturnPeriod after a zone has returned, the earlier failures of its switches do not count. Their dials are
	// paced, so a trace would otherwise end without any attempt.
	zoneReturnPeriod = 2 * time.Minute
)

// zoneState is what a collector knows of one zone.
type zoneState struct {
	// failure is nil unless an attempt has failed since answerTime. failedIDs has up to minZoneFailureCount of the switches.
	failure    *failure
	failedIDs  map[string]bool
	answerTime time.Duration
	// hasNewAnswer is set by an answer that the controllers are to be told of.
	hasNewAnswer bool
	// shared is the controller's entry, or nil.
	shared *pb.SwitchOutage
	// usedTime is when the zone last had a failure or a shared entry.
	usedTime time.Duration

	sampleIDs  []string
	sampleTime time.Duration
	probeCount int
}

func (z *zoneState) hasFailed() bool { return z != nil && len(z.failedIDs) >= minZoneFailureCount }

func (z *zoneState) hasLongOutage() bool { return time.Duration(z.shared.GetDuration()) >= shedOutage }

// mayHaveReturned reports whether the zone of switchID has just returned, and no attempt to reach switchID has failed since.
func (r *reachability) mayHaveReturned(switchID string) bool {
	if len(r.zoneReturnTimes) == 0 {
		return false
	}
	returnTime, hasReturned := r.zoneReturnTimes[r.engine.directory.GetZones()[switchID]]
	f := r.failures[switchID]
	return hasReturned && r.engine.config.Now()-returnTime < zoneReturnPeriod && (f == nil || f.lastTime < returnTime+DialTimeout)
}

// findZone returns nil if switchID has no zone, or nothing is known of that.
func (r *reachability) findZone(switchID string) *zoneState {
	if len(r.zones) == 0 {
		return nil
	}
	return r.zones[r.engine.directory.GetZones()[switchID]]
}

func (r *reachability) openZone(name string) *zoneState {
	if r.zones[name] == nil {
		r.zones[name] = &zoneState{failedIDs: map[string]bool{}, answerTime: never, sampleTime: never}
		r.scheduleReport()
	}
	return r.zones[name]
}

func (r *reachability) noteZoneAnswer(switchID string) {
	if z := r.findZone(switchID); z != nil {
		if name := r.engine.directory.GetZones()[switchID]; z.hasLongOutage() && z.answerTime < r.engine.config.Now()-shedOutage {
			r.zoneReturnTimes[name] = r.engine.config.Now()
		}
		z.hasNewAnswer = z.hasNewAnswer || z.hasFailed() || z.shared != nil
		z.failure, z.answerTime = nil, r.engine.config.Now()
		clear(z.failedIDs)
	}
}

func (r *reachability) noteZoneFailure(l *link) {
	name, now := r.engine.directory.GetZones()[l.switchID], r.engine.config.Now()
	if name == "" || len(l.drivers) == 0 && r.zones[name] == nil {
		return
	}
	z := r.openZone(name)
	if z.failure == nil {
		z.failure = &failure{startTime: max(min(l.attemptTime, now), z.answerTime), neededTime: now}
	}
	if z.failure.lastTime = now; len(l.drivers) > 0 {
		z.failure.neededTime = now
	}
	if !z.hasFailed() {
		z.failedIDs[l.switchID] = true
	}
}

func (r *reachability) setSharedZones(outages []*pb.SwitchOutage) {
	for name, z := range r.zones {
		if z.hasLongOutage() && slices.ContainsFunc(outages, func(outage *pb.SwitchOutage) bool { return outage.GetSwitchId() == name && outage.GetDuration() == 0 }) {
			r.zoneReturnTimes[name] = r.engine.config.Now()
		}
		z.shared = nil
	}
	for _, outage := range outages {
		r.openZone(outage.GetSwitchId()).shared = outage
	}
}

// isInFailedZone reports whether the probes of its zone stand for those of switchID.
func (r *reachability) isInFailedZone(switchID string) bool { return r.findZone(switchID).hasFailed() }

// findZoneOutage returns the shared outage of the zone of switchID. It is nil if the zone has answered this collector since.
// The shared list must be current.
func (r *reachability) findZoneOutage(switchID string) *pb.SwitchOutage {
	if z := r.findZone(switchID); z != nil && z.answerTime <= r.sharedTime-time.Duration(z.shared.GetDuration()) {
		return z.shared
	}
	return nil
}

// reportZones returns the zones that have failed or answered again, or nil. It probes those that any collector fails to reach.
func (r *reachability) reportZones() *pb.SwitchReport {
	now, report := r.engine.config.Now(), &pb.SwitchReport{}
	for _, name := range slices.Sorted(maps.Keys(r.zones)) {
		z := r.zones[name]
		if now-r.sharedTime > maxSharedAge {
			z.shared = nil
		}
		if z.failure != nil && now-z.failure.neededTime > probePeriod {
			z.failure = nil
			clear(z.failedIDs)
		}
		if z.hasNewAnswer {
			z.hasNewAnswer, report.Reached = false, append(report.Reached, &pb.ReachedSwitch{SwitchId: name, AnswerAge: int64(now - z.answerTime)})
		}
		if z.hasFailed() {
			report.Failed = append(report.Failed, r.describeFailure(name, z.failure))
		}
		if (z.hasFailed() || z.shared != nil) && now-z.answerTime >= reportInterval {
			r.probeZone(name, z)
		}
		if z.failure != nil || z.shared != nil {
			z.usedTime = now
		} else if now-z.usedTime > maxSharedAge {
			delete(r.zones, name)
		}
	}
	if len(report.Failed)+len(report.Reached) == 0 {
		return nil
	}
	return report
}

// probeZone probes the next switch of the sample of z.
func (r *reachability) probeZone(name string, z *zoneState) {
	if now := r.engine.config.Now(); now-z.sampleTime > probePeriod {
		z.sampleIDs, z.sampleTime = r.drawZoneSample(name), now
	}
	if z.probeCount++; len(z.sampleIDs) > 0 {
		r.probe(z.sampleIDs[z.probeCount%len(z.sampleIDs)])
	}
}

// drawZoneSample returns up to zoneSampleCount random switches of the zone called name.
func (r *reachability) drawZoneSample(name string) []string {
	type candidate struct {
		switchID string
		rank     uint64
	}
	var candidates []candidate
	multiplier := r.engine.config.NewID() | 1
	for switchID, zone := range r.engine.directory.GetZones() {
		if zone == name {
			candidates = append(candidates, candidate{switchID, xxhash.Sum64String(switchID) * multiplier})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	sampleIDs := make([]string, min(len(candidates), zoneSampleCount))
	for index := range sampleIDs {
		sampleIDs[index] = candidates[index].switchID
	}
	return sampleIDs
}
