package agent_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// newFixtureWithSentRecords returns an agent that has sent three records, which the test has discarded.
func newFixtureWithSentRecords(t *testing.T) *fixture {
	f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{drainDelay: time.Hour})
	f.subscribe(testTag)
	for packetID := range mark.PacketID(3) {
		f.receiveMarked(packetID)
	}
	f.advance(time.Second)
	f.batches = nil
	return f
}

func TestDeclinedReleaseSendsTheUnstoredRecords(t *testing.T) {
	for _, test := range []struct {
		epochOffset   uint64
		expectedCount int
	}{{0, 2}, {1, 3}} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixtureWithSentRecords(t)
			f.session.Handle(&pb.CollectorMessage{Releases: []*pb.Release{
				{Tag: testTag, StoredEpoch: f.status.GetEpoch() + test.epochOffset, StoredRecordCount: new(uint32(1))},
			}})
			if f.read(); !f.status.GetReleaseDeclined() || len(f.listRecords()) != test.expectedCount {
				t.Errorf("status = %v with %d records, expected a declined release with %d", f.status, len(f.listRecords()), test.expectedCount)
			}
		})
	}
}

func TestResendDoesNotWaitForAStalledDatapath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithSentRecords(t)
		f.session.Handle(&pb.CollectorMessage{Fetches: []*pb.Fetch{{Tag: testTag, ResendEpoch: f.status.GetEpoch(), ResendSequence: 1}}})
		if f.advance(time.Second); len(f.listRecords()) != 2 || f.findWatermark() != nil {
			t.Errorf("batches = %v, expected two records and no watermark", f.batches)
		}
	})
}

func TestConditionalReleaseWaitsForDeferredHooks(t *testing.T) {
	for _, hasLatePacket := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, agent.Config{ArmPerTrace: true, DefersHooks: true}, &fakeDatapath{drainDelay: time.Second})
			f.subscribe(testTag)
			f.session.Handle(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: testTag, StoredEpoch: f.status.GetEpoch(), StoredRecordCount: new(uint32(0))}}})
			if hasLatePacket {
				f.receiveMarked(0)
			}
			f.advance(2 * time.Second)
			if isReleased := f.status.GetState() == pb.ArmState_released; isReleased == hasLatePacket || (len(f.listRecords()) > 0) != hasLatePacket {
				t.Errorf("status = %v with %d records, expected a release only without a late packet (hasLatePacket is %t)", f.status, len(f.listRecords()), hasLatePacket)
			}
		})
	}
}
