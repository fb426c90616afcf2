package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const notStored = "are not stored"

// makeFault returns a fault of b. An endSecond of 0 means no end.
func makeFault(kind faults.Kind, startSecond, endSecond float64) *faults.Fault {
	return &faults.Fault{Kind: kind, Switches: []string{"b"}, Start: time.Duration(at(startSecond)), End: time.Duration(at(endSecond))}
}

// omitRecords makes b hand over nothing, under injected.
func omitRecords(injected ...*faults.Fault) func(*fixture) {
	return func(f *fixture) {
		evidence := f.trace.Final.GetEvidence()
		evidence.Epochs[1].Sequences, evidence.Events, f.TracerFaults = nil, []*pb.Event{{Peer: "b"}}, injected
		clear(f.getEpoch("b").Records)
	}
}

// The verdict is readable at 9 s, and records are due at 34 s. Each excused case has a neighbor that is not.
func TestRecordIsDeliverableOnlyIfARetryCanFetchIt(t *testing.T) {
	const lose, hold, partition = faults.LoseRecords, faults.HoldRecords, faults.Partition
	runGateCases(t, UnattachedRecord, []gateCase{
		{"held 40 ms after the verdict", delivered, omitRecords(makeFault(hold, 9.04, 0)), ""},
		{"held 60 ms after the verdict", delivered, omitRecords(makeFault(hold, 9.06, 0)), notStored},
		{"loss that ended before the verdict", delivered, omitRecords(makeFault(lose, 1, 8.9), makeFault(hold, 9.06, 0)), notStored},
		{"loss until the due time", delivered, omitRecords(makeFault(lose, 1, 34)), notStored},
		{"partition until the due time", delivered, omitRecords(makeFault(partition, 1, 34)), notStored},
		{"2.4 s between a loss and a hold", delivered, omitRecords(makeFault(lose, 1, 15), makeFault(hold, 17.4, 0)), ""},
		{"2.6 s between a loss and a hold", delivered, omitRecords(makeFault(lose, 1, 15), makeFault(hold, 17.6, 0)), notStored},
		{"4.9 s between two partitions", delivered, omitRecords(makeFault(partition, 1, 15), makeFault(partition, 19.9, 0)), ""},
		{"5.1 s between two partitions", delivered, omitRecords(makeFault(partition, 1, 15), makeFault(partition, 20.1, 0)), notStored},
		{"10 ms between a hold and a partition", delivered, omitRecords(makeFault(hold, 1, 20), makeFault(partition, 20.01, 0)), notStored},
		{"hold that ends in a permanent loss", delivered, omitRecords(makeFault(hold, 1, 20), makeFault(lose, 19.9, 0)), ""},
		{"hold that ends in a temporary loss", delivered, omitRecords(makeFault(hold, 1, 20), makeFault(lose, 19.9, 30)), notStored},
		{"hold that ends before a permanent loss", delivered, omitRecords(makeFault(hold, 1, 20), makeFault(lose, 20.1, 0)), notStored},
		{"no request after a loss", delivered, omitRecords(makeFault(lose, 1, 15), makeFault(faults.LoseRequests, 15.1, 0)), ""},
		{"requests after a loss", delivered, omitRecords(makeFault(lose, 1, 15), makeFault(faults.LoseRequests, 17.6, 0)), notStored},
	})
}

func TestHopIsDueOnceANeighborCanNameIt(t *testing.T) {
	// The records of b are held from 20 s on. Those of its neighbors are held until holdSecond, and a hands some over at namingSecond.
	makeChange := func(holdSecond, namingSecond float64, editEvidence func(*pb.Evidence)) func(*fixture) {
		return func(f *fixture) {
			neighborHold := makeFault(faults.HoldRecords, 6, holdSecond)
			neighborHold.Switches = []string{"a", "c"}
			omitRecords(makeFault(faults.HoldRecords, 20, 0), neighborHold)(f)
			evidence := f.trace.Final.GetEvidence()
			evidence.Epochs, evidence.Events = slices.Delete(evidence.Epochs, 1, 2), nil
			editEvidence(evidence)
			f.getEpoch("a").Handovers = append(f.getEpoch("a").Handovers, ledger.Handover{Time: at(namingSecond), EndSequence: 2})
		}
	}
	keep := func(*pb.Evidence) {}
	runGateCases(t, UnattachedRecord, []gateCase{
		{"named before the hold", delivered, makeChange(19, 19, keep), notStored},
		{"named during the hold", delivered, makeChange(21, 21, keep), ""},
		{"healthy neighbor is fetched late", delivered, makeChange(7, 21, keep), notStored},
		{"recovered neighbor is fetched late", delivered, makeChange(14, 21, keep), notStored},
		{"hop of the evidence", delivered, makeChange(21, 21, func(evidence *pb.Evidence) { evidence.Hops = []*pb.HopEvidence{{SwitchId: "b"}} }), notStored},
		{"peer in the evidence", delivered, makeChange(21, 21, func(evidence *pb.Evidence) { evidence.Events = []*pb.Event{{Peer: "b"}} }), notStored},
	})
}
