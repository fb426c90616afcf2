package vswitch

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/curiocloud/hoptrace/internal/lab/packet"
)

// Marked packets delimit the product's flow counts, so a packet that changes places with one is missing from a count
// although it is not lost. This file counts exactly those packets, as EventDisplaced.

// waitKey identifies the packets that can overtake one another: those of one flow before one stage and on one link.
type waitKey struct {
	flowID packet.FlowID
	stage  stage
	peer   string
}

// waitingPacket is a held job of a counted flow.
type waitingPacket struct {
	job     *job
	account packet.Account
	// isDisplaced is set once the packet has been counted.
	isMarked, isDisplaced bool
}

// waitingPackets lists the held jobs of counted flows in the order in which they were held.
type waitingPackets struct {
	count atomic.Int64
	mutex sync.Mutex // Guards lists.
	lists map[waitKey][]waitingPacket
}

func (j *job) isCounted() bool { return j.frame.Label.Account.IsCounted && j.frame.FragmentOffset == 0 }

// canOvertake includes probes, which delimit counts although they are not counted.
func (j *job) canOvertake() bool { return j.isCounted() || j.frame.Label.Probe }

func (j *job) getWaitKey(next stage) waitKey {
	key := waitKey{flowID: j.frame.Label.FlowID, stage: next}
	switch next {
	case stageArrive:
		key.peer = j.previousHop
	case stageLink:
		key.peer = j.getReceiver()
	}
	return key
}

func (w *waitingPackets) add(j *job, next stage) {
	if !j.canOvertake() {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	key := j.getWaitKey(next)
	putEntry(&w.lists, key, append(w.lists[key], waitingPacket{job: j, account: j.frame.Label.Account, isMarked: j.truth.isMarked()}))
	w.count.Add(1)
}

// pass removes j if it waits. It returns the accounts of the earlier packets that j overtakes if j is marked, and that
// of j if it overtakes a marked packet.
func (w *waitingPackets) pass(j *job, key waitKey) (displaced []packet.Account) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	list, hasOvertakenMark := w.lists[key], false
	for index := range list {
		earlier := &list[index]
		if earlier.job == j {
			w.count.Add(-1)
			if w.lists[key] = slices.Delete(list, index, index+1); len(list) == 1 {
				delete(w.lists, key)
			}
			break
		}
		if hasOvertakenMark = hasOvertakenMark || earlier.isMarked; j.truth.isMarked() && !earlier.isDisplaced {
			earlier.isDisplaced, displaced = true, append(displaced, earlier.account)
		}
	}
	if hasOvertakenMark {
		displaced = append(displaced, j.frame.Label.Account)
	}
	return displaced
}

// countOvertaking notes that j goes on to next, whether it was held or not.
func (s *Switch) countOvertaking(j *job, next stage) {
	if s.waiting.count.Load() == 0 || !j.canOvertake() {
		return
	}
	key := j.getWaitKey(next)
	for _, account := range s.waiting.pass(j, key) {
		if account.IsCounted && s.config.Ledger != nil {
			s.config.Ledger.CountPacket(FlowPoint{FlowID: key.flowID, Switch: s.config.ID, Kind: EventDisplaced, Peer: key.peer, IsFiltered: account.IsFiltered}, account.Period)
		}
	}
}
