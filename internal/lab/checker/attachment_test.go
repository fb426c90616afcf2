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
		{"never fetched behind a compact link", delivered, func(f *fixture) {
			f.sendCompactMarks("a", "b")
			withholdRecords(nil)(f)
		}, notStored},
		{"only another trace's record is not fetched behind a compact link", delivered, addForeignRecord(ledger.Record{}, 0), ""},
		{"a watermark after another trace's record", delivered, addForeignRecord(ledger.Record{HandoverNumber: 1, Kind: ledger.ForeignKind}, 1), ""},
		{"a watermark after another trace's record that was never fetched", delivered, addForeignRecord(ledger.Record{}, 1), "1 were never handed over"},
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

// addForeignRecord puts b behind a compact link, and gives it record after its own. Its watermark in the evidence counts coveredCount more than those.
func addForeignRecord(record ledger.Record, coveredCount uint32) func(*fixture) {
	return func(f *fixture) {
		f.sendCompactMarks("a", "b")
		epoch := f.getEpoch("b")
		epoch.Records = append(epoch.Records, record)
		epoch.Handovers[0].WatermarkRecordCount++
		f.trace.Final.Evidence.Epochs[1].Watermark = &pb.Watermark{RecordCount: 2*packetCount + coveredCount}
	}
}

func makeFaultAtB(kind faults.Kind, startSecond, endSecond float64) *faults.Fault {
	return &faults.Fault{Kind: kind, Switches: []string{"b"}, Start: time.Duration(at(startSecond)), End: time.Duration(at(endSecond))}
}

// listTimes returns the times from firstSecond until the end of the attachment period, intervalSeconds apart.
func listTimes(firstSecond, intervalSeconds float64) []ledger.Time {
	var times []ledger.Time
	for second := firstSecond; second < 40; second += intervalSeconds {
		times = append(times, at(second))
	}
	return times
}

// withholdRecords makes b hand over nothing under injected, while it is asked at requestTimes.
func withholdRecords(requestTimes []ledger.Time, injected ...*faults.Fault) func(*fixture) {
	return func(f *fixture) {
		evidence := f.trace.Final.GetEvidence()
		evidence.Epochs[1].Sequences, evidence.Events = nil, []*pb.Event{{Peer: "b"}}
		f.TracerFaults, f.hops["b"].RequestTimes = injected, requestTimes
		clear(f.getEpoch("b").Records)
	}
}

const notStored = "20 are not stored"

// The verdict is readable at 9 s, and the attachment period ends at 39 s. Each excused case has a neighbor that is not.
func TestOpeningIsExcusedOnlyByAttemptsAroundIt(t *testing.T) {
	const lose, hold, partition = faults.LoseRecords, faults.HoldRecords, faults.Partition
	everySecond := listTimes(9.01, 1)
	shortOpening := []*faults.Fault{makeFaultAtB(lose, 1, 15.2), makeFaultAtB(hold, 15.3, 0)}
	withDials := func(dialTimes []ledger.Time, injected ...*faults.Fault) func(*fixture) {
		return func(f *fixture) {
			withholdRecords(nil, injected...)(f)
			f.Ledger.Switches = []*ledger.Switch{{SwitchID: "b", BlockedDialTimes: dialTimes}}
		}
	}
	withRandomLoss := func(lostTimes []ledger.Time) func(*fixture) {
		return func(f *fixture) {
			withholdRecords(everySecond, &faults.Fault{Kind: lose, Probability: 0.5}, makeFaultAtB(lose, 16, 0))(f)
			f.hops["b"].LostMessageTimes = lostTimes
		}
	}
	runGateCases(t, UnattachedRecord, []gateCase{
		{"opening between two requests", delivered, withholdRecords(everySecond, shortOpening...), ""},
		{"opening without any request", delivered, withholdRecords(nil, shortOpening...), notStored},
		{"opening between requests 2.6 s apart", delivered, withholdRecords(listTimes(9.01, 2.6), shortOpening...), notStored},
		{"opening after the last request", delivered, withholdRecords(everySecond[:7], shortOpening...), notStored},
		{"request in the opening", delivered, withholdRecords(listTimes(9.25, 1), shortOpening...), notStored},
		{"one loss until the due time", delivered, withholdRecords(everySecond, makeFaultAtB(lose, 1, 34)), notStored},
		{"hold 40 ms after the verdict", delivered, withholdRecords(nil, makeFaultAtB(hold, 9.04, 0)), ""},
		{"hold 60 ms after the verdict", delivered, withholdRecords(nil, makeFaultAtB(hold, 9.06, 0)), notStored},
		{"hold before a late first request", delivered, withholdRecords(listTimes(9.5, 1), makeFaultAtB(hold, 9.4, 0)), notStored},
		{"hold that ends in a permanent loss", delivered, withholdRecords(everySecond, makeFaultAtB(hold, 1, 20), makeFaultAtB(lose, 19.9, 0)), ""},
		{"hold that ends in a temporary loss", delivered, withholdRecords(everySecond, makeFaultAtB(hold, 1, 20), makeFaultAtB(lose, 19.9, 30)), notStored},
		{"hold that ends before a permanent loss", delivered, withholdRecords(everySecond, makeFaultAtB(hold, 1, 20), makeFaultAtB(lose, 20.1, 0)), notStored},
		{"opening during a blocked dial", delivered, withDials(listTimes(8, 5), makeFaultAtB(partition, 1, 15), makeFaultAtB(partition, 17, 0)), ""},
		{"opening between dials 200 ms apart", delivered, withDials(listTimes(8, 5.2), makeFaultAtB(partition, 1, 15), makeFaultAtB(partition, 19, 0)), notStored},
		{"one partition until the due time", delivered, withDials(listTimes(8, 5)[:6], makeFaultAtB(partition, 1, 34)), notStored},
		{"every answer lost at random", delivered, withRandomLoss(everySecond), ""},
		{"one answer not lost", delivered, withRandomLoss(everySecond[1:]), notStored},
	})
}

