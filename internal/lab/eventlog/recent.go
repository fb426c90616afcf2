package eventlog

import (
	"hash/maphash"

	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
)

// recentVisitCount is about ten times the pairs of flow and switch that a writer has at the reference load.
const recentVisitCount = 4096

// recentVisit caches the map entries that the latest packet of one flow used at one switch: those of its arrival and
// those of its outcome. They take one cache line, where the maps take about eight.
type recentVisit [2]recentEntries

// recentEntries has a key of 0 for an entry that is unused. It takes half of a cache line.
type recentEntries struct {
	contextKey, pointKey     uint64
	contextIndex, pointIndex uint32
	// period and countOffset belong to the latest count of the point, whose byte the writer increments in place.
	period, countOffset uint32
}

func (w *Writer) findRecentVisit(flowID packet.FlowID, switchID string) *recentVisit {
	return &w.recent[(maphash.String(hashSeed, switchID)+uint64(flowID)*0x9E3779B97F4A7C15>>32)%recentVisitCount]
}

func (v *recentVisit) getEntries(kind vswitch.EventKind) *recentEntries {
	if kind == vswitch.EventArrived || kind == vswitch.EventMarked || kind == vswitch.EventEntered {
		return &v[0]
	}
	return &v[1]
}
