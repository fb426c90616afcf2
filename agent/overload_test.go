package agent_test

import (
	"math/bits"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// listDivisors logs marksPerSecond arrivals for duration, and calls disturb every 10 ms. It returns the divisors that the agent sends.
func (f *fixture) listDivisors(duration time.Duration, marksPerSecond int, disturb func()) (divisors []uint32) {
	for range duration / (10 * time.Millisecond) {
		for index := range marksPerSecond / 100 {
			f.receiveMarked(mark.PacketID(index))
		}
		disturb()
		time.Sleep(10 * time.Millisecond)
		synctest.Wait()
		for message := f.session.Next(); message != nil; message = f.session.Next() {
			for _, status := range message.GetStatuses() {
				if status.GetMarkRateDivisor() > 0 {
					divisors = append(divisors, status.GetMarkRateDivisor())
				}
			}
		}
	}
	return slices.Compact(divisors)
}

func TestSwitchThatFallsBehindSlowsTheMarking(t *testing.T) {
	for name, test := range map[string]struct {
		marksPerSecond int
		disturb        func(f *fixture)
		expected       []uint32
	}{
		"a steady backlog":          {20000, func(f *fixture) { f.NoteReceiveBacklog(0.2) }, []uint32{2}},
		"a longer one":              {20000, func(f *fixture) { f.NoteReceiveBacklog(0.3) }, []uint32{4}},
		"a short queue":             {20000, func(f *fixture) { f.NoteReceiveBacklog(0.05) }, nil},
		"drops":                     {100000, func(f *fixture) { f.CountReceiveDrops(1) }, []uint32{8, 32, 64}},
		"drops and late collectors": {6000, func(f *fixture) { f.CountReceiveDrops(1) }, []uint32{4}},
		"drops at the least rate":   {2500, func(f *fixture) { f.CountReceiveDrops(1) }, []uint32{2}},
		"a backlog at that rate":    {2500, func(f *fixture) { f.NoteReceiveBacklog(0.2) }, []uint32{2}},
		"drops without many marks":  {100, func(f *fixture) { f.CountReceiveDrops(1) }, nil},
		"a long receive delay": {20000, func(f *fixture) {
			f.ArriveFromTunnel("peer", pb.Link_geneve, nil, &agent.Packet{Flow: testPacket.Flow, ReceiveDelay: time.Second})
		}, []uint32{8, 16}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newCompactFixture(t)
				if divisors := f.listDivisors(700*time.Millisecond, test.marksPerSecond, func() { test.disturb(f) }); !slices.Equal(divisors, test.expected) {
					t.Errorf("divisors = %v, expected %v", divisors, test.expected)
				}
				if later := f.listDivisors(20*time.Second, 100, func() {}); len(test.expected) > 0 && (len(later) < bits.Len32(slices.Max(test.expected))-1 || later[len(later)-1] != 1) {
					t.Errorf("divisors after the backlog = %v, expected a return to 1 in steps", later)
				}
			})
		})
	}
}

func TestDivisorRisesAgainWhileMarksKeepOverflowingTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCompactFixture(t)
		if divisors := f.listDivisors(12*time.Second, 6000, func() { f.CountReceiveDrops(1) }); !slices.Equal(divisors, []uint32{4, 16, 64}) {
			t.Errorf("divisors = %v, expected [4 16 64]", divisors)
		}
	})
}

func TestStallsThatDrainAtOnceSlowNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, callCount := newCompactFixture(t), 0
		if divisors := f.listDivisors(3*time.Second, 5000, func() {
			if callCount++; callCount%30 < 8 {
				f.NoteReceiveBacklog(0.3)
			}
		}); len(divisors) > 0 {
			t.Errorf("divisors = %v, expected none", divisors)
		}
	})
}

func TestShortBacklogDoesNotKeepTheDivisorOfAnOverflow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCompactFixture(t)
		f.listDivisors(100*time.Millisecond, 20000, func() { f.NoteReceiveBacklog(1) })
		if divisors := f.listDivisors(3*time.Second, 5000, func() { f.NoteReceiveBacklog(0.2) }); len(divisors) == 0 || divisors[len(divisors)-1] != 2 {
			t.Errorf("divisors = %v, expected a return to 2", divisors)
		}
	})
}

func TestPersistentBacklogStopsTheFingerprintsAndSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCompactFixture(t)
		f.startRing()
		f.listDivisors(time.Second, 20000, func() { f.CountReceiveDrops(1) })
		f.receiveUnmarked(makeFingerprinted(10))
		f.advance(5 * time.Second)
		f.receiveUnmarked(makeFingerprinted(10))
		query := &pb.FingerprintQuery{QueryId: 1, Peer: "peer", Flow: testPacket.Flow.Proto(), Fingerprint: 10, Start: int64(2 * time.Second), End: int64(8 * time.Second)}
		if answer := f.ask(query)[0]; answer.GetPacketCount() != 1 || isComplete(answer, 2*time.Second) {
			t.Errorf("answer = %v, expected only the packet after the backlog, and no completeness before it", answer)
		}
	})
}

func TestDropsOutsideTheReportedQueuesSlowNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{ReportsBacklog: true}, &fakeDatapath{})
		f.advance(time.Second)
		if divisors := f.listDivisors(time.Second, 20000, func() { f.CountReceiveDrops(1) }); len(divisors) > 0 || f.Stats().RecordCount < 20000 {
			t.Errorf("divisors = %v after %d records, expected none after 20000", divisors, f.Stats().RecordCount)
		}
	})
}
