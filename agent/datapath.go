package agent

import (
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
)

// PortID is the datapath's number for a VM's NIC or an external port.
type PortID uint32

// ProbeRefuser is part of a Datapath that refuses every rule with Probe. No verdict then advises probes from its switch.
type ProbeRefuser interface{ RefusesProbes() }

// Datapath is what a switch provides to its agent. No method may block. The agent holds no lock during a call and
// makes none from inside a packet hook, so a method may call the agent or its done function before it returns.
type Datapath interface {
	// LookupPort returns the port with name, which is "<vm>/<nic>" or "external".
	LookupPort(name string) (port PortID, found bool)

	// InstallRule calls done once: with nil when the datapath calls the packet hooks for every packet that rule
	// concerns, or with the cause of a refusal. The agent does the matching. A datapath that can never mark refuses
	// a SampleRule with an error that wraps errors.ErrUnsupported, so that no trace waits for it.
	InstallRule(rule Rule, done func(error))

	// RemoveRule is called once for each rule whose installation succeeded.
	RemoveRule(rule Rule)

	// Drain calls done once, after every packet that had reached the switch before the call has been sent or
	// discarded and its hooks have returned. That covers every queue: kernel receive buffers, shapers, reassembly
	// and transmit. It need not wait for a packet that is known to carry another tag, which none with the compact mark is,
	// nor for an unmarked one that is
	// not of Agent.ListCountedFlows(tag), except as Agent.KeepsFingerprints says. With AnyTag it checks that the datapath
	// is running.
	Drain(tag mark.Tag, done func())

	// SendProbe builds a packet for probe.Flow and forwards it as if it had arrived at probe.Port, with
	// ArriveAsProbe in place of ArriveFromPort. In every queue a probe must yield to tenant packets.
	SendProbe(probe Probe)
}

// RuleKind is the purpose of a Rule.
type RuleKind uint8

// The kinds of rule.
const (
	// LogRule logs marked packets whose tag lies in FirstTag..LastTag.
	LogRule RuleKind = iota + 1
	// SampleRule marks packets that arrive at Port and match Selector, Filter and EchoIdentifier, or
	// the probes for them if Probe is set.
	SampleRule
	// CountRule counts the packets of Flows on the tunnel to or from Peer. Config.HooksAllPackets replaces it. With IsPort, it
	// counts those that the port with the name Peer has accepted, marked or not, except probes and later fragments.
	CountRule
	// FingerprintRule calls ArriveFromTunnel and LeaveToTunnel for the unmarked packets of Scope, or with Config.FingerprintRings
	// keeps them in a ring. Traces share it, so it has no tag. It is installed only with Config.HasFingerprints.
	FingerprintRule
)

// Rule is an entry of the datapath's rule table. FirstTag equals LastTag except in the standing log rule.
type Rule struct {
	// ID is unique in the lifetime of the agent.
	ID                uint64
	Kind              RuleKind
	FirstTag, LastTag mark.Tag
	Port              PortID
	Selector          flow.Selector
	Filter            flow.Filter
	Probe             bool
	Peer              string
	Sent, IsPort      bool
	Flows             []flow.Tuple
	// FlowSelectors has the selector of each of Flows, which is its first tuple. They differ only with Config.CountsPrefixes.
	FlowSelectors []flow.Selector
	// EchoIdentifier, unless it is 0, is the only Packet.EchoIdentifier that matches.
	EchoIdentifier uint16
	// FollowsDeliveries is set, only with Config.ReportsDeliveriesFirst, on a SampleRule that may mark any packet at Port.
	FollowsDeliveries bool
	// RequiresRequest is set, only for a RequestTracker, on a SampleRule that matches a packet only once a marked packet of
	// its tag has left for Port, before or after the rule's installation. For an ICMP echo message, that packet must have had the
	// same identifier and the opposite type.
	RequiresRequest bool
	Scope           FingerprintScope
}

// IsStanding reports whether r is the log rule for all tags, which belongs to no trace.
func (r Rule) IsStanding() bool { return r.FirstTag != r.LastTag }

// Probe asks the datapath for one synthetic packet.
type Probe struct {
	Port    PortID
	Flow    flow.Tuple
	sampler *sampler
}

// Clock is a monotonic clock with timers.
type Clock interface {
	// Now returns the time since an arbitrary origin. It never decreases.
	Now() time.Duration
	// AfterFunc calls callback after delay, and never before it returns itself.
	AfterFunc(delay time.Duration, callback func()) Timer
}

// Timer is a pending call of Clock.AfterFunc.
type Timer interface {
	// Stop cancels the call, and reports whether it had not started.
	Stop() bool
}

// NewSystemClock returns the operating system's monotonic clock.
func NewSystemClock() Clock { return systemClock{origin: time.Now()} }

type systemClock struct{ origin time.Time }

func (c systemClock) Now() time.Duration { return time.Since(c.origin) }

func (systemClock) AfterFunc(delay time.Duration, callback func()) Timer {
	return time.AfterFunc(delay, callback)
}
