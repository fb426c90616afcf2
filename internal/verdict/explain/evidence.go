package explain

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Table is a titled table whose cells are sanitized.
type Table struct {
	Title  string
	Header []string
	Rows   [][]string
}

func (t *Table) addRow(cells ...string) {
	for index, cell := range cells {
		cells[index] = Sanitize(cell)
	}
	t.Rows = append(t.Rows, cells)
}

// BuildEvidenceTables returns the evidence and the late records of trace. It leaves out tables that have no rows.
func BuildEvidenceTables(trace *pb.Trace) []Table {
	evidence := trace.GetEvidence()
	var tables []Table
	for _, table := range []Table{
		tabulateHops(evidence), tabulateGrants(evidence), tabulateMarkChecks(evidence), tabulateCounters(evidence), tabulateSlowLinks(evidence),
		tabulateOutages(trace), tabulateLateRecords(trace.GetLateRecords()),
	} {
		if len(table.Rows) > 0 {
			tables = append(tables, table)
		}
	}
	return tables
}

func formatEpoch(epoch uint64) string { return fmt.Sprintf("%016x", epoch) }

func tabulateHops(evidence *pb.Evidence) Table {
	table := Table{Title: "Hops and watermarks", Header: []string{"Switch", "Epoch", "Rule", "Records held", "Watermark", "Gaps"}}
	hasEpoch := map[string]bool{}
	for _, epoch := range evidence.GetEpochs() {
		hasEpoch[epoch.GetSwitchId()] = true
		var heldCount, gapCount uint32
		for _, sequences := range epoch.GetSequences() {
			heldCount += sequences.GetCount()
		}
		for _, gap := range epoch.GetGaps() {
			gapCount += gap.GetRecordCount()
		}
		rule, watermark, gaps := "not confirmed", "none passed", ""
		if epoch.GetWatermark() != nil {
			watermark = "passed, " + FormatCount(epoch.GetWatermark().GetRecordCount(), "record")
		}
		if epoch.GetConfirmed() {
			rule = "confirmed armed"
		}
		if age := epoch.GetWatermark().GetTime() - epoch.GetFirstRecordTime(); epoch.GetWatermark() != nil && epoch.FirstRecordTime != nil && age >= 0 {
			watermark += ", " + FormatDuration(time.Duration(age)) + " after the first"
		}
		if epoch.GetIsComplete() {
			watermark += "; every record was recovered after a restart"
		}
		if gapCount > 0 {
			gaps = FormatCount(gapCount, "record")
		}
		table.addRow(epoch.GetSwitchId(), formatEpoch(epoch.GetEpoch()), rule, fmt.Sprint(heldCount), watermark, gaps)
	}
	for _, hop := range evidence.GetHops() {
		if !hasEpoch[hop.GetSwitchId()] {
			table.addRow(hop.GetSwitchId(), "", hop.GetState().String()+prefixIfSet(": ", hop.GetError()), "0", "none passed", "")
		}
	}
	return table
}

// tabulateGrants has one row for each run of grants that continue one another.
func tabulateGrants(evidence *pb.Evidence) Table {
	table := Table{Title: "Mark grants", Header: []string{"Direction", "Switch", "Port", "Epoch", "Packet IDs"}}
	grants := evidence.GetGrants()
	for index := 0; index < len(grants); index++ {
		first := grants[index]
		for index+1 < len(grants) && continuesGrant(grants[index+1], grants[index]) {
			index++
		}
		if originIndex := int(first.GetOriginIndex()); originIndex < len(evidence.GetOrigins()) {
			origin := evidence.GetOrigins()[originIndex]
			table.addRow(origin.GetDirection().String(), origin.GetSwitchId(), origin.GetPort(), formatEpoch(first.GetEpoch()),
				formatRange(int(first.GetPacketIds().GetFirst()), int(computeGrantEnd(grants[index]))-1))
		}
	}
	return table
}

func computeGrantEnd(grant *pb.Grant) uint32 {
	return grant.GetPacketIds().GetFirst() + grant.GetPacketIds().GetCount()
}

func continuesGrant(next, previous *pb.Grant) bool {
	return next.GetOriginIndex() == previous.GetOriginIndex() && next.GetEpoch() == previous.GetEpoch() &&
		next.GetPacketIds().GetFirst() == computeGrantEnd(previous)
}