func TestHopIsDueOnceANeighborCanNameIt(t *testing.T) {
	// Only late records name b, whose own are held from 20 s on. Its neighbors are cut off until endSecond.
	cutOffNeighbors := func(endSecond float64, edit func(*fixture)) func(*fixture) {
		return func(f *fixture) {
			partition := makeFaultAtB(faults.Partition, 6, endSecond)
			partition.Switches = []string{"a", "c"}
			withholdRecords(nil, makeFaultAtB(faults.HoldRecords, 20, 0), partition)(f)
			f.trace.Final.Evidence.Events = nil
			edit(f)
		}
	}
	keep := func(*fixture) {}
	stopAgents := func(f *fixture) {
		stop := f.TracerFaults[len(f.TracerFaults)-1]
		stop.Kind, stop.KeepsRecords = faults.StopAgent, true
	}
	runGateCases(t, UnattachedRecord, []gateCase{
		{"named by a restarted agent before the hold", delivered, cutOffNeighbors(19, stopAgents), notStored},
		{"named by a restarted agent during the hold", delivered, cutOffNeighbors(21, stopAgents), ""},
		{"named before the hold", delivered, cutOffNeighbors(19, keep), notStored},
		{"named during the hold", delivered, cutOffNeighbors(21, keep), ""},
		{"asked before the hold", delivered, cutOffNeighbors(21, func(f *fixture) { f.hops["b"].RequestTimes = []ledger.Time{at(3)} }), notStored},
		{"hop of the evidence", delivered, cutOffNeighbors(21, func(f *fixture) { f.trace.Final.Evidence.Hops = []*pb.HopEvidence{{SwitchId: "b"}} }), notStored},
		{"peer in the evidence", delivered, cutOffNeighbors(21, func(f *fixture) { f.trace.Final.Evidence.Events = []*pb.Event{{Peer: "b"}} }), notStored},
	})
}

// The deadline is at 61 s, so a lease need not outlast 91 s.
func TestOutageOfEveryCollectorExcusesOnlyWhatItMakesUnfetchable(t *testing.T) {
	stopCollector := func(startSecond, endSecond, readableSecond float64, collectorCount int) func(*fixture) {
		return func(f *fixture) {
			withholdRecords(nil)(f)
			f.addCollectorFault(startSecond, endSecond)
			f.NodeFaults[0].IsDown, f.Run.CollectorCount, f.Run.EndTime = true, collectorCount, at(200)
			f.trace.Calls[1].CallTime, f.trace.Calls[1].ReturnTime = at(readableSecond), at(readableSecond)
		}
	}
	expireLease := func(subscribeSecond float64, injected ...*faults.Fault) func(*fixture) {
		return func(f *fixture) {
			stopCollector(5, 92, 100, 1)(f)
			f.TracerFaults = injected
			f.hops["b"].AddSubscribe(at(subscribeSecond), "collector-1", 1)
		}
	}
	runGateCases(t, UnattachedRecord, []gateCase{
		{"throughout the period", delivered, stopCollector(10, 50, 9, 1), ""},
		{"throughout the period, but another collector runs", delivered, stopCollector(10, 50, 9, 2), notStored},
		{"until before the due time", delivered, stopCollector(10, 33, 9, 1), notStored},
		{"beyond the lease of a switch without a subscription", delivered, expireLease(95), ""},
		{"beyond the lease of a switch with a subscription", delivered, expireLease(submitSecond), notStored},
		{"beyond the lease of a switch with a buffer limit", delivered, expireLease(submitSecond, &faults.Fault{Kind: faults.LimitBuffers, MaxBufferBytes: 5000}), ""},
		{"beyond the lease, but after the period", delivered, stopCollector(45, 92, 9, 1), notStored},
		{"until just before the lease ends", delivered, stopCollector(5, 90, 100, 1), notStored},
	})
}
