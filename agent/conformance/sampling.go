package conformance

import (
	"net/netip"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	firstGrantedID = 100
	grantedCount   = 8
)

// makeSampler returns a sampler for ToTunnel, with IDs that are granted in grantEpoch.
func makeSampler(grantEpoch uint64) *pb.Sampler {
	return &pb.Sampler{
		Port: SourcePortName, Selector: ToTunnel.GetFlow().Selector().Proto(), MarksPerSecond: marksPerSecond,
		Window: int64(time.Hour), Lease: int64(time.Hour), MarkLimit: new(uint32(2 * grantedCount)),
		GrantEpoch: grantEpoch, Grants: []*pb.Range{{First: firstGrantedID, Count: grantedCount}}, IsFinalGrant: true,
	}
}

func (s *session) installSampler(grantEpoch uint64, expectedState pb.SamplerState) {
	s.applySampler(makeSampler(grantEpoch), expectedState)
}

// applySampler returns when sampler has expectedState.
func (s *session) applySampler(sampler *pb.Sampler, expectedState pb.SamplerState) {
	s.subscribe(&pb.Subscribe{Samplers: []*pb.Sampler{sampler}})
	s.waitUntil("sampler state "+expectedState.String(), func() bool { return s.getSampler().GetState() == expectedState })
}

// getSampler returns nil unless the status has exactly one sampler.
func (s *session) getSampler() *pb.SamplerStatus {
	if len(s.status.GetSamplers()) != 1 {
		return nil
	}
	return s.status.GetSamplers()[0]
}

func (s *session) requireRate(markCount int, startTime time.Time) {
	if float64(markCount) > marksPerSecond*time.Since(startTime).Seconds()+2 {
		s.Fatalf("%d packets were marked in %s at %d marks a second", markCount, time.Since(startTime), marksPerSecond)
	}
}

const marksPerSecond = 20

// numberedMark is the mark of the packet whose payload holds number.
type numberedMark struct {
	mark.Mark
	number int
}

// collectMarks sends packets from the port until expectedCount are marked and for quietPeriod more, and returns the marks.
func (s *session) collectMarks(expectedCount int) (marks []numberedMark, sentCount int) {
	startTime := time.Now()
	isMarkAwaited := func() bool { return len(marks) < expectedCount && time.Since(startTime) < waitTimeout }
	for endTime := startTime.Add(quietPeriod); isMarkAwaited() || time.Now().Before(endTime); sentCount++ {
		s.requireSuccess("send from the port", s.target.SendFromPort(ToTunnel.BuildFrame(sentCount)))
		if encoded := s.requireOutput(ToTunnel, sentCount); encoded != nil {
			parsed, err := mark.Parse(encoded)
			s.requireSuccess("parse a mark", err)
			marks = append(marks, numberedMark{parsed, sentCount})
			s.requireRate(len(marks), startTime)
		}
		if isMarkAwaited() {
			endTime = time.Now().Add(quietPeriod)
		}
		time.Sleep(time.Millisecond)
	}
	if len(marks) != expectedCount {
		s.Fatalf("%d packets were marked, expected %d", len(marks), expectedCount)
	}
	return marks, sentCount
}

func checkMarking(s *session) {
	s.arm(&pb.Subscribe{})
	s.installSampler(s.status.GetEpoch()+1, pb.SamplerState_sampler_open)
	s.collectMarks(0)
	s.installSampler(s.status.GetEpoch(), pb.SamplerState_sampler_open)
	marks, _ := s.collectMarks(grantedCount)
	for index, sent := range marks {
		if sent.Tag != traceTag || int(sent.PacketID) != firstGrantedID+index || sent.HopIndex != 1 {
			s.Fatalf("mark %d is %+v, expected tag %d, packet ID %d and hop index 1", index, sent, traceTag, firstGrantedID+index)
		}
	}
	// A grant that is delivered again adds nothing.
	s.installSampler(s.status.GetEpoch(), pb.SamplerState_sampler_cap_reached)
	s.collectMarks(0)
	s.passWatermark()
	s.requireRecord(firstGrantedID, ToTunnel, &pb.Event{Kind: pb.EventKind_arrive, Link: pb.Link_vm_port, Peer: SourcePortName})
	s.requireRecordCount(2 * grantedCount)
}

func checkSamplerRefused(s *session) {
	s.arm(&pb.Subscribe{})
	s.installSampler(s.status.GetEpoch(), pb.SamplerState_sampler_unsupported)
}

func checkProbeRefused(s *session) {
	s.arm(&pb.Subscribe{})
	sampler := makeSampler(s.status.GetEpoch())
	sampler.Probe = true
	s.applySampler(sampler, pb.SamplerState_sampler_unsupported)
}

// checkProbeSent requires a probe for each granted ID, without any tenant packet.
func checkProbeSent(s *session) {
	s.arm(&pb.Subscribe{})
	sampler, startTime := makeSampler(s.status.GetEpoch()), time.Now()
	sampler.Probe = true
	s.subscribe(&pb.Subscribe{Samplers: []*pb.Sampler{sampler}})
	for index := range grantedCount {
		output := s.receiveOutput("a probe")
		if sent, err := mark.Parse(output.Mark); err != nil || !sent.Probe || sent.Tag != traceTag || int(sent.PacketID) != firstGrantedID+index || sent.HopIndex != 1 {
			s.Fatalf("output %d has the mark %x, expected a probe with packet ID %d and hop index 1", index, output.Mark, firstGrantedID+index)
		}
		s.requireProbeProtocol(output)
		s.requireRate(index+1, startTime)
	}
	s.applySampler(sampler, pb.SamplerState_sampler_cap_reached)
	s.passWatermark()
	s.requireRecordCount(2 * grantedCount)
	for _, logged := range s.records {
		if logged.tuple != ToTunnel.GetFlow() {
			s.Fatalf("a probe has a record for %v, expected %v", logged.tuple, ToTunnel.GetFlow())
		}
	}
}

