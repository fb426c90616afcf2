package agent_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func makePing(echoIdentifier uint16) *agent.Packet {
	ping := testPacket
	ping.Flow.Protocol, ping.Flow.SourcePort, ping.Flow.DestinationPort, ping.EchoIdentifier = flow.ICMP, 0, 0, echoIdentifier
	return &ping
}

func (f *fixture) relayPing(encodedMark []byte, echoIdentifier uint16) {
	ping := makePing(echoIdentifier)
	f.LeaveToPort(f.ArriveFromTunnel("peer", pb.Link_geneve, encodedMark, ping), "vm-2/eth0", pb.Link_vm_port, ping)
}

func TestPingsWithOneTupleAreCountedAndReportedApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, countingConfig, &fakeDatapath{})
		f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{{Tag: testTag, DriverId: 1, Lease: int64(time.Hour), ReportsDeliveries: true}}})
		f.advance(0)
		f.relayPing(encodeMark(testTag), 7)
		for _, echoIdentifier := range []uint16{7, 8, 8, 0} {
			f.relayPing(nil, echoIdentifier)
		}
		f.relayPing(encodeMark(testTag), 7)
		f.relayPing(encodeMark(testTag), 8)
		f.requireCounts(t, []uint64{1, 1, 3, 3, 0, 0}, []uint64{3, 3})
		var reported []uint32
		for _, delivery := range f.status.GetDeliveries() {
			reported = append(reported, delivery.GetEchoIdentifier())
		}
		if !slices.Equal(reported, []uint32{7, 8}) {
			t.Errorf("the deliveries have the echo identifiers %v, expected 7 and 8", reported)
		}
	})
}

func TestEchoIdentifierSelectsThePacketsOfASampler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
		sampler := makeSampler(makePing(0).Flow, 10)
		sampler.EchoIdentifier = 7
		f.grant(testTag, sampler, 300)
		for index := range uint16(3000) {
			if isMarked := f.ArriveFromPort(testPort, makePing(index%300)).IsMarked(); isMarked != (index%300 == 7) {
				t.Fatalf("packet %d with the echo identifier %d: IsMarked = %t", index, index%300, isMarked)
			}
			time.Sleep(time.Millisecond)
		}
		if status := f.getSampler(testTag); status.GetMatchedCount() != 10 {
			t.Errorf("status = %v, expected 10 matches", status)
		}
		sampler.EchoIdentifier = 65536
		if f.subscribe(testTag+1, sampler); !strings.Contains(f.getSampler(testTag+1).GetError(), "echo_identifier is 65536") {
			t.Errorf("status = %v, expected a refusal of the echo identifier", f.status)
		}
	})
}
