package conformance_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var standInFeatures = conformance.Features{
	Marking: true, AnyProtocol: true, Probes: true, Stalls: true, FlowCounters: true, Translation: true, Fragments: true, TunnelHeaders: true, Fingerprints: true,
	CompactMarks: true, FullTunnel: true, DropHistory: true,
}

// defect is a violation of the contract that a standIn has on purpose.
type defect int

const (
	noDefect defect = iota
	drainsEarly
	ignoresSendErrors
	reusesEpoch
	resetsHopIndex
	sendsNoProbes
	hasNoFlowCounters
	// countsTwice passes each unmarked packet to a hook twice.
	countsTwice
	// skipsUnmarked passes no unmarked packet to a hook.
	skipsUnmarked
	ignoresFilters
	setsCriticalBit
	// clearsCriticalBit does so at the first hop only, as Linux does when it replaces tunnel metadata.
	clearsCriticalBit
	setsReservedBit
	// sendsEthernetProbes gives a probe the protocol type of a tenant's packet.
	sendsEthernetProbes
	sendsOrdinaryTTL
	// acceptsHighTTLs takes each TTL above the range for the compact mark.
	acceptsHighTTLs
	// marksEqualPackets sends each packet without headroom, and each fragment, with the compact mark.
	marksEqualPackets
	ignoresOuterTTL
	countsDropsTwice
)

// probelessDatapath accepts requests for probes, and sends none.
type probelessDatapath struct{ agent.Datapath }

func (probelessDatapath) SendProbe(agent.Probe) {}

// filterlessConnection removes the filters from the requests that it receives.
type filterlessConnection struct{ agent.Connection }

func (c filterlessConnection) Receive() (*pb.CollectorMessage, error) {
	message, err := c.Connection.Receive()
	for _, request := range message.GetSubscribes() {
		for _, sampler := range request.GetSamplers() {
			sampler.Filter = nil
		}
	}
	return message, err
}

// standIn is the lab's switch as a conformance.Switch.
type standIn struct {
	*vswitch.Switch
	defect     defect
	armAhead   bool
	hasOffload bool
	// hasCriticalOption makes the switch add an option of its own.
	hasCriticalOption bool
	agent             *agent.Agent
	outputs           chan conformance.Output

	mutex    sync.Mutex // Guards isPaused and waiting.
	isPaused bool
	waiting  []func()
}

func matchRoute(route conformance.Route) vswitch.Match {
	return vswitch.Match{DestinationPorts: vswitch.PortRange{First: uint16(route), Last: uint16(route)}}
}

func startStandIn(t *testing.T, armAhead bool, builtIn defect) *standIn {
	s := &standIn{defect: builtIn, armAhead: armAhead, outputs: make(chan conformance.Output, 4096)}
	s.Switch = vswitch.New(vswitch.Config{ID: "stand-in", Clock: agent.NewSystemClock(), Underlay: s, Output: s})
	tables := vswitch.Tables{
		Ports: []vswitch.Port{
			{Name: conformance.SourcePortName, Network: conformance.Network},
			{Name: conformance.DestinationPortName, Network: conformance.Network},
			{Name: "vm-3/eth0", Network: conformance.Network, Down: true},
		},
		ACLGroups: []vswitch.ACLGroup{{Name: "group", Rules: []vswitch.ACLRule{
			{ID: conformance.DenyRuleID, Match: matchRoute(conformance.Denied)}, {ID: "allow", Allow: true},
		}}},
		Translations: []vswitch.Translation{{
			Network: conformance.Network, Match: matchRoute(conformance.Translated),
			Backends: []vswitch.Backend{{Address: conformance.Translated.GetFlow().Destination, Port: conformance.TranslatedPort}},
		}},
		NetworkACLs: []vswitch.NetworkACL{{Network: conformance.Network, Groups: []string{"group"}}},
	}
	for route, nextHop := range map[conformance.Route]vswitch.NextHop{
		conformance.ToTunnel:       {Peer: conformance.NextSwitchID, Link: pb.Link_geneve},
		conformance.TranslatedPort: {Peer: conformance.NextSwitchID, Link: pb.Link_geneve},
		conformance.Route(conformance.Translated.GetFlow().SourcePort): {Peer: conformance.NextSwitchID, Link: pb.Link_geneve},
		conformance.WithoutHeadroom:                                    {Peer: conformance.NextSwitchID, Link: pb.Link_vxlan},
		conformance.ToPort:                                             {Port: conformance.DestinationPortName},
		conformance.SilentDrop:                                         {Peer: "silent", Link: pb.Link_geneve},
		conformance.FailedSend:                                         {Peer: "unreachable", Link: pb.Link_geneve},
		conformance.FailedDelivery:                                     {Port: "vm-3/eth0"},
	} {
		tables.Routes = append(tables.Routes, vswitch.Route{Network: conformance.Network, Match: matchRoute(route), NextHops: []vswitch.NextHop{nextHop}})
	}
	if err := errors.Join(s.Apply(tables), s.InjectFault(vswitch.Fault{ID: "silent", Kind: vswitch.FaultDrop, NextHop: "silent", Probability: 1}), s.Restart()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.StopAgent)
	return s
}

