package agent

import (
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// These limits keep the drop history below 16 MiB; see journal/drop-history.md.
const (
	// dropMinuteCount covers a day that begins inside a minute.
	dropMinuteCount = 24*60 + 1
	// maxMinuteSeriesCount leaves 32 of a minute's 512 cells for the overflow series, of which each reason has one.
	maxMinuteSeriesCount = 480
	// dropSeriesBytes bounds the size of a dropSeries and its map entry, without their texts.
	dropSeriesBytes    = 512
	maxDropSeriesBytes = 3 << 20
	maxDropEventCount  = 4096
)

// DroppedPackets describes packets that the switch has dropped for one cause.
type DroppedPackets struct {
	// FromPort and ToPort are the names of the port from which they came, and of the one for which they were bound. Each is empty
	// for a tunnel, and if the datapath does not know it.
	FromPort, ToPort string
	// Drop is kept without its RuleText, RuleName, AllowGroups and MTU.
	Drop Drop
	// Flow is that of one of them, or the zero value.
	Flow  flow.Tuple
	Count uint64
	// IsOverflow is set if the datapath knows only Count, and perhaps Drop.Reason, because a table of its own was full.
	IsOverflow bool
	// IsSenderUnknown is set if they may have come from a port although FromPort is empty. The other ports then have a gap.
	IsSenderUnknown bool
}

type dropKey struct {
	fromPort, toPort, ruleID, ruleGroup, detail               string
	reason                                                    pb.DropReason
	queue                                                     pb.Queue
	isRuleUnknown, isDefaultDeny, isOverflow, isSenderUnknown bool
}

func (k *dropKey) listTexts() [5]*string {
	return [...]*string{&k.fromPort, &k.toPort, &k.ruleID, &k.ruleGroup, &k.detail}
}

func (k *dropKey) measureSeriesBytes() int {
	size := dropSeriesBytes
	for _, text := range k.listTexts() {
		size += len(*text) * 5 / 4 // The allocator rounds up.
	}
	return size
}

// dropSeries is the counter of one key, which does not change.
type dropSeries struct {
	key dropKey
	// openCount is the count of lastMinute while that is dropHistory.openMinute, and example the first flow of lastMinute.
	openCount  atomic.Uint64
	lastMinute int64
	example    flow.Tuple
}

type dropCell struct {
	series *dropSeries
	count  uint64
}

// dropMinute does not change. Its number counts from dropHistory.startTime.
type dropMinute struct {
	number int64
	cells  []dropCell
}

// portChange is an attachment if the low bit of nameHash is 1, and a detachment otherwise. A port that has not changed takes no memory.
type portChange struct {
	nameHash uint64
	time     time.Duration
}

type timeSpan struct{ start, end time.Duration }

// dropHistory has no timer. A minute is closed, and old ones are removed, by the first drop of a later minute.
type dropHistory struct {
	startTime time.Duration

	// mutex guards the fields below. A drop of an open series holds it only for reading.
	mutex       sync.RWMutex
	series      map[dropKey]*dropSeries
	seriesBytes int
	openMinute  int64
	openSeries  []*dropSeries
	// closedMinutes has only those with drops, oldest first, and closedTotals the packets of all that were ever closed.
	closedMinutes []dropMinute
	closedTotals  map[pb.DropReason]uint64
	// portChanges is complete from portChangesSince on.
	portChanges      []portChange
	portChangesSince time.Duration
	unwatchedSpans   []timeSpan
	// portGaps is complete from forgottenGapsDuration after startTime on.
	portGaps              []portGap
	forgottenGapsDuration time.Duration
	// userSpaceDropsSince is valid if hasUserSpaceDrops is set.
	hasUserSpaceDrops   bool
	userSpaceDropsSince time.Duration
}

var portNameSeed = maphash.MakeSeed()

func hashPortName(name string) uint64 { return maphash.String(portNameSeed, name) &^ 1 }

// CountDrops adds dropped to the drop history, if Config.CountsDrops is set. It is called for each packet that the switch drops,
// marked or not, but for no probe. It allocates, and waits for other calls, only for the first packet of a cause in a minute.
func (a *Agent) CountDrops(dropped *DroppedPackets) {
	if !a.config.CountsDrops || dropped.Count == 0 {
		return
	}
	h, drop := &a.drops, &dropped.Drop
	key := dropKey{
		fromPort: dropped.FromPort, toPort: dropped.ToPort, ruleID: drop.RuleID, ruleGroup: drop.RuleGroup, detail: drop.Detail,
		reason: drop.Reason, queue: drop.Queue, isRuleUnknown: drop.IsRuleUnknown, isDefaultDeny: drop.IsDefaultDeny,
		isSenderUnknown: dropped.IsSenderUnknown,
	}
	if dropped.IsOverflow {
		key = dropKey{reason: drop.Reason, isOverflow: true}
	}
	minute := h.findMinute(a.now())
	h.mutex.RLock()
	if minute <= h.openMinute {
		if _, series := h.findSeries(key); series != nil && series.lastMinute == h.openMinute {
			series.openCount.Add(dropped.Count)
			h.mutex.RUnlock()
			return
		}
	}
	h.mutex.RUnlock()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if minute > h.openMinute {
		h.startMinute(minute)
	}
	h.openSeriesOf(key, dropped.Flow).openCount.Add(dropped.Count)
}

// findMinute returns the number of the minute of instant, which is negative before startTime.
func (h *dropHistory) findMinute(instant time.Duration) int64 {
	if instant < h.startTime {
		instant -= time.Minute - 1
	}
	return int64((instant - h.startTime) / time.Minute)
}

func (h *dropHistory) getMinuteStart(minute int64) time.Duration {
	return h.startTime + time.Duration(minute)*time.Minute
}

// findSeries returns key, or that of its overflow if the limits leave no space for it, and the series if that exists.
func (h *dropHistory) findSeries(key dropKey) (dropKey, *dropSeries) {
	series := h.series[key]
	if series != nil && series.lastMinute == h.openMinute {
		return key, series
	}
	if len(h.openSeries) >= maxMinuteSeriesCount || (series == nil && h.seriesBytes+key.measureSeriesBytes() > maxDropSeriesBytes) {
		key = dropKey{reason: key.reason, isOverflow: true}
		series = h.series[key]
	}
	return key, series
}

func (h *dropHistory) openSeriesOf(requested dropKey, example flow.Tuple) *dropSeries {
	key, series := h.findSeries(requested)
	if series == nil {
		series = &dropSeries{key: key, lastMinute: -1}
		for _, text := range series.key.listTexts() {
			*text = strings.Clone(*text)
		}
		if h.series == nil {
			h.series, h.closedTotals = map[dropKey]*dropSeries{}, map[pb.DropReason]uint64{}
		}
		h.series[series.key] = series
		h.seriesBytes += key.measureSeriesBytes()
	}
	if series.lastMinute != h.openMinute {
		if series.lastMinute, h.openSeries = h.openMinute, append(h.openSeries, series); !key.isOverflow {
			series.example = example
		}
	}
	return series
}

func (h *dropHistory) readOpenMinute() dropMinute {
	cells := make([]dropCell, len(h.openSeries))
	for index, series := range h.openSeries {
		cells[index] = dropCell{series, series.openCount.Load()}
	}
	return dropMinute{h.openMinute, cells}
}

func (h *dropHistory) startMinute(minute int64) {
	if closed := h.readOpenMinute(); len(closed.cells) > 0 {
		h.closedMinutes = append(h.closedMinutes, closed)
		for _, cell := range closed.cells {
			h.closedTotals[cell.series.key.reason] += cell.count
			cell.series.openCount.Store(0)
		}
	}
	h.openMinute, h.openSeries = minute, nil
	for len(h.closedMinutes) > 0 && h.closedMinutes[0].number <= minute-dropMinuteCount {
		for _, cell := range h.closedMinutes[0].cells {
			if cell.series.lastMinute == h.closedMinutes[0].number {
				delete(h.series, cell.series.key)
				h.seriesBytes -= cell.series.key.measureSeriesBytes()
			}
		}
		h.closedMinutes[0], h.closedMinutes = dropMinute{}, h.closedMinutes[1:]
	}
}

// NotePortChanges tells the drop history that the ports with names have been attached to the switch since New, or have been
// detached. A port whose network changes is detached and attached, because it may then be another tenant's.
func (a *Agent) NotePortChanges(areAttached bool, names ...string) {
	if !a.config.CountsDrops {
		return
	}
	h := &a.drops
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := a.now()
	h.portChanges = slices.Grow(h.portChanges, len(names))
	for _, name := range names {
		change := portChange{hashPortName(name), now}
		if areAttached {
			change.nameHash |= 1
		}
		h.portChanges = append(h.portChanges, change)
	}
	if excessCount := len(h.portChanges) - maxDropEventCount; excessCount > 0 {
		h.portChangesSince, h.portChanges = h.portChanges[excessCount-1].time, slices.Clone(h.portChanges[excessCount:])
	}
}

// DeclareUncountedDrops states that drops from startTime until now, on Config.Clock, may be missing or in a later minute.
func (a *Agent) DeclareUncountedDrops(startTime time.Duration) {
	h := &a.drops
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if last := len(h.unwatchedSpans) - 1; last >= 0 && h.unwatchedSpans[last].end >= startTime {
		startTime, h.unwatchedSpans = min(startTime, h.unwatchedSpans[last].start), h.unwatchedSpans[:last]
	}
	if h.unwatchedSpans = append(h.unwatchedSpans, timeSpan{startTime, a.now()}); len(h.unwatchedSpans) > maxDropEventCount {
		h.unwatchedSpans[1].start, h.unwatchedSpans = min(h.unwatchedSpans[0].start, h.unwatchedSpans[1].start), h.unwatchedSpans[1:]
	}
}

// DeclareUserSpaceDrops states that from startTime on, on Config.Clock, the switch can also drop packets in user space without a
// call of CountDrops. Every later count is reported as partial. Only the first call has an effect.
func (a *Agent) DeclareUserSpaceDrops(startTime time.Duration) {
	h := &a.drops
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.hasUserSpaceDrops {
		h.hasUserSpaceDrops, h.userSpaceDropsSince = true, startTime
	}
}

// GetDropTotals returns the packets of each reason that CountDrops has been given since New.
func (a *Agent) GetDropTotals() map[pb.DropReason]uint64 {
	h, totals := &a.drops, map[pb.DropReason]uint64{}
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	maps.Copy(totals, h.closedTotals)
	for _, series := range h.openSeries {
		totals[series.key.reason] += series.openCount.Load()
	}
	return totals
}