// checkFilter sends TCP, which the routes need not forward: a first hop marks before anything else.
func checkFilter(s *session) {
	const payloadSize, size = 20, ipHeaderSize + 20 + 20
	s.arm(&pb.Subscribe{})
	sampler, tuple := makeSampler(s.status.GetEpoch()), ToTunnel.GetFlow()
	tuple.Protocol = flow.TCP
	sampler.Selector = tuple.Selector().Proto()
	sampler.Filter = &pb.PacketFilter{TcpFlagMask: synFlag | ackFlag, TcpFlags: synFlag, MinSize: size, MaxSize: size}
	s.applySampler(sampler, pb.SamplerState_sampler_open)
	send := func(flags uint8, payloadSize int) {
		s.requireSuccess("send from the port", s.target.SendFromPort(buildTCPFrame(tuple, flags, payloadSize)))
	}
	requireCount := func(expectedCount uint32) {
		// A watermark has the samplers as they stood before its drain.
		s.passWatermark()
		s.passWatermark()
		if status := s.getSampler(); status.GetMatchedCount() != uint64(expectedCount) || status.GetMarkedCount() != expectedCount {
			s.Fatalf("the sampler with the filter {%v} is {%v}, expected %d matched and marked packets", sampler.GetFilter(), status, expectedCount)
		}
	}
	send(ackFlag, payloadSize)
	send(synFlag|ackFlag, payloadSize)
	send(synFlag, payloadSize-1)
	send(synFlag, payloadSize+1)
	requireCount(0)
	send(synFlag, payloadSize)
	requireCount(1)
}

// checkAnyProtocol requires that a sampler for all that an address sends omits other sources, multicast and broadcast.
func checkAnyProtocol(s *session) {
	s.arm(&pb.Subscribe{})
	sampler, datagram := makeSampler(s.status.GetEpoch()), ToTunnel.GetFlow()
	sampler.Selector = flow.Selector{
		IsAnyProtocol: true, Source: datagram.Selector().Source, Destination: netip.PrefixFrom(netip.IPv4Unspecified(), 0),
	}.Proto()
	s.applySampler(sampler, pb.SamplerState_sampler_open)
	foreign, multicast, broadcast, segment := datagram, SilentDrop.GetFlow(), SilentDrop.GetFlow(), datagram
	foreign.Source, multicast.Destination, broadcast.Destination = datagram.Source.Next(), netip.MustParseAddr("224.0.0.251"), netip.MustParseAddr("255.255.255.255")
	segment.Protocol = flow.TCP
	for _, frame := range [][]byte{
		buildUDPFrame(foreign, 0), buildUDPFrame(multicast, 1), buildUDPFrame(broadcast, 2), buildUDPFrame(datagram, 3), buildTCPFrame(segment, synFlag, 0),
	} {
		s.requireSuccess("send from the port", s.target.SendFromPort(frame))
	}
	// A watermark has the samplers as they stood before its drain.
	s.passWatermark()
	s.passWatermark()
	if status := s.getSampler(); status.GetMatchedCount() != 2 || status.GetMarkedCount() == 0 {
		s.Fatalf("the sampler for {%v} is {%v}, expected a mark and 2 matches: the unicast datagram and the segment", sampler.GetSelector(), status)
	}
}

// checkStall requires that a paused switch does not look like an idle flow, and that an idle flow is no stall.
func checkStall(s *session, features Features) {
	s.arm(&pb.Subscribe{})
	s.installSampler(s.status.GetEpoch(), pb.SamplerState_sampler_open)
	if s.getSampler().OpenTime == nil {
		s.Fatalf("the open sampler {%v} has no open_time", s.getSampler())
	}
	if features.Stalls {
		s.requireSuccess("pause", s.target.SetPaused(true))
	}
	s.subscribe(&pb.Subscribe{})
	hasStallAfter := func(minTime int64) bool {
		return slices.ContainsFunc(s.getSampler().GetStalls(), func(stall *pb.Interval) bool { return stall.GetEnd() > minTime })
	}
	pauseTime := s.status.GetReplyTime()
	switch pauser, isPauser := s.target.(AgentPauser); {
	case features.Stalls:
		s.waitUntil("stall in a status", func() bool { return hasStallAfter(pauseTime) })
		s.requireSuccess("resume", s.target.SetPaused(false))
	case isPauser:
		s.requireSuccess("pause the agent", pauser.PauseAgent(3*time.Second))
		s.waitUntil("stall in a status", func() bool { return hasStallAfter(pauseTime + int64(2*time.Second)) })
	default:
		s.Fatalf("AgentPause is set, but %T is no AgentPauser", s.target)
	}
	for deadline := time.Now().Add(waitTimeout); hasStallAfter(s.status.GetReplyTime() - int64(2*time.Second)); s.subscribe(&pb.Subscribe{}) {
		if time.Sleep(retryInterval); time.Now().After(deadline) {
			s.Fatalf("the idle sampler {%v} still reports stalls %s after the pause", s.getSampler(), waitTimeout)
		}
	}
}