func (s *standIn) Send(peer string, link pb.Link, datagram []byte) error {
	if peer != conformance.NextSwitchID {
		if s.defect == ignoresSendErrors {
			return nil
		}
		return errors.New("no route to peer")
	}
	tunnel, frame, err := packet.ParseTunnel(slices.Clone(datagram))
	if s.defect == resetsHopIndex && tunnel.Mark != nil {
		tunnel.Mark[1] = 1
	}
	var inner packet.Frame
	err = errors.Join(err, inner.Parse(frame))
	outerTTL := vswitch.ParseOuterTTL(frame[len(inner.Bytes):])
	if s.defect == sendsOrdinaryTTL {
		outerTTL = vswitch.OrdinaryTTL
	}
	if s.defect == marksEqualPackets && (link == pb.Link_vxlan || inner.IsFragment()) {
		outerTTL = mark.CompactTTL
	}
	s.outputs <- conformance.Output{Mark: tunnel.Mark, OuterTTL: outerTTL, TunnelHeader: s.finishHeader(datagram[:len(datagram)-len(frame)], tunnel.Mark), Frame: frame}
	return err
}

// finishHeader returns a copy of header with the critical option and the defect of s.
func (s *standIn) finishHeader(header, encodedMark []byte) []byte {
	const criticalBit, optionOffset = 0x40, 8
	if header = slices.Clone(header); s.hasCriticalOption {
		header = slices.Insert(header, optionOffset, 0x01, 0x02, 0x80, 0)
		header[0], header[1] = header[0]+1, criticalBit
	}
	switch parsed, err := mark.Parse(encodedMark); {
	case err != nil:
	case s.defect == setsCriticalBit, s.defect == clearsCriticalBit && parsed.HopIndex == 1:
		header[1] ^= criticalBit
	case s.defect == sendsEthernetProbes:
		header[2], header[3] = 0x65, 0x58
	case s.defect == setsReservedBit:
		header[len(header)-mark.Size-1] |= criticalBit
	}
	return header
}

func (s *standIn) Deliver(_ string, frame *packet.Frame) {
	s.outputs <- conformance.Output{IsPort: true, Frame: slices.Clone(frame.Bytes)}
}

func (s *standIn) runUnlessPaused(task func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isPaused {
		s.waiting = append(s.waiting, task)
	} else {
		task()
	}
}

func (s *standIn) DrainReceiveQueue(done func()) {
	if s.defect == drainsEarly {
		done()
		return
	}
	go s.runUnlessPaused(done)
}

func (s *standIn) Dial() (net.Conn, error) {
	collectorEnd, agentEnd := net.Pipe()
	connection := agent.NewConnection(agentEnd)
	if s.defect == ignoresFilters {
		connection = filterlessConnection{connection}
	}
	go func(current *agent.Agent) {
		_ = current.ServeConnection(context.Background(), connection)
	}(s.agent)
	return collectorEnd, nil
}