var markCheckWording = map[pb.MarkCheck]string{
	pb.MarkCheck_marks_unchecked:     "nothing: they may have arrived without their marks",
	pb.MarkCheck_counts_balance:      "at least as many packets as marks went missing",
	pb.MarkCheck_nothing_arrived:     "the receiver counted no packet of the flow",
	pb.MarkCheck_receiver_overflowed: "nothing, but the receiver's NIC discarded packets just then",
	pb.MarkCheck_link_carries_marks:  "nothing, but other marked packets crossed the link",

	pb.MarkCheck_no_equal_packet_arrived: "no packet with their fingerprint arrived",
	pb.MarkCheck_equal_packet_missing:    "as many packets with their fingerprint went missing",
	pb.MarkCheck_fingerprint_awaited:     "nothing yet: a question about their fingerprints has no answer",
	pb.MarkCheck_claim_awaited:           "nothing yet: the receiver has not reported on the flow's compact marks",
	pb.MarkCheck_compact_mark_unread:     "nothing: the receiver does not read the compact mark",
	pb.MarkCheck_claim_incomplete:        "nothing: the receiver's records of compact marks do not cover them",
	pb.MarkCheck_sender_awaited:          "nothing yet: an equal packet arrived, and the sender has not reported whether it sent another",
	pb.MarkCheck_arrival_unattributed:    "nothing: an equal packet arrived, and may be another one",
	pb.MarkCheck_arrival_surplus:         "nothing: more equal packets arrived with the compact mark than were sent with it",
	pb.MarkCheck_arrival_stalled:         "nothing: an equal packet waited in the receiver for so long that it may be another one",
	pb.MarkCheck_arrival_after_restart:   "nothing: an equal packet arrived late and just after a restart, and may be of another trace",
	pb.MarkCheck_marks_stripped:          "packets arrive without their marks",
	pb.MarkCheck_only_marked_lost:        "only marked packets are lost",
}

// tabulateMarkChecks has one row for each link and result of a check. Evidence of version 2 has no such results.
func tabulateMarkChecks(evidence *pb.Evidence) Table {
	table := Table{Title: "Packets that left on a link and were not seen again", Header: []string{"From", "To", "Packets", "Flow counters show", "Packet IDs"}}
	if !fact.MarksChecked.AppliesTo(evidence.GetFormatVersion()) {
		return table
	}
	type rowKey struct {
		from, to string
		check    pb.MarkCheck
	}
	var keys []rowKey
	packets := map[rowKey]packetset.Set{}
	for _, stepGroup := range evidence.GetTrails() {
		if len(stepGroup.GetSteps()) == 0 {
			continue
		}
		step := stepGroup.GetSteps()[len(stepGroup.GetSteps())-1]
		if int(step.GetEventIndex()) >= len(evidence.GetEvents()) || int(step.GetEpochIndex()) >= len(evidence.GetEpochs()) {
			continue
		}
		event := evidence.GetEvents()[step.GetEventIndex()]
		if event.GetKind() != pb.EventKind_leave || event.GetLink() == pb.Link_vm_port || event.GetLink() == pb.Link_external_port {
			continue
		}
		key := rowKey{evidence.GetEpochs()[step.GetEpochIndex()].GetSwitchId(), event.GetPeer(), step.GetMarkCheck()}
		if _, exists := packets[key]; !exists {
			keys = append(keys, key)
		}
		packets[key] = packets[key].Union(stepGroup.GetPacketIds())
	}
	for _, key := range keys {
		table.addRow(key.from, key.to, fmt.Sprint(packets[key].Count()), markCheckWording[key.check], FormatPacketIDs(packets[key]))
	}
	return table
}

func tabulateOutages(trace *pb.Trace) Table {
	table := Table{Title: "Outages of hoptrace during the trace", Header: []string{"Start", "Duration"}}
	for _, outage := range trace.GetEvidence().GetTracerOutages() {
		start := trace.GetSubmitTime().AsTime().Add(time.Duration(outage.GetStart() - trace.GetEvidence().GetSubmitTime()))
		table.addRow(FormatTime(start), FormatDuration(time.Duration(outage.GetEnd()-outage.GetStart())))
	}
	return table
}

