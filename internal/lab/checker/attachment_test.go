package checker

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestCheckAttachment(t *testing.T) {
	const lastSequence = 2*packetCount - 1
	attach := func(f *fixture) {
		f.trace.Final.LateRecords = append(f.trace.Final.LateRecords, &pb.LateRecords{SwitchId: "b", Batch: &pb.RecordBatch{
			Epoch: 1, SequenceDeltas: []uint32{lastSequence}, TimeDeltas: []int64{0}, PacketIds: []uint32{0}, Sizes: []uint32{0},
			EventIndexes: []uint32{0}, FlowIndexes: []uint32{0}, Events: []*pb.Event{{Kind: pb.EventKind_leave}}, Flows: []*pb.NetworkFlow{{}},
		}})
	}
	omit := func(f *fixture) {
		f.trace.Final.Evidence.Epochs[1].Sequences[0].Count--
		f.getEpoch("b").Records[lastSequence] = ledger.Record{}
	}
	omitNamed := func(f *fixture) { omit(f); f.trace.Final.Evidence.Events = []*pb.Event{{Peer: "b"}} }
	partitionCollectors := func(end time.Duration) []*faults.Fault {
		return []*faults.Fault{{Kind: faults.Partition, Collectors: []string{"collector-1"}, End: end}, {Kind: faults.Partition, Collectors: []string{"collector-2"}, End: end}}
	}
	hold := func(end time.Duration) []*faults.Fault { return []*faults.Fault{{Kind: faults.HoldRecords, End: end}} }
	runGateCases(t, UnattachedRecord, []gateCase{
		{"omitted", delivered, omit, "1 are not stored"},
		{"attached", delivered, func(f *fixture) { omit(f); attach(f) }, ""},
		{"in the evidence and attached", delivered, attach, "1 are stored twice"},
		{"attached twice", delivered, func(f *fixture) { omit(f); attach(f); attach(f) }, "1 are stored twice"},
		{"invented", delivered, func(f *fixture) { f.trace.Final.Evidence.Epochs[1].Sequences[0].Count++ }, "never generated"},
		{"in a gap", delivered, func(f *fixture) {
			omit(f)
			f.getEpoch("b").Records[lastSequence] = ledger.Record{HandoverNumber: 1, Kind: ledger.GapKind}
		}, ""},
		{"held within the period", delivered, func(f *fixture) { omit(f); f.TracerFaults = hold(20 * time.Second) }, "1 are not stored"},
		{"held until 6 s before the period ends", delivered, func(f *fixture) { omit(f); f.TracerFaults = hold(33 * time.Second) }, "1 are not stored"},
		{"held while requests are lost for 2 s", delivered, func(f *fixture) {
			omitNamed(f)
			f.TracerFaults = append(hold(20*time.Second), &faults.Fault{Kind: faults.LoseRequests, Start: 18 * time.Second})
		}, "1 are not stored"},
		{"held until the connection is closed for good", delivered, func(f *fixture) {
			omitNamed(f)
			f.TracerFaults = append(hold(20*time.Second), &faults.Fault{Kind: faults.LoseRequests, Start: 10 * time.Second})
		}, ""},
		{"held until the connection is closed for a time", delivered, func(f *fixture) {
			omitNamed(f)
			f.TracerFaults = append(hold(20*time.Second), &faults.Fault{Kind: faults.LoseRequests, Start: 10 * time.Second, End: 25 * time.Second})
		}, "1 are not stored"},
		{"lost at random", delivered, func(f *fixture) {
			omit(f)
			f.TracerFaults = []*faults.Fault{{Kind: faults.LoseRecords, Probability: 0.5}}
		}, "1 are not stored"},
		{"lost at random with no time for a retry", delivered, func(f *fixture) {
			omit(f)
			f.TracerFaults = []*faults.Fault{{Kind: faults.LoseRecords, Probability: 0.5}, {Kind: faults.LoseRecords, Start: 10 * time.Second}}
		}, ""},
		{"held beyond the period", delivered, func(f *fixture) { omit(f); f.TracerFaults = hold(time.Minute) }, ""},
		{"lost in a restart", delivered, func(f *fixture) {
			omit(f)
			f.Ledger.Switches = []*ledger.Switch{{SwitchID: "b", RestartTimes: []ledger.Time{at(6)}}}
		}, ""},
		{"kept in a restart", delivered, func(f *fixture) {
			omitNamed(f)
			f.TracerFaults = []*faults.Fault{{Kind: faults.RestartAgent, Start: 6 * time.Second, KeepsRecords: true}}
		}, "1 are not stored"},
		{"kept in one restart and lost in the next", delivered, func(f *fixture) {
			omitNamed(f)
			f.TracerFaults = []*faults.Fault{{Kind: faults.RestartAgent, Start: 6 * time.Second, KeepsRecords: true}, {Kind: faults.RestartAgent, Start: 7 * time.Second}}
		}, ""},
		{"kept while the agent is stopped for the period", delivered, func(f *fixture) {
			omitNamed(f)
			f.TracerFaults = []*faults.Fault{{Kind: faults.StopAgent, Start: 6 * time.Second, End: time.Minute, KeepsRecords: true}}
		}, ""},
		{"not fetched before a restart long after the verdict", delivered, func(f *fixture) {
			omit(f)
			f.Ledger.Switches = []*ledger.Switch{{SwitchID: "b", RestartTimes: []ledger.Time{at(20)}}}
		}, "1 are not stored"},
		{"not fetched before a collector's fault", delivered, func(f *fixture) { omitNamed(f); f.addCollectorFault(25, 40) }, "1 are not stored"},
		{"collector's faults throughout the period", delivered, func(f *fixture) {
			omitNamed(f)
			f.addCollectorFault(8, 18)
			f.addCollectorFault(20, 30)
			f.addCollectorFault(32, 42)
		}, ""},
		{"handed over long before a collector's fault", delivered, func(f *fixture) {
			f.trace.Final.Evidence.Epochs[1].Sequences[0].Count--
			f.addCollectorFault(60, 70)
		}, "1 are not stored"},
		{"not fetched after two short partitions", delivered, func(f *fixture) { omitNamed(f); f.TracerFaults = partitionCollectors(12 * time.Second) }, "1 are not stored"},
		{"two partitions throughout the period", delivered, func(f *fixture) { omitNamed(f); f.TracerFaults = partitionCollectors(time.Minute) }, ""},
		{"handed over before a restart", delivered, func(f *fixture) {
			f.trace.Final.Evidence.Epochs[1].Sequences[0].Count--
			f.Ledger.Switches = []*ledger.Switch{{SwitchID: "b", RestartTimes: []ledger.Time{at(6)}}}
		}, "1 are not stored"},
		{"hop that no record names", delivered, func(f *fixture) { omit(f); f.hops["b"].Collectors = nil }, ""},
		{"hop that a record names", delivered, func(f *fixture) {
			omit(f)
			f.hops["b"].Collectors, f.trace.Final.Evidence.Events = nil, []*pb.Event{{Peer: "b"}}
		}, "1 are not stored"},
	})
}