func (s *standIn) SendProbeFromTunnel(encodedMark, frame []byte) error {
	datagram := append(packet.Tunnel{Link: pb.Link_geneve, Network: conformance.Network, Mark: encodedMark, IsProbe: true}.Append(nil), frame...)
	s.runUnlessPaused(func() { s.ReceiveFromTunnel(conformance.PreviousSwitchID, datagram, 0) })
	return nil
}

func (s *standIn) SendFromTunnel(encodedMark, frame []byte) error {
	if s.defect == skipsUnmarked && encodedMark == nil {
		return nil
	}
	datagram := append(packet.Tunnel{Link: pb.Link_geneve, Network: conformance.Network, Mark: encodedMark}.Append(nil), frame...)
	s.runUnlessPaused(func() { s.ReceiveFromTunnel(conformance.PreviousSwitchID, datagram, 0) })
	if s.defect == countsTwice && encodedMark == nil {
		s.runUnlessPaused(func() { s.ReceiveFromTunnel(conformance.PreviousSwitchID, datagram, 0) })
	}
	return nil
}

func (s *standIn) SendFromTunnelWithTTL(outerTTL uint8, frame []byte) error {
	if s.defect == acceptsHighTTLs {
		outerTTL = min(outerTTL, mark.CompactTTL)
	}
	if s.defect == ignoresOuterTTL {
		outerTTL = vswitch.OrdinaryTTL
	}
	// The TTL must follow the IP packet without the padding of a short frame.
	var inner packet.Frame
	if err := inner.Parse(frame); err != nil {
		return err
	}
	return s.SendFromTunnel(nil, vswitch.AppendOuterTTL(inner.Bytes, outerTTL))
}

func (s *standIn) SendFromPort(frame []byte) error {
	if s.defect == countsDropsTwice {
		_ = s.ReceiveFromPort(conformance.SourcePortName, conformance.Denied.BuildFrame(0)) // The next call has the same error.
	}
	return s.ReceiveFromPort(conformance.SourcePortName, frame)
}

func (s *standIn) Outputs() <-chan conformance.Output { return s.outputs }

func (s *standIn) SetPaused(isPaused bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, task := range s.waiting {
		task()
	}
	s.isPaused, s.waiting = isPaused, nil
	return nil
}

func (s *standIn) Restart() error {
	config := agent.Config{
		Clock: agent.NewSystemClock(), ArmPerTrace: !s.armAhead, HooksAllPackets: s.defect != hasNoFlowCounters, HasFingerprints: true, HasCompactMarks: true,
		AcceptsProbeProtocol: true, CountsDrops: true, MatchesAnyProtocol: true,
	}
	if s.hasOffload {
		s.agent = s.StartOffloadingAgent(config, agent.New)
		return nil
	}
	s.agent = s.StartAgent(func(datapath agent.Datapath) *agent.Agent {
		if config.Datapath = datapath; s.defect == sendsNoProbes {
			config.Datapath = probelessDatapath{datapath}
		}
		if s.defect == reusesEpoch {
			config.NewEpoch = func() uint64 { return 1 }
		}
		return agent.New(config)
	})
	return nil
}

func (*standIn) SetLosingLogs(bool) error { return errors.ErrUnsupported }

func TestStandInConforms(t *testing.T) {
	for _, armAhead := range []bool{false, true} {
		t.Run(fmt.Sprintf("armAhead=%t", armAhead), func(t *testing.T) {
			t.Parallel()
			conformance.Run(t, standInFeatures, func(t *testing.T) conformance.Switch { return startStandIn(t, armAhead, noDefect) })
		})
	}
}

func TestOffloadingStandInConforms(t *testing.T) {
	features := standInFeatures
	features.Probes, features.ForwardsProbes = false, true
	for _, armAhead := range []bool{false, true} {
		checks := conformance.ListChecks(features)
		for _, check := range checks {
			failure := runCheck(t, checks, check.Name, func(t *testing.T) *standIn {
				target := startStandIn(t, armAhead, noDefect)
				target.hasOffload = true
				if err := target.Restart(); err != nil {
					t.Fatal(err)
				}
				return target
			})
			if failure != "" {
				t.Errorf("check %s with armAhead=%t: %s", check.Name, armAhead, failure)
			}
		}
	}
}

