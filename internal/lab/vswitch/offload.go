package vswitch

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// reportDelay is the longest time from a marked packet to the call of its hook.
	reportDelay = 5 * time.Millisecond
	// maxFlowCounterCount bounds the flow counters of an offload. Beyond it, all are evicted.
	maxFlowCounterCount = 1 << 16
)

// offload stands for the Linux agent's programs in the kernel. It matches, marks and counts by itself, and calls the
// agent's hooks afterwards and only for marked packets.
type offload struct {
	owner           *datapath
	clock           agent.Clock // The agent's.
	hasCompactMarks bool

	// reportMutex is held while reports run, which keeps them in order. It precedes the agent's mutex, and that precedes mutex.
	reportMutex sync.Mutex

	mutex sync.Mutex // Guards the fields below.
	// reports are the calls of hooks and the ends of drains that wait for the timer.
	reports       []func()
	samplers      []*offloadedSampler
	counters      []*offloadedCounter
	ringsByID     map[uint64]*offloadedRing
	ringsByScope  map[agent.FingerprintScope][]*offloadedRing
	requests      expiringMap[deliveredRequest, struct{}]
	compactOwners expiringMap[compactKey, compactOwner]
	flowCounters  map[flowCounterKey]*agent.FlowCounter
	countersByID  map[uint64]*agent.FlowCounter
	lastCounterID uint64
}

// offloadedVisit is a marked packet in a datapath with an offload.
type offloadedVisit struct {
	// carried is zero after a compact arrival, and senderID and arrivalKey after any other.
	carried    mark.Mark
	senderID   string
	arrivalKey compactKey
	// reported is the result of the arrival's hook. Only reports use it.
	reported agent.Visit
}

type flowCounterKey struct {
	kind           pb.EventKind
	peer           string
	tuple          flow.Tuple
	echoIdentifier uint16
}

// compactKey identifies a packet with the compact mark on a link.
type compactKey struct {
	network, fingerprint uint32
	hopLimit             uint8
}

func makeCompactKey(packet *agent.Packet) compactKey {
	return compactKey{packet.Flow.Network, packet.Fingerprinter.ComputeFingerprint(), packet.HopLimit}
}

// compactOwner is the trace of a packet, or else the sender and the key with which it arrived.
type compactOwner struct {
	tag        mark.Tag
	senderID   string
	arrivalKey compactKey
	// packetID and compactVisit are set only for a fragment, whose key belongs to one packet.
	packetID     mark.PacketID
	compactVisit *offloadedVisit
}

// expiringMap is a map whose entries expire.
type expiringMap[Key comparable, Value any] struct {
	entries       map[Key]expiringEntry[Value]
	nextSweepTime time.Duration
}

type expiringEntry[Value any] struct {
	value  Value
	expiry time.Duration
}

func (m *expiringMap[Key, Value]) find(key Key, now time.Duration) (value Value, found bool) {
	entry := m.entries[key]
	return entry.value, entry.expiry > now
}

func (m *expiringMap[Key, Value]) put(key Key, value Value, now, lifetime time.Duration) {
	if now >= m.nextSweepTime {
		maps.DeleteFunc(m.entries, func(_ Key, entry expiringEntry[Value]) bool { return entry.expiry <= now })
		m.nextSweepTime = now + lifetime
	}
	putEntry(&m.entries, key, expiringEntry[Value]{value, now + lifetime})
}

func (o *offload) queueReport(report func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.queueReportLocked(report)
}

func (o *offload) queueReportLocked(report func()) {
	if o.reports = append(o.reports, report); len(o.reports) == 1 {
		o.clock.AfterFunc(reportDelay, o.runReports)
	}
}

// queueHookLocked calls hook later with a dated copy of packet.
func (o *offload) queueHookLocked(packet *agent.Packet, hook func(*agent.Agent, *agent.Packet)) {
	copied := *packet
	copied.Time, copied.Fingerprint, copied.Fingerprinter = o.clock.Now(), packet.Fingerprinter.ComputeFingerprint(), nil
	o.queueReportLocked(func() { hook(o.owner.agent, &copied) })
}

func (o *offload) runReports() {
	o.reportMutex.Lock()
	defer o.reportMutex.Unlock()
	o.mutex.Lock()
	reports := o.reports
	o.reports = nil
	o.mutex.Unlock()
	for _, report := range reports {
		report()
	}
}

// shutDown reports the marks that were taken, as an agent does that is not killed.
func (o *offload) shutDown() {
	o.owner.agent.EndOffers()
	o.runReports()
	o.owner.agent.EndOffers()
}

// countFlowLocked counts packet at the point of kind and peer, and sets its FlowCounter. visit is nil if it is unmarked.
func (o *offload) countFlowLocked(visit *offloadedVisit, kind pb.EventKind, peer string, packet *agent.Packet) {
	if packet.FragmentOffset != 0 {
		return
	}
	key := flowCounterKey{kind, peer, packet.Flow, packet.EchoIdentifier}
	counter := o.flowCounters[key]
	if counter == nil && visit == nil {
		return
	}
	if counter == nil {
		if len(o.flowCounters) == maxFlowCounterCount {
			o.flowCounters, o.countersByID = nil, nil
		}
		o.lastCounterID++
		counter = &agent.FlowCounter{ID: o.lastCounterID}
		putEntry(&o.flowCounters, key, counter)
		putEntry(&o.countersByID, counter.ID, counter)
	}
	if visit == nil || !visit.carried.Probe {
		counter.Count++
	}
	packet.FlowCounter = *counter
}

