package agent_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const constantEpoch = 5

func newSeriesFixture(tb testing.TB) *fixture {
	return newFixture(tb, agent.Config{
		HooksAllPackets: true, ReportsDeliveriesFirst: true, HasFingerprints: true, HasCompactMarks: true, ReportsBacklog: true,
		NewEpoch: func() uint64 { return constantEpoch },
	}, &fakeDatapath{})
}

func makeClaimRequest(tag uint64, claim *pb.Claim) *pb.Subscribe {
	return &pb.Subscribe{
		Tag: tag, DriverId: 1, Lease: int64(time.Hour), FlushInterval: int64(time.Hour), ReportsDeliveries: true,
		MaxVisitCount: 20_000, ClaimEpoch: constantEpoch, Claims: []*pb.Claim{claim},
	}
}

func (f *fixture) sendRequest(request *pb.Subscribe) {
	f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{request}})
}

// runRandomVisits returns all that an agent has answered to the calls that seed selects. With isDated no packet fits a series.
func runRandomVisits(t *testing.T, seed uint64, isDated bool) (messages []*pb.AgentMessage, reservations []bool) {
	synctest.Test(t, func(t *testing.T) {
		f, random, startTime := newSeriesFixture(t), rand.New(rand.NewPCG(seed, 0)), time.Now()
		date := func(packet *agent.Packet) *agent.Packet {
			if isDated {
				packet.Time = time.Since(startTime)
			}
			return packet
		}
		type pendingVisit struct {
			visit  agent.Visit
			packet *agent.Packet
		}
		var pending []pendingVisit
		var requests []*pb.Subscribe
		isDelivered, irregularOdds := seed%2 == 0, 20+random.IntN(500)
		for step := range 600 {
			synctest.Wait()
			time.Sleep(10 * time.Millisecond)
			synctest.Wait()
			packet := makeCompact(1 + random.Uint32N(200))
			packet.Flow.SourcePort += uint16(random.IntN(3))
			packet.Size, packet.ReceiveDelay = uint16(100+step), time.Duration(random.IntN(100))*time.Millisecond
			switch choice := random.IntN(200); {
			case choice < 2 || step == 0:
				if choice == 1 {
					packet.Flow.SourcePort = 0
				}
				request := makeClaimRequest(testTag+uint64(step), makeClaim(packet))
				request.Claims[0].IsShared, request.MaxVisitCount = random.IntN(4) == 0, 50+random.Uint32N(500)
				if packet.Flow = packet.Flow.Reverse(); isDelivered {
					request.Samplers = []*pb.Sampler{makeSampler(packet.Flow, 10)}
					request.Samplers[0].FollowsDeliveries = true
				}
				requests = append(requests, request)
				f.sendRequest(request)
			case choice == 2:
				f.session.Handle(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: requests[random.IntN(len(requests))].GetTag()}}})
			case choice == 3 && seed%3 == 0:
				request := requests[len(requests)-1]
				request.ClaimedKeys, request.ClaimedKeyCount = []*pb.ClaimedKeys{{ClaimId: 1, Flow: packet.Flow.Proto(), Fingerprints: []uint32{packet.Fingerprint}}}, 1
				f.sendRequest(request)
			case choice < 100 || len(pending) == 0:
				packet.HopLimit = uint8(min(1, random.IntN(irregularOdds)))
				pending = append(pending, pendingVisit{f.receiveCompact(date(packet)), packet})
			default:
				index := random.IntN(len(pending))
				visit, packet := pending[index].visit, date(pending[index].packet)
				if random.IntN(irregularOdds) > 0 {
					pending = slices.Delete(pending, index, index+1)
				}
				packet.Fingerprint += random.Uint32N(2)
				switch outcome := random.IntN(irregularOdds); {
				case outcome == 0:
					f.DeclareUnknownOutcome(visit, time.Millisecond, time.Second)
				case outcome < 5:
					f.Discard(visit, &agent.Drop{Reason: pb.DropReason(1 + outcome/4)}, packet)
				case isDelivered:
					f.LeaveToPort(visit, "vm-1/eth0", pb.Link_vm_port, packet)
				default:
					reservations = append(reservations, f.ReserveCompactMark(visit, "next", packet))
					f.LeaveToTunnel(visit, "next", pb.Link_vxlan, nil, packet)
				}
			}
		}
		for _, request := range requests {
			f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{request}, Fetches: []*pb.Fetch{{Tag: request.GetTag()}}})
			synctest.Wait()
			for message := f.session.Next(); message != nil; message = f.session.Next() {
				messages = append(messages, message)
			}
		}
		for _, request := range requests {
			f.session.Handle(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: request.GetTag()}}})
		}
		if f.advance(6 * time.Minute); f.Stats().FlowCounterCount != 0 {
			t.Errorf("seed %d: %d flow counters remain, expected 0", seed, f.Stats().FlowCounterCount)
		}
	})
	return messages, reservations
}

