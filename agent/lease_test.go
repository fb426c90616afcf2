package agent_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestLeaseCountsFromTheSendTime(t *testing.T) {
	const lease = time.Minute
	for _, delay := range []time.Duration{0, 40 * time.Second, 80 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
			f.advance(time.Second + delay)
			f.session.Handle(&pb.CollectorMessage{ConnectionAge: new(int64(time.Second)), Subscribes: []*pb.Subscribe{{Tag: testTag, Lease: int64(lease)}}})
			for age := delay + time.Second; age < 3*lease; age += 2 * time.Second {
				if f.advance(time.Second); (f.datapath.addRules(0) == 1) != (age < lease) {
					t.Fatalf("%s after a request that was read after %s, %d rules exist; its lease is %s", age, delay, f.datapath.addRules(0), lease)
				}
				f.advance(time.Second)
			}
		})
	}
}

// newFixtureWithExpiredTrace returns an agent whose trace without a verdict had one record and expired an hour ago.
func newFixtureWithExpiredTrace(t *testing.T, config agent.Config) (f *fixture, epoch uint64) {
	config.ArmPerTrace = true
	f = newFixture(t, config, &fakeDatapath{})
	f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{{Tag: testTag, Lease: int64(time.Minute)}}})
	f.advance(time.Second)
	f.receiveMarked(7)
	if f.advance(time.Hour); f.datapath.addRules(0) != 0 {
		t.Fatalf("%d rules remain after the lease, expected 0", f.datapath.addRules(0))
	}
	f.batches = nil
	return f, f.status.GetEpoch()
}

func TestRecordsWithoutAVerdictOutliveTheLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, epoch := newFixtureWithExpiredTrace(t, agent.Config{})
		f.subscribe(testTag)
		f.session.Handle(&pb.CollectorMessage{Fetches: []*pb.Fetch{{Tag: testTag, ResendEpoch: epoch}}})
		if f.read(); len(f.status.GetEndedEpochs()) != 1 || len(f.listRecords()) != 1 {
			t.Fatalf("status = %v with %d records, expected an ended epoch with 1", f.status, len(f.listRecords()))
		}
		if f.session.Handle(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: testTag}}}); f.Stats().BufferBytes != 0 {
			t.Errorf("BufferBytes = %d after the release, expected 0", f.Stats().BufferBytes)
		}
	})
}

func TestRetainedRecordsEndAfterADayOrForARunningTrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newFixtureWithExpiredTrace(t, agent.Config{})
		retainedBytes := f.Stats().BufferBytes
		if f.advance(24 * time.Hour); retainedBytes == 0 || f.Stats().BufferBytes != 0 {
			t.Fatalf("BufferBytes = %d and a day later %d, expected more than 0 and then 0", retainedBytes, f.Stats().BufferBytes)
		}
		f, _ = newFixtureWithExpiredTrace(t, agent.Config{MaxBufferBytes: retainedBytes})
		f.subscribe(testTag + 1)
		if f.advance(time.Second); f.status.GetState() != pb.ArmState_armed {
			t.Errorf("status = %v, expected armed in the memory of the retained records", f.status)
		}
	})
}

func TestWatermarkListsThePeriodsOfNICDiscards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
		f.CountReceiveDrops(1)
		f.subscribe(testTag)
		for _, pause := range []time.Duration{10 * time.Second, time.Second, 20 * time.Second} {
			f.advance(pause)
			f.CountReceiveDrops(1)
		}
		f.fetch()
		f.advance(time.Second)
		watermark := f.findWatermark()
		if periods := watermark.GetReceiveDropPeriods(); watermark.GetReceiveDropCount() != 3 || len(periods) != 2 ||
			periods[0].GetEnd()-periods[0].GetStart() != int64(time.Second) || periods[1].GetStart() != watermark.GetLastReceiveDropTime() {
			t.Errorf("watermark = %v, expected 3 discards, in a period of 1 s and at the last time", watermark)
		}
	})
}
