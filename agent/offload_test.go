package agent_test

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// fakeKernel is an agent.Offload whose rules all match every packet.
type fakeKernel struct {
	clock        agent.Clock
	offers       map[uint64]*agent.Offer
	matchedCount uint64
	flowCounts   map[uint64]uint64
}

func newFakeKernel(clock agent.Clock) *fakeKernel {
	return &fakeKernel{clock: clock, offers: map[uint64]*agent.Offer{}}
}

func (k *fakeKernel) OfferMark(ruleID uint64, offer agent.Offer) { k.offers[ruleID] = &offer }
func (k *fakeKernel) CountMatches(uint64) uint64                 { return k.matchedCount }

func (k *fakeKernel) WithdrawOffer(ruleID uint64) bool {
	defer delete(k.offers, ruleID)
	return k.offers[ruleID] == nil
}

func (k *fakeKernel) ReadFlowCounter(id uint64) (uint64, bool) {
	count, found := k.flowCounts[id]
	return count, found
}

// takeOffer matches one packet, and returns the offer that it takes, or nil.
func (k *fakeKernel) takeOffer() *agent.Offer {
	k.matchedCount++
	for _, ruleID := range slices.Sorted(maps.Keys(k.offers)) {
		switch offer := k.offers[ruleID]; {
		case k.clock.Now() < offer.StartTime:
		case offer.SkipCount > 0 && k.clock.Now() <= offer.SkipEndTime:
			offer.SkipCount--
		default:
			delete(k.offers, ruleID)
			return offer
		}
	}
	return nil
}

func (k *fakeKernel) forward(f *fixture) agent.Visit {
	offer, packet := k.takeOffer(), testPacket
	if packet.Time = k.clock.Now(); offer == nil {
		return agent.Visit{}
	}
	return f.ArriveMarked(offer.Mark, &packet)
}

func TestOfferThatWasTakenBeforeAStopIsCountedAndLogged(t *testing.T) {
	clock, memory := &manualClock{}, &agent.HeapMemory{}
	kernel := newFakeKernel(clock)
	f := newFixture(t, agent.Config{ArmPerTrace: true, Clock: clock, Offload: kernel, RecordMemory: memory}, &fakeDatapath{})
	f.startSampler(testTag, testPacket.Flow, 10, 300)
	taken := kernel.takeOffer()
	f.subscribe(testTag, &pb.Sampler{Stop: true})
	visit := f.ArriveMarked(taken.Mark, &testPacket)
	if f.subscribe(testTag); !visit.IsLogged() || f.status.GetSamplers()[0].GetMarkedCount() != 1 || len(kernel.offers) != 0 {
		t.Errorf("status = %v with the offers %v, expected 1 logged mark and no offer", f.status, kernel.offers)
	}
	f.Close()
	if ended := restart(t, memory).status.GetEndedEpochs(); len(ended) != 1 || ended[0].GetIsComplete() || ended[0].GetRecordCount() != 1 {
		t.Errorf("ended epochs = %v, expected an incomplete one with 1 record", ended)
	}
}

func TestOffloadedRateGroupSharesItsRate(t *testing.T) {
	clock := &manualClock{}
	kernel := newFakeKernel(clock)
	f := newFixture(t, agent.Config{ArmPerTrace: true, Clock: clock, Offload: kernel}, &fakeDatapath{})
	sampler := f.startSampler(testTag, testPacket.Flow, 10, 300)
	for id := range uint32(3) {
		sampler.SamplerId, sampler.Grants = uint64(id)+1, []*pb.Range{{First: (id + 1) * 300, Count: 300}}
		f.subscribe(testTag, sampler)
	}
	var markTimes []time.Duration
	var markCounts [4]int
	for clock.now < 10*time.Second {
		if visit := kernel.forward(f); visit.IsMarked() {
			markTimes = append(markTimes, clock.now)
			markCounts[visit.Mark().PacketID/300]++
		}
		clock.advanceTo(clock.now + millisecond)
	}
	if requireRate(t, markTimes, 10); slices.Min(markCounts[:]) < 23 {
		t.Errorf("marks by sampler = %v, expected about 25 each", markCounts)
	}
}

