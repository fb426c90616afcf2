package agent

import (
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// AllPorts stands, in DeclareDropGap, for each port and for the whole switch.
const AllPorts = "*"

// portGap is a period in which the counts of one port are too low, or may be. nameHash is that of "" for the whole switch.
type portGap struct {
	timeSpan
	nameHash uint64
	cause    pb.DropGapCause
}

// DeclareDropGap states that the counts of the ports with names may be too low from startTime until now, on Config.Clock. The name
// "" stands for the report of the whole switch.
func (a *Agent) DeclareDropGap(cause pb.DropGapCause, startTime time.Duration, names ...string) {
	h := &a.drops
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := a.now()
	for _, name := range names {
		h.addPortGap(portGap{timeSpan{max(startTime, h.startTime), now}, hashPortName(name), cause})
	}
}

// addPortGap joins added to a gap that has ended in its first minute. portGaps stays in the order of their ends.
func (h *dropHistory) addPortGap(added portGap) {
	for index, gap := range slices.Backward(h.portGaps) {
		if h.findMinute(gap.end) < h.findMinute(added.start) {
			break
		}
		if gap.nameHash == added.nameHash && gap.cause == added.cause {
			added.start, h.portGaps = min(added.start, gap.start), slices.Delete(h.portGaps, index, index+1)
			break
		}
	}
	if h.portGaps = append(h.portGaps, added); len(h.portGaps) > maxDropEventCount {
		h.forgottenGapsDuration, h.portGaps = h.portGaps[0].end-h.startTime, h.portGaps[1:]
	}
}

// addDeclaredGaps adds the gaps of DeclareDropGap. The history's mutex is held.
func (r *dropReport) addDeclaredGaps() {
	h, nameHash, allHash := r.history, hashPortName(r.port), hashPortName(AllPorts)
	r.addGap(timeSpan{h.startTime, h.startTime + h.forgottenGapsDuration}, pb.DropGapCause_gap_not_watched)
	for _, gap := range h.portGaps {
		// The earlier minutes may be another tenant's.
		if gap.nameHash == nameHash || gap.nameHash == allHash {
			r.addGap(timeSpan{max(gap.start, h.getMinuteStart(r.firstShownMinute)), gap.end}, gap.cause)
		}
	}
}
