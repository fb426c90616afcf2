// Package conformance checks a switch and its agent against docs/integration.md. It sees only packets and the agent
// protocol, so the switch need not use package agent, or Go.
//
// The switch's author implements Switch, a test fixture with a fixed configuration, and calls Run from a test.
package conformance

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/flow"
)

// The configuration of the switch under test.
const (
	// Network is the virtual network identifier of all packets.
	Network = 7
	// PreviousSwitchID and NextSwitchID are Geneve peers.
	PreviousSwitchID = "previous"
	NextSwitchID     = "next"
	// SourcePortName and DestinationPortName are VM NICs. Only Features.Marking requires the first.
	SourcePortName      = "vm-1/eth0"
	DestinationPortName = "vm-2/eth0"
	// DenyRuleID is the ID of the rule for Denied.
	DenyRuleID = "0x78"
)

// Route is a UDP destination port, which selects what the switch does with a packet.
type Route uint16

// The routes.
const (
	// ToTunnel forwards to NextSwitchID, and ToPort to DestinationPortName.
	ToTunnel Route = 7001 + iota
	ToPort
	// Denied is refused by the rule DenyRuleID.
	Denied
	// SilentDrop is discarded without a reason.
	SilentDrop
	// FailedSend goes to a tunnel, and FailedDelivery to a port, on which the send fails.
	FailedSend
	FailedDelivery
	// Translated goes to NextSwitchID with the destination port TranslatedPort. So does its reply, with the source port
	// restored. Only Features.Translation requires it.
	Translated
	// WithoutHeadroom goes to NextSwitchID on a tunnel that has no space for the 16-byte mark. Only Features.FullTunnel requires it.
	WithoutHeadroom
)

// TranslatedPort is the destination port with which a packet of the route Translated leaves.
const TranslatedPort = 8007

// Output is a frame that the switch sent.
type Output struct {
	// IsPort is set for DestinationPortName, and not for NextSwitchID.
	IsPort bool
	// Mark is the content of the mark's option, or nil.
	Mark []byte
	// OuterTTL is the TTL or hop limit of the tunnel's IP header. Only Features.CompactMarks requires it.
	OuterTTL uint8
	// TunnelHeader is the Geneve header with its options. Only Features.TunnelHeaders requires it.
	TunnelHeader []byte
	// Frame is the tenant's Ethernet frame. Only its UDP payload is compared.
	Frame []byte
}

// ProbeReceiver is a Switch that peers may send probes with mark.ProbeProtocolType.
type ProbeReceiver interface {
	// SendProbeFromTunnel is SendFromTunnel with that protocol type.
	SendProbeFromTunnel(encodedMark, frame []byte) error
}

// CompactReceiver is a Switch that reads the compact mark.
type CompactReceiver interface {
	// SendFromTunnelWithTTL is SendFromTunnel without a 16-byte mark, for a packet that reaches the switch with outerTTL.
	SendFromTunnelWithTTL(outerTTL uint8, frame []byte) error
}

// Switch is a running switch with its agent. The checks call it from one goroutine.
type Switch interface {
	// Dial connects to the agent as a collector. It is retried while it fails.
	Dial() (net.Conn, error)
	// SendFromTunnel returns when frame has reached the switch from PreviousSwitchID, with encodedMark unless that is nil.
	SendFromTunnel(encodedMark, frame []byte) error
	// SendFromPort returns when frame has reached the switch at SourcePortName. Only Features.Marking requires it.
	SendFromPort(frame []byte) error
	// Outputs returns a channel with a capacity of 4,096 frames.
	Outputs() <-chan Output
	// SetPaused stops or resumes forwarding. Meanwhile the agent answers, and 64 packets can wait in a receive queue.
	SetPaused(isPaused bool) error
	// Restart makes the switch lose its rules, as in a crash, and returns when it forwards again.
	Restart() error
	// SetLosingLogs starts or stops the loss of logs on their way from the datapath to the agent. Only
	// Features.LossyLogs requires it.
	SetLosingLogs(isLosing bool) error
}

// AgentPauser is a Switch whose marking stalls while its agent does not run.
type AgentPauser interface {
	// PauseAgent stops the agent for duration, and returns when it has been resumed.
	PauseAgent(duration time.Duration) error
}

// Features are the optional parts of the contract that a switch claims.
type Features struct {
	// Marking means that the switch can be a first hop. Without it, the switch must refuse samplers.
	Marking bool
	// AnyProtocol means that a sampler can match every protocol.
	AnyProtocol bool
	// Probes means that the switch forwards probes and, with Marking, sends them. Without it, it must refuse to send any.
	Probes bool
	// ForwardsProbes means that the switch forwards probes, although it sends none.
	ForwardsProbes bool
	// Stalls means that SetPaused stops all processing, so that it is a stall even while no packet waits.
	Stalls bool
	// AgentPause means that the switch is an AgentPauser. The check of stalls uses that unless Stalls is set.
	AgentPause bool
	// FlowCounters means that records have flow counts. Without it, none may have one.
	FlowCounters bool
	// Translation means that the fixture has the route Translated, and Fragments that the route ToTunnel forwards a
	// later fragment after its first one. They extend the checks of FlowCounters.
	Translation, Fragments bool
	// Fingerprints means that the switch keeps fingerprint rings. Without it, its statuses must not claim that.
	Fingerprints bool
	// CompactMarks means that the switch reads and forwards the compact mark, and is a CompactReceiver. Without it, its statuses
	// must not claim that. FullTunnel means that the fixture also has the route WithoutHeadroom.
	CompactMarks, FullTunnel bool
	// DropHistory means that the agent answers a DropQuery. Without it, it must give no DropReport.
	DropHistory bool
	// LossyLogs means that logs can be lost before they reach the agent.
	LossyLogs bool
	// TunnelHeaders means that the fixture sets Output.TunnelHeader. CriticalOption means that the route ToTunnel also
	// adds a critical option of the switch's own, as OVN does. A switch that can send one should be tested with and without.
	TunnelHeaders, CriticalOption bool
}

