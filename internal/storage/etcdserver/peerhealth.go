package etcdserver

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// A peer is degraded once minFailedProbeCount or more probes in a row, over minFaultDuration, have shown a fault.
	minFailedProbeCount = 2
	minFaultDuration    = 1500 * time.Millisecond
	// A peer's disk is slow if its latency exceeds both slowDiskLatency and slowDiskFactor times that of this member.
	slowDiskLatency = 50 * time.Millisecond
	slowDiskFactor  = 4
)

// peerFault is what one probe shows.
type peerFault string

const (
	noFault       peerFault = ""
	slowDiskFault peerFault = "its disk is slow"
	timeoutFault  peerFault = "large messages to or from it time out"
)

// probeAnswer is the state of the member that answers a probe.
type probeAnswer struct {
	// DiskLatency is 0 if it is unknown.
	DiskLatency time.Duration `json:"disk_latency_ns"`
	// DegradedIDs has the members that are degraded in the view of this one.
	DegradedIDs []uint64 `json:"degraded_ids"`
}

// probeResult is the outcome of one probe. A peer that refuses it, as one of release 0.3.0 does, has a zero answer.
type probeResult struct {
	answer             probeAnswer
	isTimedOut         bool
	startTime, endTime time.Time
}

// findFault takes the disk latency of this member, or 0 if that is unknown.
func (r probeResult) findFault(ownDiskLatency time.Duration) peerFault {
	switch {
	case r.isTimedOut:
		return timeoutFault
	case ownDiskLatency > 0 && r.answer.DiskLatency > max(slowDiskLatency, slowDiskFactor*ownDiskLatency):
		return slowDiskFault
	}
	return noFault
}

type peerState struct {
	latest probeResult
	fault  peerFault
	// The last failedProbeCount probes have shown a fault, and the first of them started at faultStartTime.
	failedProbeCount int
	faultStartTime   time.Time
}

// getLastingFault returns noFault unless the peer is degraded.
func (s peerState) getLastingFault() peerFault {
	if s.failedProbeCount < minFailedProbeCount || s.latest.endTime.Sub(s.faultStartTime) < minFaultDuration {
		return noFault
	}
	return s.fault
}

// peerHealth has the results of this member's probes of the other voters. It is safe for concurrent use.
type peerHealth struct {
	mutex sync.Mutex // Guards peers.
	peers map[uint64]peerState
}

func (h *peerHealth) addResult(peerID uint64, result probeResult, ownDiskLatency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous, state := h.peers[peerID], peerState{latest: result, fault: result.findFault(ownDiskLatency)}
	if state.fault != noFault {
		state.failedProbeCount, state.faultStartTime = previous.failedProbeCount+1, previous.faultStartTime
	}
	if state.failedProbeCount == 1 {
		state.faultStartTime = result.startTime
	}
	if h.peers == nil {
		h.peers = map[uint64]peerState{}
	}
	h.peers[peerID] = state
}

func (h *peerHealth) removePeer(peerID uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.peers, peerID)
}

func (h *peerHealth) getFault(peerID uint64) peerFault {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.peers[peerID].getLastingFault()
}

// listDegradedPeers returns their IDs.
func (h *peerHealth) listDegradedPeers() []uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h.peers)), func(peerID uint64) bool { return h.peers[peerID].getLastingFault() == noFault })
}

// findSuccessor returns the lowest ID of a quorum of voterCount that should replace leaderID, or 0 if ownID is in no
// such quorum. Each of its members finds the leader degraded, and has no fault in the view of this one. Members that are
// all equally slow, or all lose large packets, therefore keep their leader.
func (h *peerHealth) findSuccessor(ownID, leaderID uint64, voterCount int) uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.peers[leaderID].getLastingFault() == noFault {
		return 0
	}
	agreeingIDs := []uint64{ownID}
	for peerID, state := range h.peers {
		if state.fault == noFault && slices.Contains(state.latest.answer.DegradedIDs, leaderID) {
			agreeingIDs = append(agreeingIDs, peerID)
		}
	}
	if len(agreeingIDs) <= voterCount/2 {
		return 0
	}
	return slices.Min(agreeingIDs)
}
