package vswitch

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/curiocloud/hoptrace/agent"
)

// ErrUnknownPort is returned by Switch.ReceiveFromPort for a name that the switch does not have.
var ErrUnknownPort = errors.New("switch has no such port")

// Switch is one stand-in switch. Its methods may be called concurrently, and from inside the Underlay and the
// PortOutput. It forwards a packet on the caller's goroutine unless a queue or a fault holds the packet.
type Switch struct {
	// hookMutex is held for reading from each hook to its event in the ledger.
	hookMutex sync.RWMutex
	config    Config
	salt      uint64 // A hash of config.Seed and config.ID.
	counters  [counterCount]atomic.Uint64
	// identification numbers probes and the IPv6 packets that a fault fragments.
	identification atomic.Uint32
	waiting        waitingPackets

	// mutex guards the remaining fields. It is never held during a call to the agent, the Underlay, the PortOutput,
	// the Ledger or a done function.
	mutex         sync.Mutex
	isStopped     bool
	swapIDs       bool
	maxRuleCount  int
	datapath      *datapath // Nil without an agent.
	ports         portTable
	routes        matchTable[routeAction]
	translations  matchTable[*Translation]
	aclGroups     map[string][]ACLRule
	networkGroups map[uint32][]string
	sessions      sessionTable
	fragments     fragmentCache
	faults        faultTable
	receiveQueue  queue
	transmitQueue queue
	held          []heldJobs
	tracker       jobTracker

	receiveDropCount, closeCount uint64
}

// New returns a switch that forwards, with empty tables and no agent. Without an agent it calls no hooks and
// forwards no marks.
func New(config Config) *Switch {
	s := &Switch{config: config, salt: hashString(config.Seed, config.ID), maxRuleCount: config.MaxRuleCount, held: make([]heldJobs, max(config.ThreadCount, 1))}
	if s.maxRuleCount == 0 {
		s.maxRuleCount = DefaultMaxRuleCount
	}
	return s
}

// Apply adds the entries of tables, and replaces those with the same key. If an entry is invalid, it changes nothing.
// It retains no slice of tables.
func (s *Switch) Apply(tables Tables) error {
	if err := tables.Validate(); err != nil {
		return fmt.Errorf("switch %s: %w", s.config.ID, err)
	}
	s.mutex.Lock()
	defer s.preparePortNoticeLocked(tables.Ports, false)()
	defer s.mutex.Unlock()
	s.ports.put(tables.Ports)
	for _, route := range tables.Routes {
		s.routes.put(route.Network, route.Match, routeAction{nextHops: slices.Clone(route.NextHops), drop: route.Drop})
	}
	for _, translation := range tables.Translations {
		translation.Backends = slices.Clone(translation.Backends)
		s.translations.put(translation.Network, translation.Match, &translation)
	}
	for _, group := range tables.ACLGroups {
		putEntry(&s.aclGroups, group.Name, slices.Clone(group.Rules))
	}
	for _, acl := range tables.NetworkACLs {
		putEntry(&s.networkGroups, acl.Network, slices.Clone(acl.Groups))
	}
	if settings := tables.Settings; settings != nil {
		s.swapIDs, s.receiveQueue.limit, s.transmitQueue.limit = settings.SwapIDs, settings.ReceiveQueue, settings.TransmitQueue
	}
	return nil
}

// Remove removes the entries that have the keys of those in tables, and reports each removed port to the agent.
// It ignores tables.Settings and keys that the switch does not have.
func (s *Switch) Remove(tables Tables) {
	s.mutex.Lock()
	defer s.preparePortNoticeLocked(tables.Ports, true)()
	removedPorts := s.ports.remove(tables.Ports)
	for _, route := range tables.Routes {
		s.routes.remove(route.Network, route.Match)
	}
	for _, translation := range tables.Translations {
		s.translations.remove(translation.Network, translation.Match)
	}
	for _, group := range tables.ACLGroups {
		delete(s.aclGroups, group.Name)
	}
	for _, acl := range tables.NetworkACLs {
		delete(s.networkGroups, acl.Network)
	}
	current := s.datapath
	s.mutex.Unlock()
	if current != nil {
		for _, port := range removedPorts {
			current.agent.RemovePort(port)
		}
	}
}

// SetForwarding starts or stops forwarding. A stopped switch loses its queued packets and every packet that
// arrives, and tells its agent of none. Its tables, sessions and faults stay.
func (s *Switch) SetForwarding(isForwarding bool) {
	s.mutex.Lock()
	s.isStopped = !isForwarding
	var lostJobs []*job
	if s.isStopped {
		for index := range s.held {
			lostJobs = append(lostJobs, s.held[index].removeQueued()...)
		}
	}
	s.mutex.Unlock()
	for _, j := range lostJobs {
		s.waiting.pass(j, j.getWaitKey(j.release.stage))
		s.loseToStop(j)
	}
}

