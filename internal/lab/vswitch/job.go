package vswitch

import (
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// job is one copy of a packet inside a switch. Each pipeline stage passes it to exactly one other stage, to
// Switch.hold or to Switch.finish, and must not use it afterwards.
type job struct {
	packetState
	frame packet.Frame
	// receivedMark is nil if the tunnel header had no mark.
	receivedMark []byte

	// The arguments of the agent's hooks are fields, so that they do not escape to the heap.
	hookPacket agent.Packet
	sentMark   [mark.Size]byte

	// input holds the bytes of frame and receivedMark, and datagram the bytes for the underlay.
	input, datagram []byte

	// Guarded by Switch.mutex.
	tracking jobTracking
	release  jobRelease
	// waitingQueue is the queue whose heldCount includes the job, or nil.
	waitingQueue *queue
}

// packetState is the part of a job that its fragments and duplicates inherit.
type packetState struct {
	previousHop string
	inputLink   pb.Link
	inputPort   agent.PortID // 0 for a tunnel.
	hasArrived  bool
	// hasProbeProtocol is the IsProbe of the tunnel header with which the packet came.
	hasProbeProtocol bool
	outerTTL         uint8
	// receiveDelay is the time that the packet spent in receive queues.
	receiveDelay time.Duration

	visitState
	truth truth
	// inputMark is the state in which the mark of a marked packet arrived.
	inputMark MarkState
	// faults are those for the packet's flow, then those for all flows.
	faults [2][]*injectedFault

	nextHop NextHop
	// receiver is set if another switch has taken over the address of nextHop.Peer.
	receiver    string
	outputQueue *queue // Nil if the output has no limit.
	swapIDs     bool
	// copyID distinguishes the fragments and duplicates of one visit.
	copyID uint32
}

var jobPool = sync.Pool{New: func() any { return new(job) }}

// newJob returns a job whose input is a copy of data.
func newJob(data []byte) *job {
	j := jobPool.Get().(*job)
	j.input = append(j.input[:0], data...)
	return j
}

func (j *job) recycle() {
	j.packetState, j.receivedMark = packetState{}, nil
	jobPool.Put(j)
}

// startCopy makes child, whose input is a valid frame, another packet of the same visit as parent. copyIndex is
// distinct among the copies of parent.
func (s *Switch) startCopy(child, parent *job, copyIndex int) *job {
	child.mustParseInput()
	child.frame.Flow.Network = parent.frame.Flow.Network
	child.packetState = parent.packetState
	child.copyID = uint32(mixHash(uint64(parent.copyID), uint64(copyIndex)))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tracker.addCopy(child, parent)
	return child
}

// mustParseInput parses a frame that the switch has built itself.
func (j *job) mustParseInput() {
	if err := j.frame.Parse(j.input); err != nil {
		panic("vswitch: a frame built by the switch is invalid: " + err.Error())
	}
}

// count increments a counter if j is a tenant packet that was never marked.
func (s *Switch) count(j *job, index counter) {
	if !j.truth.isMarked() {
		s.counters[index].Add(1)
	}
}

// finish ends j, after its last hook has returned.
func (s *Switch) finish(j *job) {
	s.mutex.Lock()
	completed := s.tracker.remove(j)
	s.mutex.Unlock()
	j.recycle()
	completeDrains(completed)
}

// loss is the cause of a discard. It has no drop.Reason if the switch does not tell its agent.
type loss struct {
	drop    agent.Drop
	counter counter
	faultID string
	rule    *ACLRule // Formatted into drop.RuleText only for a marked packet.
	// portName is that of the port whose queue or rule refused the packet, if any.
	portName string
}

func newTableLoss(reason pb.DropReason) loss {
	return loss{drop: agent.Drop{Reason: reason}, counter: lostToTables}
}

func (l *loss) hasReason() bool { return l.drop.Reason != pb.DropReason_drop_reason_unspecified }

// discard ends j with a loss at site.
func (s *Switch) discard(j *job, site Site, cause loss) {
	if j.visit.IsLogged() {
		s.hookMutex.RLock()
		defer s.hookMutex.RUnlock()
	}
	s.count(j, cause.counter)
	isReported := site == SiteHop && cause.hasReason()
	if isReported {
		j.reportDiscard(&cause)
		s.countDrop(j, &cause)
	}
	s.recordLoss(j, site, &cause, isReported)
	s.finish(j)
}

// loseToStop ends j, which is in a switch that does not forward.
func (s *Switch) loseToStop(j *job) {
	site := SiteReceive
	if j.hasArrived {
		site = SiteHop
	}
	s.discard(j, site, loss{counter: lostToFaults})
}

// holdOrResume passes j to stage after delay, or at once if delay is 0.
func (s *Switch) holdOrResume(j *job, delay time.Duration, next stage) {
	if delay > 0 {
		s.hold(j, delay, next)
		return
	}
	s.resume(j, next)
}