// Reporter is the part of testing.TB that a check uses.
type Reporter interface {
	Helper()
	// Fatalf must not return.
	Fatalf(format string, arguments ...any)
}

// Check is one requirement.
type Check struct {
	Name string
	run  func(*session)
}

// Run runs the check against a new switch.
func (c Check) Run(reporter Reporter, target Switch) {
	s := &session{Reporter: reporter, target: target, tag: traceTag}
	defer s.disconnect()
	s.connect()
	c.run(s)
}

// ListChecks returns the checks for a switch with features.
func ListChecks(features Features) []Check {
	checks := []Check{
		{"Forwarding", checkForwarding}, {"UnarmedForwarding", checkUnarmedForwarding}, {"UnmarkedPackets", checkUnmarkedPackets},
		{"SwappedIDs", checkSwappedIDs}, {"CorruptMark", checkCorruptMark}, {"Delivery", checkDelivery}, {"Denial", checkDenial},
		{"SilentDrop", checkSilentDrop}, {"FailedSend", checkFailedSend}, {"ProbeDiscarded", checkProbeDiscarded},
		{"PausedWatermark", checkPausedWatermark}, {"Burst", checkBurst}, {"Counters", checkCounters},
		{"Restart", checkRestart}, {"LeaseAndRelease", checkLeaseAndRelease},
	}
	for _, optional := range []struct {
		isRequired bool
		Check
	}{
		{features.Marking, Check{"Marking", checkMarking}},
		{features.Marking, Check{"Filter", checkFilter}},
		{features.Marking && features.AnyProtocol, Check{"AnyProtocol", checkAnyProtocol}},
		{features.Marking && (features.Stalls || features.AgentPause), Check{"Stall", func(s *session) { checkStall(s, features) }}},
		{!features.Marking, Check{"SamplerRefused", checkSamplerRefused}},
		{features.Probes || features.ForwardsProbes, Check{"ProbeForwarded", checkProbeForwarded}},
		{features.Marking && features.Probes, Check{"ProbeSent", checkProbeSent}},
		{features.Marking && !features.Probes, Check{"ProbeRefused", checkProbeRefused}},
		{features.FlowCounters, Check{"FlowCounts", checkFlowCounts}},
		{features.FlowCounters && features.Probes, Check{"ProbeFlowCounts", checkProbeFlowCounts}},
		{features.FlowCounters && features.Marking, Check{"FirstHopFlowCounts", checkFirstHopFlowCounts}},
		{features.FlowCounters && features.Translation, Check{"TranslatedFlowCounts", checkTranslatedFlowCounts}},
		{features.FlowCounters && features.Fragments, Check{"FragmentFlowCounts", checkFragmentFlowCounts}},
		{!features.FlowCounters, Check{"NoFlowCounts", checkNoFlowCounts}},
		{features.Fingerprints, Check{"Fingerprints", checkFingerprints}},
		{features.Fingerprints, Check{"RequestedFingerprints", checkRequestedFingerprints}},
		{features.Fingerprints, Check{"PausedFingerprints", checkPausedFingerprints}},
		{features.Fingerprints, Check{"FingerprintBurst", checkFingerprintBurst}},
		{features.Fingerprints && features.LossyLogs, Check{"LostFingerprints", checkLostFingerprints}},
		{!features.Fingerprints, Check{"NoFingerprints", checkNoFingerprints}},
		{features.CompactMarks, Check{"CompactForwarding", checkCompactForwarding}},
		{features.CompactMarks, Check{"OrdinaryTTLs", checkOrdinaryTTLs}},
		{features.CompactMarks, Check{"CompactOutcomes", checkCompactOutcomes}},
		{features.CompactMarks, Check{"PausedCompactWatermark", checkPausedCompactWatermark}},
		{features.CompactMarks && features.FullTunnel, Check{"CompactKeys", checkCompactKeys}},
		{features.CompactMarks && features.Fragments, Check{"CompactFragmentKeys", checkCompactFragmentKeys}},
		{!features.CompactMarks, Check{"NoCompactMarks", checkNoCompactMarks}},
		{features.TunnelHeaders || features.CriticalOption, Check{"TunnelHeader", func(s *session) { checkTunnelHeader(s, features) }}},
		{features.LossyLogs, Check{"LostLogs", checkLostLogs}},
		{features.DropHistory, Check{"DropHistory", func(s *session) { checkDropHistory(s, features) }}},
		{!features.DropHistory, Check{"NoDropHistory", checkNoDropHistory}},
	} {
		if optional.isRequired {
			checks = append(checks, optional.Check)
		}
	}
	return checks
}

// Run runs each check as a parallel subtest, against a switch of its own from startSwitch.
func Run(t *testing.T, features Features, startSwitch func(t *testing.T) Switch) {
	t.Helper()
	for _, check := range ListChecks(features) {
		t.Run(check.Name, func(t *testing.T) {
			t.Parallel()
			check.Run(t, startSwitch(t))
		})
	}
}

// GetFlow returns the tuple of the packets for r.
func (r Route) GetFlow() flow.Tuple {
	return flow.Tuple{
		Network: Network, Protocol: flow.UDP, SourcePort: 40000, DestinationPort: uint16(r),
		Source: netip.MustParseAddr("10.0.0.1"), Destination: netip.MustParseAddr("10.0.0.2"),
	}
}