// StartAgent calls newAgent with an empty rule table, makes the result the switch's agent and returns it. It closes
// the previous agent, so a second call is a restart without a forwarding gap.
func (s *Switch) StartAgent(newAgent func(agent.Datapath) *agent.Agent) *agent.Agent {
	next := &datapath{owner: s}
	next.agent = newAgent(next)
	s.replaceDatapath(next)
	return next.agent
}

// StartOffloadingAgent is StartAgent with a datapath that works as that of the Linux agent: it marks and counts by itself,
// calls the hooks afterwards, and sends no probes. newAgent gets config, which needs a Clock, with the fields of that datapath.
func (s *Switch) StartOffloadingAgent(config agent.Config, newAgent func(agent.Config) *agent.Agent) *agent.Agent {
	next := &datapath{owner: s}
	next.offload = &offload{owner: next, clock: config.Clock, hasCompactMarks: config.HasCompactMarks}
	config.Datapath, config.Offload, config.FingerprintRings, config.DefersHooks = next, next.offload, next.offload, true
	config.CountsDeliveries = true
	config.HooksAllPackets, config.ReportsDeliveriesFirst, config.KeepsUnmarkedVisits = false, false, false
	next.agent = newAgent(config)
	s.replaceDatapath(next)
	return next.agent
}

// CloseAgent closes the agent, through which the switch goes on forwarding marks. It waits until no packet is between
// a hook and its event in the ledger, so that the two agree on the agent's last record. Half of the agents with an offload
// first log their deferred packets, and the others lose them, as in a crash.
func (s *Switch) CloseAgent() {
	// Lock would block new readers, and a guest's reply can enter the switch while its request holds hookMutex.
	for !s.hookMutex.TryLock() {
		runtime.Gosched()
	}
	defer s.hookMutex.Unlock()
	s.mutex.Lock()
	current := s.datapath
	s.closeCount++
	isGraceful := mixHash(s.salt, s.closeCount)%2 == 0
	s.mutex.Unlock()
	if current == nil {
		return
	}
	if current.offload != nil && isGraceful {
		current.offload.shutDown()
	}
	current.agent.Close()
}

// StopAgent closes the agent, if there is one.
func (s *Switch) StopAgent() { s.replaceDatapath(nil) }

// SetMaxRuleCount changes the size of the table for the agent's rules. Installed rules stay; 0 refuses every new one.
func (s *Switch) SetMaxRuleCount(maxRuleCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.maxRuleCount = maxRuleCount
}

// RuleCount returns the number of rules that the current agent has installed, without the standing log rule.
func (s *Switch) RuleCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.datapath == nil {
		return 0
	}
	return s.datapath.ruleCount - s.datapath.standingRuleCount
}

// CountReceiveDrops reports to the agent that the underlay's receive queue discarded count datagrams.
func (s *Switch) CountReceiveDrops(count uint64) {
	s.mutex.Lock()
	s.receiveDropCount += count
	current := s.datapath
	s.mutex.Unlock()
	if current != nil {
		current.agent.CountReceiveDrops(count)
	}
}

// NoteReceiveBacklog tells the agent that share of a receive queue of the underlay is in use.
func (s *Switch) NoteReceiveBacklog(share float64) {
	s.mutex.Lock()
	current := s.datapath
	s.mutex.Unlock()
	if current != nil {
		current.agent.NoteReceiveBacklog(share)
	}
}

// ReceiveDropCount returns the packets, marked or not, that the underlay's and the switch's receive queues discarded.
func (s *Switch) ReceiveDropCount() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.receiveDropCount
}

// counter is an index into Switch.counters.
type counter uint8

const (
	fromPorts counter = iota
	fromTunnels
	created
	toPorts
	toTunnels
	lostToFaults
	lostToTables
	lostToQueues
	lostToErrors
	altered
	counterCount
)

// Counters returns the current counts. They are consistent with each other only while no packet is being forwarded.
func (s *Switch) Counters() Counters {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Counters{
		FromPorts:    s.counters[fromPorts].Load(),
		FromTunnels:  s.counters[fromTunnels].Load(),
		Created:      s.counters[created].Load(),
		ToPorts:      s.counters[toPorts].Load(),
		ToTunnels:    s.counters[toTunnels].Load(),
		LostToFaults: s.counters[lostToFaults].Load(),
		LostToTables: s.counters[lostToTables].Load(),
		LostToQueues: s.counters[lostToQueues].Load(),
		LostToErrors: s.counters[lostToErrors].Load(),
		Altered:      s.counters[altered].Load(),
		Queued:       uint64(s.tracker.jobCount),
	}
}

// putEntry allocates table on first use, because most switches of a fleet leave most tables empty.
func putEntry[Key comparable, Value any](table *map[Key]Value, key Key, value Value) {
	if *table == nil {
		*table = map[Key]Value{}
	}
	(*table)[key] = value
}