// tabulateCounters has the last reading of each counter in evidence of version 2. The two ends of a link count over different periods.
func tabulateCounters(evidence *pb.Evidence) Table {
	table := Table{Title: "Counters on links that no mark crossed", Header: []string{"Switch", "Epoch", "Packets of the flow", "Count", "Period"}}
	for _, epoch := range evidence.GetEpochs() {
		readings := epoch.GetCounterReadings()
		for index, reading := range readings {
			if slices.ContainsFunc(readings[index+1:], func(later *pb.CounterReading) bool {
				return later.GetCounterId() == reading.GetCounterId() && later.GetPeer() == reading.GetPeer() && later.GetSent() == reading.GetSent()
			}) {
				continue
			}
			counted := "arrived without a mark from "
			if reading.GetSent() {
				counted = "sent to "
			}
			table.addRow(epoch.GetSwitchId(), formatEpoch(epoch.GetEpoch()), counted+reading.GetPeer(), fmt.Sprint(reading.GetPacketCount()),
				FormatDuration(time.Duration(max(0, reading.GetReadTime()-reading.GetArmedSince()))))
		}
	}
	return table
}

func tabulateSlowLinks(evidence *pb.Evidence) Table {
	table := Table{Title: "Links that exceeded the transit bound", Header: []string{"From", "To", "Transit time"}}
	for _, link := range evidence.GetSlowLinks() {
		table.addRow(link.GetFromSwitchId(), link.GetToSwitchId(), FormatDuration(time.Duration(link.GetTransitTime())))
	}
	return table
}

// tabulateLateRecords has one row for each event of each switch and epoch.
func tabulateLateRecords(attachments []*pb.LateRecords) Table {
	type rowKey struct{ switchID, epoch, event string }
	var keys []rowKey
	recordCounts, packets := map[rowKey]int{}, map[rowKey]packetset.Set{}
	for _, attachment := range attachments {
		batch := attachment.GetBatch()
		batchKeys := make([]rowKey, len(batch.GetEvents()))
		for index, event := range batch.GetEvents() {
			batchKeys[index] = rowKey{attachment.GetSwitchId(), formatEpoch(batch.GetEpoch()), describeEvent(event)}
		}
		for index, eventIndex := range batch.GetEventIndexes() {
			if int(eventIndex) >= len(batchKeys) || index >= len(batch.GetPacketIds()) {
				continue
			}
			key := batchKeys[eventIndex]
			if recordCounts[key]++; recordCounts[key] == 1 {
				keys = append(keys, key)
			}
			packets[key] = packets[key].Add(int(batch.GetPacketIds()[index]))
		}
	}
	table := Table{Title: "Late records, which do not change the verdict", Header: []string{"Switch", "Epoch", "Event", "Records", "Packet IDs"}}
	for _, key := range keys {
		table.addRow(key.switchID, key.epoch, key.event, fmt.Sprint(recordCounts[key]), FormatPacketIDs(packets[key]))
	}
	return table
}

func describeEvent(event *pb.Event) string {
	switch event.GetKind() {
	case pb.EventKind_arrive:
		return "arrive from " + event.GetPeer()
	case pb.EventKind_leave:
		return "leave to " + event.GetPeer()
	default:
		return "error: " + describeDrop(event.GetDrop())
	}
}

// FormatPacketIDs returns the first ranges of packets, as "0-9, 12, ...".
func FormatPacketIDs(packets packetset.Set) string {
	const maxRangeCount = 8
	var ranges []string
	for first := range packets.All() {
		if first > 0 && packets.Contains(first-1) {
			continue
		}
		if len(ranges) == maxRangeCount {
			return strings.Join(ranges, ", ") + ", ..."
		}
		last := first
		for packets.Contains(last + 1) {
			last++
		}
		ranges = append(ranges, formatRange(first, last))
	}
	return strings.Join(ranges, ", ")
}

func formatRange(first, last int) string {
	if last < first {
		return "none"
	}
	if first == last {
		return fmt.Sprint(first)
	}
	return fmt.Sprintf("%d-%d", first, last)
}