func TestEvictedFlowCounterIsNotContinued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kernel := &fakeKernel{flowCounts: map[uint64]uint64{7: 12}}
		f := newFixture(t, agent.Config{ArmPerTrace: true, Offload: kernel}, &fakeDatapath{})
		f.subscribe(testTag)
		for _, counter := range []agent.FlowCounter{{}, {ID: 7, Count: 5}, {ID: 7, Count: 9}, {ID: 8, Count: 1}} {
			packet := testPacket
			packet.FlowCounter = counter
			f.ArriveFromTunnel("peer", pb.Link_geneve, encodeMark(testTag), &packet)
		}
		f.requireCounts(t, []uint64{0, 5, 9, 0}, []uint64{12})
	})
}

func TestEpochIsCompleteAfterEndOffersUnlessAMarkLacksItsRecord(t *testing.T) {
	for _, isRecorded := range []bool{true, false} {
		clock, memory := &manualClock{}, &agent.HeapMemory{}
		kernel := newFakeKernel(clock)
		f := newFixture(t, agent.Config{ArmPerTrace: true, Clock: clock, Offload: kernel, RecordMemory: memory}, &fakeDatapath{})
		f.startSampler(testTag, testPacket.Flow, 10, 300)
		if taken := kernel.takeOffer(); isRecorded {
			f.ArriveMarked(taken.Mark, &testPacket)
		}
		f.EndOffers()
		if clock.advanceTo(time.Second); len(kernel.offers) > 0 {
			t.Errorf("the offers are %v after EndOffers, expected none", kernel.offers)
		}
		f.Close()
		if ended := restart(t, memory).status.GetEndedEpochs(); len(ended) != 1 || ended[0].GetIsComplete() != isRecorded {
			t.Errorf("ended epochs = %v, expected one whose is_complete is %t", ended, isRecorded)
		}
	}
}

func TestOfferIsDrawnAgainWhenTheFlowSlowsDown(t *testing.T) {
	clock := &manualClock{}
	kernel := newFakeKernel(clock)
	f := newFixture(t, agent.Config{ArmPerTrace: true, Clock: clock, Offload: kernel}, &fakeDatapath{})
	f.startSampler(testTag, testPacket.Flow, 1, 300)
	for ; clock.now < 10*time.Second; clock.advanceTo(clock.now + millisecond) {
		kernel.forward(f)
	}
	const slowCount = 10
	markedCount := 0
	for range slowCount {
		if clock.advanceTo(clock.now + 2*time.Second); kernel.forward(f).IsMarked() {
			markedCount++
		}
	}
	if markedCount < slowCount-2 {
		t.Errorf("%d of %d packets below the rate were marked, expected all but the first two", markedCount, slowCount)
	}
}

// bulkKernel is a fakeKernel in which no packet of the rule bulkRuleID can take an offer.
type bulkKernel struct {
	*fakeKernel
	bulkRuleID uint64
}

func (k *bulkKernel) OfferMark(ruleID uint64, offer agent.Offer) {
	if k.bulkRuleID = cmp.Or(k.bulkRuleID, ruleID); ruleID == k.bulkRuleID {
		offer.StartTime = math.MaxInt64
	}
	k.fakeKernel.OfferMark(ruleID, offer)
}

func (k *bulkKernel) CountUnmarkable(ruleID uint64) uint64 {
	if ruleID == k.bulkRuleID {
		return k.matchedCount
	}
	return 0
}

func TestUnmarkablePacketsDoNotKeepTheOfferOfTheirRateGroup(t *testing.T) {
	clock := &manualClock{}
	kernel := &bulkKernel{fakeKernel: newFakeKernel(clock)}
	f := newFixture(t, agent.Config{ArmPerTrace: true, Clock: clock, Offload: kernel}, &fakeDatapath{})
	sampler := f.startSampler(testTag, testPacket.Flow, 10, 300)
	sampler.SamplerId, sampler.Grants = 1, []*pb.Range{{First: 300, Count: 300}}
	f.subscribe(testTag, sampler)
	markedCount := 0
	for ; clock.now < 10*time.Second; clock.advanceTo(clock.now + millisecond) {
		if kernel.forward(f).IsMarked() {
			markedCount++
		}
	}
	if markedCount < 90 {
		t.Errorf("the second sampler made %d marks in 10 s, expected about 100", markedCount)
	}
}