// failureRecorder is a conformance.Reporter that ends its goroutine.
type failureRecorder struct{ message string }

func (*failureRecorder) Helper() {}

func (r *failureRecorder) Fatalf(format string, arguments ...any) {
	r.message = fmt.Sprintf(format, arguments...)
	runtime.Goexit()
}

// runCheck returns the failure of the check with checkName, or "". In virtual time a check waits out its timeout at once.
func runCheck(t *testing.T, checks []conformance.Check, checkName string, startSwitch func(t *testing.T) *standIn) string {
	check, recorder := checks[slices.IndexFunc(checks, func(check conformance.Check) bool { return check.Name == checkName })], &failureRecorder{}
	synctest.Test(t, func(t *testing.T) {
		target := startSwitch(t)
		var finished sync.WaitGroup
		finished.Go(func() { check.Run(recorder, target) })
		finished.Wait()
		time.Sleep(time.Minute)
	})
	t.Logf("%s: %.150s", checkName, recorder.message)
	return recorder.message
}

func TestChecksRejectDefects(t *testing.T) {
	checks := slices.Concat(conformance.ListChecks(standInFeatures), conformance.ListChecks(conformance.Features{Marking: true}))
	for checkName, builtIn := range map[string]defect{
		"ProbeSent": sendsNoProbes, "ProbeForwarded": sendsEthernetProbes, "ProbeRefused": noDefect, "Stall": drainsEarly, "Filter": ignoresFilters, "NoFlowCounts": noDefect,
		"FlowCounts": countsTwice, "ProbeFlowCounts": countsTwice, "TranslatedFlowCounts": countsTwice, "FragmentFlowCounts": countsTwice, "FirstHopFlowCounts": hasNoFlowCounters,
		"Fingerprints": countsTwice, "RequestedFingerprints": countsTwice, "PausedFingerprints": drainsEarly, "FingerprintBurst": skipsUnmarked, "NoFingerprints": noDefect,
		"CompactForwarding": sendsOrdinaryTTL, "OrdinaryTTLs": acceptsHighTTLs, "CompactOutcomes": ignoresOuterTTL, "PausedCompactWatermark": drainsEarly,
		"CompactKeys": marksEqualPackets, "CompactFragmentKeys": marksEqualPackets, "NoCompactMarks": noDefect, "DropHistory": countsDropsTwice, "NoDropHistory": noDefect,
		"PausedWatermark": drainsEarly, "FailedSend": ignoresSendErrors, "Restart": reusesEpoch, "LeaseAndRelease": reusesEpoch, "Forwarding": resetsHopIndex,
	} {
		if runCheck(t, checks, checkName, func(t *testing.T) *standIn { return startStandIn(t, false, builtIn) }) == "" {
			t.Errorf("check %s passed a switch with defect %d", checkName, builtIn)
		}
	}
}

func TestMarkingMustLeaveTheCriticalBitUnchanged(t *testing.T) {
	for _, test := range []struct {
		hasCriticalOption bool
		builtIn           defect
		expectedFailure   string
	}{
		{true, noDefect, ""},
		{true, clearsCriticalBit, "has the C bit false, expected true"},
		{false, setsCriticalBit, "has the C bit true, expected false"},
		{true, setsReservedBit, "the header with a forwarded mark"},
	} {
		checks := conformance.ListChecks(conformance.Features{Marking: true, TunnelHeaders: true, CriticalOption: test.hasCriticalOption})
		failure := runCheck(t, checks, "TunnelHeader", func(t *testing.T) *standIn {
			target := startStandIn(t, false, test.builtIn)
			target.hasCriticalOption = test.hasCriticalOption
			return target
		})
		if (failure == "") != (test.expectedFailure == "") || !strings.Contains(failure, test.expectedFailure) {
			t.Errorf("defect %d: failure = %q, expected %q", test.builtIn, failure, test.expectedFailure)
		}
	}
}
