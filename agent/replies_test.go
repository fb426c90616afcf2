package agent_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var followingConfig = agent.Config{HooksAllPackets: true, ReportsDeliveriesFirst: true}

// makeTranslatedRequest returns testPacket as a source NAT sends it on with sourcePort.
func makeTranslatedRequest(sourcePort uint16) *agent.Packet {
	request := testPacket
	request.Flow.Source, request.Flow.SourcePort = netip.MustParseAddr("203.0.113.7"), sourcePort
	return &request
}

func (f *fixture) deliverRequest(request *agent.Packet, isMarked bool) {
	var encodedMark []byte
	if isMarked {
		encodedMark = encodeMark(testTag)
	}
	f.LeaveToPort(f.ArriveFromTunnel("peer", pb.Link_geneve, encodedMark, request), "vm-1/eth0", pb.Link_vm_port, request)
}

// sendReply reports whether the reply to request was marked.
func (f *fixture) sendReply(port agent.PortID, request *agent.Packet) bool {
	reply := *request
	reply.Flow, reply.TCPFlags = request.Flow.Reverse(), 0
	return f.ArriveFromPort(port, &reply).IsMarked()
}

// openFollower opens a sampler for the replies of testPacket's flow, with any source port if isWildcard is set.
func (f *fixture) openFollower(isWildcard bool) {
	tuple := testPacket.Flow.Reverse()
	if isWildcard {
		tuple.DestinationPort = 0
	}
	sampler := makeSampler(tuple, 10)
	sampler.FollowsDeliveries, sampler.Window = true, int64(time.Hour)
	f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{{Tag: testTag, DriverId: 1, Lease: int64(time.Hour), ReportsDeliveries: true}}})
	f.advance(0)
	f.grant(testTag, sampler, 1000)
}

func TestFollowerMarksOnlyTheRepliesOfMarkedRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, followingConfig, &fakeDatapath{})
		f.openFollower(true)
		for index := range uint16(2000) {
			request, isMarked := makeTranslatedRequest(20000+index), index%4 == 0
			f.deliverRequest(request, isMarked)
			if f.sendReply(testPort+1, request) || f.sendReply(testPort, request) != isMarked {
				t.Fatalf("connection %d: expected a mark on the reply only at the request's port, and only if the request has one (%t)", index, isMarked)
			}
			sleepAndWait(50 * time.Millisecond)
		}
		if status := f.getSampler(testTag); status.GetMatchedCount() != 500 || status.GetDeliveryCount() != 500 || status.GetHasMissedReplies() {
			t.Errorf("status = %v, expected 500 matches and deliveries, and no missed reply", status)
		}
	})
}

func TestFollowerSpreadsMarksOverTheConnectionsOfAWildcard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, followingConfig, &fakeDatapath{})
		f.openFollower(true)
		request, markCount := makeTranslatedRequest(20000), 0
		for index := range 100 {
			if f.deliverRequest(request, index == 0); f.sendReply(testPort, request) {
				markCount++
			}
			sleepAndWait(50 * time.Millisecond)
		}
		if markCount != 1 {
			t.Errorf("%d replies are marked on a connection with one marked request, expected 1", markCount)
		}
	})
}

func TestFollowerForgetsATupleThatAnotherFlowMayHaveTaken(t *testing.T) {
	const tcpSYN, tcpRST = 0x02, 0x04
	for name, passTime := range map[string]func(f *fixture, request agent.Packet){
		"a pause": func(*fixture, agent.Packet) { time.Sleep(6 * time.Second) },
		"no further mark": func(f *fixture, request agent.Packet) {
			for range 11 {
				sleepAndWait(time.Second)
				f.deliverRequest(&request, false)
			}
		},
		"a new TCP connection": func(f *fixture, request agent.Packet) {
			for _, request.TCPFlags = range []uint8{tcpRST, tcpSYN} {
				f.deliverRequest(&request, false)
			}
		},
		"a new translation": func(f *fixture, _ agent.Packet) { f.deliverRequest(makeTranslatedRequest(20001), true) },
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, followingConfig, &fakeDatapath{})
			f.openFollower(false)
			request := makeTranslatedRequest(20000)
			if f.deliverRequest(request, true); !f.sendReply(testPort, request) {
				t.Fatalf("%s: the first reply is not marked", name)
			}
			passTime(f, *request)
			for range 20 {
				if f.deliverRequest(request, false); f.sendReply(testPort, request) {
					t.Fatalf("%s: a reply is marked without a marked request", name)
				}
				sleepAndWait(100 * time.Millisecond)
			}
			if f.deliverRequest(request, true); !f.sendReply(testPort, request) {
				t.Errorf("%s: the reply to the next marked request is not marked", name)
			}
		})
	}
}

func TestFollowerReportsRepliesFromBeforeItOpened(t *testing.T) {
	for replyPort, expectedMiss := range map[agent.PortID]bool{testPort: true, testPort + 1: false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, followingConfig, &fakeDatapath{})
			f.advance(0)
			request := makeTranslatedRequest(20000)
			f.deliverRequest(request, true)
			f.sendReply(replyPort, request)
			f.openFollower(false)
			if status := f.getSampler(testTag); status.GetHasMissedReplies() != expectedMiss || status.GetDeliveryCount() != 1 || !f.sendReply(testPort, request) {
				t.Errorf("reply at port %d: status = %v, expected has_missed_replies %t, 1 delivery and a mark on the next reply", replyPort, status, expectedMiss)
			}
		})
	}
}

func TestFollowerReportsAFullConnectionTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := followingConfig
		config.MaxFlowCounterCount = 2
		f := newFixture(t, config, &fakeDatapath{})
		f.openFollower(true)
		for index := range uint16(2) {
			if f.deliverRequest(makeTranslatedRequest(20000+index), true); f.getSampler(testTag).GetHasMissedReplies() != (index == 1) {
				t.Errorf("connection %d: status = %v, expected has_missed_replies only beyond the first", index, f.status)
			}
		}
	})
}

func TestStatusListsADepartureForEachNextSwitch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{}, &fakeDatapath{})
		f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{{Tag: testTag, DriverId: 1, Lease: int64(time.Hour), ReportsDepartures: true}}})
		f.advance(0)
		for index := range uint16(1000) {
			packet := makeTranslatedRequest(20000 + index)
			visit := f.ArriveFromTunnel("peer", pb.Link_geneve, encodeMark(testTag), packet)
			f.LeaveToTunnel(visit, fmt.Sprint("router-", index/999), pb.Link_geneve, visit.AppendMark(nil), packet)
		}
		f.advance(0)
		if departures := f.status.GetDepartures(); !slices.ContainsFunc(departures, func(departure *pb.Departure) bool { return departure.GetPeer() == "router-1" }) {
			t.Errorf("none of the %d departures is to router-1, which got only the last connection", len(departures))
		}
	})
}

// marksNextUser reports whether a reply is marked for a client that gets the traced tuple after delay.
func marksNextUser(t *testing.T, isWildcard bool, delay time.Duration) (isMarked bool) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, followingConfig, &fakeDatapath{})
		f.openFollower(isWildcard)
		request := makeTranslatedRequest(20000)
		f.deliverRequest(request, true)
		// The NAT has lost its sessions, and gives the port to another client.
		sleepAndWait(delay)
		f.deliverRequest(request, false)
		isMarked = f.sendReply(testPort, request)
	})
	return isMarked
}

func TestFollowerDoesNotMarkAFlowThatTakesTheTupleAtOnce(t *testing.T) {
	if marksNextUser(t, false, time.Second) {
		t.Error("the reply to the other client is marked")
	}
}

func TestFollowerMarksAFlowThatTakesTheTupleBetweenTwoMarksForAtMost10Seconds(t *testing.T) {
	for isWildcard, delay := range map[bool]time.Duration{false: 50 * time.Millisecond, true: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, followingConfig, &fakeDatapath{})
			f.openFollower(isWildcard)
			request := makeTranslatedRequest(20000)
			f.deliverRequest(request, true)
			sleepAndWait(delay)
			for elapsed := time.Duration(0); elapsed < 20*time.Second; elapsed += 50 * time.Millisecond {
				f.deliverRequest(request, false)
				if isMarked := f.sendReply(testPort, request); isMarked && elapsed > 10*time.Second {
					t.Fatalf("isWildcard=%t: a reply to the other client is marked after %s, expected none after 10s", isWildcard, elapsed)
				}
				sleepAndWait(50 * time.Millisecond)
			}
		})
	}
}

func TestFollowerKeepsATranslatedTupleWhileRepliesFlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, followingConfig, &fakeDatapath{})
		f.openFollower(false)
		request := makeTranslatedRequest(20000)
		f.deliverRequest(request, true)
		for index := range 100 {
			if sleepAndWait(time.Second); !f.sendReply(testPort, request) {
				t.Fatalf("the reply %d s after the request is not marked", index+1)
			}
		}
		// The stream does not vouch for a request, which may be that of the tuple's next user.
		if f.deliverRequest(request, false); f.sendReply(testPort, request) {
			t.Error("a reply is marked after an unmarked request that follows a pause")
		}
		f.deliverRequest(request, true)
		if sleepAndWait(31 * time.Second); f.sendReply(testPort, request) {
			t.Error("a reply is marked after 31 s without a packet")
		}
	})
}

func TestFollowerCountsATranslatedStreamWithoutAMarkedRequest(t *testing.T) {
	for _, streamCount := range []uint64{0, 400} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, followingConfig, &fakeDatapath{})
			f.openFollower(true)
			for index := range uint16(400) {
				request := makeTranslatedRequest(20000 + index)
				f.deliverRequest(request, index%4 == 0)
				if f.sendReply(testPort, request); streamCount > 0 && f.sendReply(testPort, makeTranslatedRequest(5004)) {
					t.Fatal("a reply without a marked request is marked")
				}
				sleepAndWait(50 * time.Millisecond)
			}
			if status := f.getSampler(testTag); status.GetExcessReplyCount() != streamCount || status.GetUnattributedCount()+status.GetUnwatchedRequestCount() != 0 {
				t.Errorf("status = %v, expected excess_reply_count %d and no total of the shared address", status, streamCount)
			}
		})
	}
}

// The server answers each burst after its last request, which is seldom the marked one.
func TestFollowerMarksTheDelayedRepliesOfATranslatedBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const burstCount, burstSize = 20, 20
		f := newFixture(t, followingConfig, &fakeDatapath{})
		f.openFollower(false)
		request, markCount := makeTranslatedRequest(20000), 0
		for burstIndex := range burstCount {
			for index := range burstSize {
				f.deliverRequest(request, index == burstIndex)
			}
			for range burstSize {
				if f.sendReply(testPort, request) {
					markCount++
				}
			}
			sleepAndWait(time.Second)
		}
		if markCount < burstCount {
			t.Errorf("%d replies are marked, expected at least one for each of %d bursts", markCount, burstCount)
		}
	})
}

// sleepAndWait also waits for the timers that are due at its end. A packet that meets one of them may stay unmarked.
func sleepAndWait(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}
