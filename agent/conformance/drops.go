package conformance

import (
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// queryDrops returns the report of the last hour for port, which may be empty, or nil if the agent gives none.
func (s *session) queryDrops(port string) *pb.DropReport {
	s.description = nil
	s.requireSuccess("query the drops", s.connection.Send(&pb.CollectorMessage{RequestsDescription: true, DropQuery: &pb.DropQuery{StartAge: int64(time.Hour), Port: port}}))
	// The description precedes the reply to a later request.
	s.subscribe(&pb.Subscribe{})
	return s.description.GetDropReport()
}

// sumDrops returns the packets of report that the switch has classified, and those that it could not.
func sumDrops(report *pb.DropReport) (classifiedCount, overflowCount uint64) {
	for _, series := range report.GetSeries() {
		for _, count := range series.GetPacketCounts() {
			if series.GetIsOverflow() {
				overflowCount += count
			} else {
				classifiedCount += count
			}
		}
	}
	return classifiedCount, overflowCount
}

// measureGapAge returns the age until which report, from its start on, has a gap with cause.
func measureGapAge(report *pb.DropReport, cause pb.DropGapCause) time.Duration {
	age := report.GetStartAge()
	for _, gap := range report.GetGaps() {
		if (gap.GetCause() == cause || gap.GetCause() == pb.DropGapCause_gap_not_watched) && gap.GetStartAge() >= age {
			age = min(age, gap.GetEndAge())
		}
	}
	return time.Duration(age)
}

// checkDropHistory sends only unmarked packets, and expects that each denied one is counted once and no forwarded one.
func checkDropHistory(s *session, features Features) {
	const deniedCount = 20
	send, port := func(frame []byte) error { return s.target.SendFromTunnel(nil, frame) }, ""
	if features.Marking {
		send, port = s.target.SendFromPort, SourcePortName
	}
	for number := range deniedCount {
		s.requireSuccess("send a denied packet", send(Denied.BuildFrame(number)))
		s.requireSuccess("send a forwarded packet", send(ToTunnel.BuildFrame(number)))
		s.requireOutput(ToTunnel, number)
	}
	report := s.queryDrops(port)
	count, _ := sumDrops(report)
	if _, overflowCount := sumDrops(s.queryDrops("")); count > deniedCount || count+overflowCount < deniedCount {
		s.Fatalf("the report {%v} has %d packets, and the switch %d in its overflow; expected %d", report, count, overflowCount, deniedCount)
	}
	for _, series := range report.GetSeries() {
		if drop := series.GetDrop(); !series.GetIsOverflow() && (series.GetFromPort() != port ||
			(drop.GetReason() != pb.DropReason_netfilter && (drop.GetReason() != pb.DropReason_acl_deny || drop.GetRuleId() != DenyRuleID))) {
			s.Fatalf("the series is {%v}, expected from_port %q, and acl_deny by rule %s or netfilter", series, port, DenyRuleID)
		}
	}
	if absent := s.queryDrops("vm-absent/eth0"); len(absent.GetSeries()) > 0 || measureGapAge(absent, pb.DropGapCause_gap_port_absent) > 0 {
		s.Fatalf("the report of an absent port is {%v}, expected only gaps", absent)
	}
	s.disconnect()
	restartTime := time.Now()
	s.requireSuccess("restart", s.target.Restart())
	s.connect()
	report = s.queryDrops(port)
	if laterCount, _ := sumDrops(report); laterCount < count && measureGapAge(report, pb.DropGapCause_gap_not_watched) > time.Since(restartTime) {
		s.Fatalf("the report after a restart is {%v}, expected the earlier counts or a gap until the restart", report)
	}
}

func checkNoDropHistory(s *session) {
	if report := s.queryDrops(""); report != nil {
		s.Fatalf("the switch reports the drops {%v}, expected no report without Features.DropHistory", report)
	}
}
