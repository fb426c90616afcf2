package ownership

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// Every collector gets up to maxCommonCount outages: all, or else those with commonWaitingCount waiting traces or more.
	maxCommonCount     = 256
	commonWaitingCount = 8
	// Each other outage goes to the collectors that have reported on it, and to one more, which changes every proberPeriod.
	proberPeriod = 15 * time.Second
)

// OutageShares divides the outages among the collectors, each of which probes those that it gets. The lists together
// grow with the failed switches, and not with their product with the collectors.
type OutageShares struct {
	// All has every outage, ordered by switch ID.
	All           []*pb.SwitchOutage
	common, zones []*pb.SwitchOutage
	byCollector   map[string][]*pb.SwitchOutage
}

// GetList returns the list for the collector called name.
func (s *OutageShares) GetList(name string) *pb.OutageList {
	return &pb.OutageList{Outages: slices.Concat(s.common, s.byCollector[name]), Zones: s.zones}
}

// ShareOutages returns the current outages, divided among liveNames and the collectors that have reported them.
func (h *SwitchHealth) ShareOutages(now time.Duration, liveNames []string) *OutageShares {
	shares := &OutageShares{All: h.ListOutages(now), zones: h.zones.ListOutages(now), byCollector: map[string][]*pb.SwitchOutage{}}
	shares.zones = shares.zones[:min(len(shares.zones), maxCommonCount)]
	var names []string
	for _, listed := range shares.All {
		waitingCount := 0
		names = append(names[:0], listed.GetReachingCollectorNames()...)
		for name, waiting := range h.outages[listed.GetSwitchId()].waitingByCollector {
			if now-waiting.reportTime <= maxWaitingAge && !slices.Contains(names, name) {
				names, waitingCount = append(names, name), waitingCount+len(waiting.tags)
			}
		}
		if len(shares.common) < maxCommonCount && (len(shares.All) <= maxCommonCount || waitingCount >= commonWaitingCount) {
			shares.common = append(shares.common, listed)
			continue
		}
		for _, name := range appendProber(names, liveNames, xxhash.Sum64String(listed.GetSwitchId())+uint64(now/proberPeriod)) {
			shares.byCollector[name] = append(shares.byCollector[name], listed)
		}
	}
	return shares
}

// appendProber appends the first of liveNames, counted from turn, that names lacks.
func appendProber(names, liveNames []string, turn uint64) []string {
	for offset := range uint64(len(liveNames)) {
		if name := liveNames[(turn+offset)%uint64(len(liveNames))]; !slices.Contains(names, name) {
			return append(names, name)
		}
	}
	return names
}