func TestSeriesChangesNoAnswer(t *testing.T) {
	for seed := range uint64(120) {
		expected, expectedReservations := runRandomVisits(t, seed, true)
		actual, reservations := runRandomVisits(t, seed, false)
		if !slices.Equal(reservations, expectedReservations) || !slices.EqualFunc(actual, expected, func(left, right *pb.AgentMessage) bool { return proto.Equal(left, right) }) {
			t.Fatalf("seed %d: messages = %v with reservations %v, expected %v with %v", seed, actual, reservations, expected, expectedReservations)
		}
	}
}

func TestSecondClaimIsCompleteExactlyFromTheOldestVisitOfASeries(t *testing.T) {
	for _, interval := range []time.Duration{time.Millisecond, 100 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f := newSeriesFixture(t)
			f.advance(time.Second)
			f.sendRequest(makeClaimRequest(testTag+1, makeClaim(&testPacket)))
			visitCount := int(min(15_000, 4*time.Minute/interval))
			for index := range visitCount {
				f.relayCompact(makeCompact(uint32(1 + index)))
				time.Sleep(interval)
			}
			request := makeClaimRequest(testTag, makeClaim(&testPacket))
			f.subscribeWith(request)
			completeSince, endTime := time.Duration(f.status.GetClaims()[0].GetCompleteSince()), time.Second+time.Duration(visitCount)*interval
			fingerprints := f.fetchFingerprints()
			for index := range visitCount {
				if _, isLogged := slices.BinarySearch(fingerprints, uint32(1+index)); !isLogged && time.Second+time.Duration(index)*interval >= completeSince {
					t.Fatalf("interval %s: visit %d is not logged, although the claim is complete since %s", interval, index, completeSince)
				}
			}
			if completeSince > endTime-10*time.Second {
				t.Errorf("interval %s: the claim at %s is complete since %s, expected 10 s earlier", interval, endTime, completeSince)
			}
		})
	}
}

func TestSeriesKeepsAVisitThatAwaitsItsOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSeriesFixture(t)
		f.advance(time.Second)
		f.subscribeWith(makeClaimRequest(testTag, makeClaim(&testPacket)))
		f.relayCompact(makeCompact(1))
		delayed := f.receiveCompact(makeCompact(2))
		for index := range uint32(100) {
			f.advance(time.Second)
			f.relayCompact(makeCompact(3 + index))
		}
		f.LeaveToTunnel(delayed, "next", pb.Link_vxlan, nil, makeCompact(2))
		if records := f.fetchRecords(); len(records) != 204 || records[203].PacketID != mark.FirstVisitNumber+1 || f.hasGap() {
			t.Errorf("%d records end with %v, expected 204, the leave of the second visit and no gap", len(records), records[len(records)-1])
		}
	})
}

// BenchmarkGatewayVisit passes one marked packet of each of 5,000 traces in turn.
func BenchmarkGatewayVisit(b *testing.B) {
	for _, link := range []pb.Link{pb.Link_geneve, pb.Link_vxlan} {
		b.Run(link.String(), func(b *testing.B) {
			f, packets := newSeriesFixture(b), make([]agent.Packet, 5000)
			time.Sleep(10 * time.Millisecond)
			for index := range packets {
				packets[index] = *makeCompact(1)
				packets[index].Flow.Source, packets[index].HasCompactMark = netip.AddrFrom4([4]byte{10, 1, byte(index >> 8), byte(index)}), link == pb.Link_vxlan
				f.sendRequest(makeClaimRequest(uint64(1+index), makeClaim(&packets[index])))
			}
			order := rand.Perm(len(packets))
			var buffer [mark.Size]byte
			for count := 0; b.Loop(); count++ {
				index := order[count%len(packets)]
				packet := packets[index]
				if packet.Fingerprint = uint32(1 + count); link == pb.Link_geneve {
					encoded := mark.Mark{Tag: mark.Tag(1 + index), PacketID: mark.PacketID(count / len(packets)), HopIndex: 1}.Append(buffer[:0])
					visit := f.ArriveFromTunnel("peer", link, encoded, &packet)
					f.LeaveToTunnel(visit, "next", link, visit.AppendMark(buffer[:0]), &packet)
				} else {
					visit := f.receiveCompact(&packet)
					f.ReserveCompactMark(visit, "next", &packet)
					f.LeaveToTunnel(visit, "next", link, nil, &packet)
				}
			}
		})
	}
}