// ReadFlowCounter implements agent.Offload.
func (o *offload) ReadFlowCounter(id uint64) (count uint64, found bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if counter := o.countersByID[id]; counter != nil {
		return counter.Count, true
	}
	return 0, false
}

// arriveFromPort returns nil unless packet takes an offer.
func (o *offload) arriveFromPort(port agent.PortID, portName string, packet *agent.Packet) (visit *offloadedVisit) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if assigned, isMarked := o.sampleLocked(port, portName, packet); isMarked {
		visit = &offloadedVisit{carried: assigned}
	}
	if o.countFlowLocked(visit, pb.EventKind_arrive, portName, packet); visit != nil {
		o.queueMarkedArrivalLocked(visit, packet)
	}
	return visit
}

func (o *offload) arriveAsFragment(first *offloadedVisit, packet *agent.Packet) *offloadedVisit {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	visit := &offloadedVisit{carried: first.carried}
	o.queueMarkedArrivalLocked(visit, packet)
	return visit
}

func (o *offload) queueMarkedArrivalLocked(visit *offloadedVisit, packet *agent.Packet) {
	o.queueHookLocked(packet, func(tracer *agent.Agent, packet *agent.Packet) {
		visit.reported = tracer.ArriveMarked(visit.carried, packet)
	})
}

// parseVisit returns nil if the packet has no valid mark.
func (o *offload) parseVisit(peer string, encodedMark []byte, packet *agent.Packet) *offloadedVisit {
	if packet.HasCompactMark && o.hasCompactMarks {
		return &offloadedVisit{senderID: peer, arrivalKey: makeCompactKey(packet)}
	}
	if carried, err := mark.Parse(encodedMark); err == nil && carried.Tag != 0 {
		return &offloadedVisit{carried: carried}
	}
	return nil
}

// arriveFromTunnel returns nil for an unmarked packet.
func (o *offload) arriveFromTunnel(peer string, link pb.Link, encodedMark []byte, packet *agent.Packet) *offloadedVisit {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	visit := o.parseVisit(peer, encodedMark, packet)
	o.countFlowLocked(visit, pb.EventKind_arrive, peer, packet)
	o.countOnTunnelLocked(peer, false, packet, visit != nil)
	if visit == nil && encodedMark == nil {
		return nil
	}
	// The agent also learns of a corrupt mark.
	reported, copiedMark := cmp.Or(visit, &offloadedVisit{}), slices.Clone(encodedMark)
	hasCompactMark := visit != nil && packet.HasCompactMark
	o.queueHookLocked(packet, func(tracer *agent.Agent, packet *agent.Packet) {
		reported.reported = tracer.ArriveFromTunnel(peer, link, copiedMark, packet)
		if hasCompactMark && !reported.reported.IsMarked() {
			o.unclaimFingerprint(peer, &packet.Flow, visit.arrivalKey.fingerprint)
		}
	})
	return visit
}

// reserveCompactMark reports whether no other owner has recently sent a packet that equals packet with the compact mark.
func (o *offload) reserveCompactMark(visit *offloadedVisit, packet *agent.Packet) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	key, owner, now := makeCompactKey(packet), compactOwner{tag: visit.carried.Tag, senderID: visit.senderID, arrivalKey: visit.arrivalKey}, o.clock.Now()
	if packet.FragmentOffset != 0 || packet.FragmentLength != 0 {
		if owner.packetID = visit.carried.PacketID; owner.tag == 0 {
			owner.compactVisit = visit
		}
	}
	if earlier, found := o.compactOwners.find(key, now); !o.hasCompactMarks || (found && earlier != owner) {
		return false
	}
	o.compactOwners.put(key, owner, now, mark.CompactKeyLifetime)
	return true
}

// leaveToTunnel, like leaveToPort, takes a nil visit for an unmarked packet.
func (o *offload) leaveToTunnel(visit *offloadedVisit, peer string, link pb.Link, sentMark []byte, packet *agent.Packet) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.countFlowLocked(visit, pb.EventKind_leave, peer, packet)
	if isWithheldProbe := visit != nil && visit.carried.Probe && sentMark == nil; !isWithheldProbe {
		o.countOnTunnelLocked(peer, true, packet, visit != nil && o.parseVisit(peer, sentMark, packet) != nil)
	}
	if visit == nil {
		return
	}
	copiedMark := slices.Clone(sentMark)
	o.queueHookLocked(packet, func(tracer *agent.Agent, packet *agent.Packet) {
		tracer.LeaveToTunnel(visit.reported, peer, link, copiedMark, packet)
	})
}

func (o *offload) leaveToPort(visit *offloadedVisit, portName string, link pb.Link, packet *agent.Packet) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.countDeliveryLocked(visit, portName, packet)
	if o.countFlowLocked(visit, pb.EventKind_leave, portName, packet); visit == nil {
		return
	}
	o.noteRequestLocked(visit.carried, portName, packet)
	o.queueHookLocked(packet, func(tracer *agent.Agent, packet *agent.Packet) {
		tracer.LeaveToPort(visit.reported, portName, link, packet)
	})
}

func (o *offload) discard(visit *offloadedVisit, portName string, drop agent.Drop, packet *agent.Packet) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.queueHookLocked(packet, func(tracer *agent.Agent, packet *agent.Packet) {
		tracer.DiscardAtPort(visit.reported, portName, &drop, packet)
	})
}
