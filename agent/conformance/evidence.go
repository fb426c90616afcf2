package conformance

import (
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func checkPausedWatermark(s *session) {
	const packetCount = 64
	s.arm(&pb.Subscribe{})
	s.requireSuccess("pause", s.target.SetPaused(true))
	for packetID := range packetCount {
		s.sendMarked(ToTunnel, packetID)
	}
	hasPassed := s.requestWatermark()
	if s.receiveUntil(quietPeriod, hasPassed) {
		s.Fatalf("watermark {%v} passed over %d waiting packets", s.watermark, packetCount)
	}
	s.requireSuccess("resume", s.target.SetPaused(false))
	s.waitUntil("watermark after the pause", hasPassed)
	for packetID := range packetCount {
		s.requireRecord(packetID, ToTunnel, makeDeparture(1))
	}
}

// checkBurst requires that an unpaced burst, which may overflow any queue, leaves no loss unaccounted for.
func checkBurst(s *session) {
	const packetCount = 3000
	s.arm(&pb.Subscribe{})
	for packetID := range packetCount {
		s.sendMarked(ToTunnel, packetID)
	}
	s.passWatermark()
	leaveCount := 0
	for _, logged := range s.records {
		if logged.GetKind() == pb.EventKind_leave && logged.Sequence < s.watermark.GetRecordCount() {
			leaveCount++
		}
	}
	if leaveCount < packetCount && !s.hasGap(s.status.GetArmedSince()) && s.watermark.GetReceiveDropCount() == 0 {
		s.Fatalf("%d of %d packets have a leave record, with no gap and no receive drop", leaveCount, packetCount)
	}
}

// checkLostLogs requires that a packet whose logs are lost never looks like a packet that is lost.
func checkLostLogs(s *session) {
	s.arm(&pb.Subscribe{})
	for packetID, route := range []Route{ToTunnel, ToPort, Denied} {
		s.passWatermark()
		minTime := s.watermark.GetTime()
		s.requireSuccess("lose logs", s.target.SetLosingLogs(true))
		s.sendMarked(route, packetID)
		s.passWatermark()
		hasOutcome := s.findRecord(packetID, pb.EventKind_leave) != nil || s.findRecord(packetID, pb.EventKind_error) != nil
		if !hasOutcome && !s.hasGap(minTime) {
			s.Fatalf("the logs of a packet of route %d were lost, and watermark {%v} covers no gap for them", route, s.watermark)
		}
		s.requireSuccess("stop losing logs", s.target.SetLosingLogs(false))
	}
	s.sendMarked(ToTunnel, 9)
	s.passWatermark()
	s.requireRecord(9, ToTunnel, makeDeparture(1))
}

func checkCounters(s *session) {
	const unmarkedCount = 10
	flows := []*pb.NetworkFlow{ToTunnel.GetFlow().Proto()}
	s.arm(&pb.Subscribe{Counters: []*pb.Counter{{Peer: PreviousSwitchID, Flows: flows}, {Peer: NextSwitchID, Sent: true, Flows: flows}}})
	for deadline := time.Now().Add(waitTimeout); len(s.watermark.GetCounters()) < 2 && time.Now().Before(deadline); {
		s.passWatermark()
	}
	for number := range unmarkedCount {
		s.sendFrame(ToTunnel, number, nil)
		s.requireOutput(ToTunnel, number)
		s.sendFrame(Denied, number, nil)
	}
	s.sendMarked(ToTunnel, 1)
	s.passWatermark()
	counts := map[bool]uint64{}
	for _, reading := range s.watermark.GetCounters() {
		counts[reading.GetSent()] = reading.GetPacketCount()
	}
	if counts[false] != unmarkedCount || counts[true] != unmarkedCount+1 {
		s.Fatalf("the counters are %v, expected %d received and %d sent", s.watermark.GetCounters(), unmarkedCount, unmarkedCount+1)
	}
}

func checkRestart(s *session) {
	s.arm(&pb.Subscribe{})
	firstEpoch := s.status.GetEpoch()
	s.sendMarked(ToTunnel, 1)
	s.requireForwarded(makeMark(1))
	s.requireSuccess("restart", s.target.Restart())
	s.disconnect()
	s.connect()
	if s.arm(&pb.Subscribe{}); s.status.GetEpoch() == firstEpoch {
		s.Fatalf("the epoch is still %d after a restart", firstEpoch)
	}
	s.sendMarked(ToTunnel, 2)
	s.requireForwarded(makeMark(2))
	s.passWatermark()
	s.requireRecord(2, ToTunnel, makeDeparture(1))
	s.requireRecordCount(2)
}

func checkLeaseAndRelease(s *session) {
	// On a busy machine so short a lease can end before its status is sent.
	for deadline := time.Now().Add(waitTimeout); !s.receiveUntil(quietPeriod, s.sendSubscribe(&pb.Subscribe{Lease: int64(retryInterval)})); {
		if time.Now().After(deadline) {
			s.Fatalf("no reply to a Subscribe with a lease of %s within %s", retryInterval, waitTimeout)
		}
	}
	first := s.status
	time.Sleep(quietPeriod)
	if s.arm(&pb.Subscribe{}); s.status.GetEpoch() == first.GetEpoch() || s.status.GetArmedSince() < first.GetReceiveTime() {
		s.Fatalf("after the lease of {%v} the status is {%v}, expected a new epoch that was armed later", first, s.status)
	}
	s.requireSuccess("release", s.connection.Send(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: uint64(traceTag)}}}))
	s.waitUntil("status released", func() bool { return s.status.GetState() == pb.ArmState_released })
	if s.subscribe(&pb.Subscribe{}); s.status.GetState() != pb.ArmState_released {
		s.Fatalf("a Subscribe after the Release has the status {%v}, expected released", s.status)
	}
}
