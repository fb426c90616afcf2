package agent_test

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/agent/wire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// presentPort is the only one that fakeDatapath has.
const presentPort = "vm-1/eth0"

// dropFixture is an agent whose clock has an arbitrary origin.
type dropFixture struct {
	*fixture
	clock *manualClock
}

const dropClockOrigin = 1234567 * time.Second

func newDropFixture(tb testing.TB) dropFixture {
	clock := &manualClock{now: dropClockOrigin}
	return dropFixture{newFixture(tb, agent.Config{Clock: clock, CountsDrops: true}, &fakeDatapath{}), clock}
}

func (f dropFixture) setSeconds(seconds int) {
	f.clock.now = dropClockOrigin + time.Duration(seconds)*time.Second
}

func (f dropFixture) denyAt(seconds int, fromPort, toPort, ruleID string, count uint64) {
	f.setSeconds(seconds)
	f.CountDrops(&agent.DroppedPackets{FromPort: fromPort, ToPort: toPort, Drop: agent.Drop{Reason: pb.DropReason_acl_deny, RuleID: ruleID}, Flow: testPacket.Flow, Count: count})
}

func (f dropFixture) queryDrops(query *pb.DropQuery) *pb.DropReport {
	f.session.Handle(&pb.CollectorMessage{RequestsDescription: true, DropQuery: query})
	return f.session.Next().GetDescription().GetDropReport()
}

// assertReport compares the answer to query, with its times in seconds since the agent's start.
func (f dropFixture) assertReport(t *testing.T, query *pb.DropQuery, expected ...string) {
	t.Helper()
	report := f.queryDrops(query)
	getSeconds := func(age int64) int { return int((f.clock.now - dropClockOrigin - time.Duration(age)) / time.Second) }
	actual := []string{fmt.Sprintf("%d minutes from %d", report.GetMinuteCount(), getSeconds(report.GetStartAge()))}
	for _, series := range report.GetSeries() {
		actual = append(actual, fmt.Sprintf("%s>%s %s %v %v", series.GetFromPort(), series.GetToPort(), series.GetDrop().GetRuleId(), series.GetMinuteIndexes(), series.GetPacketCounts()))
	}
	for _, gap := range report.GetGaps() {
		actual = append(actual, fmt.Sprintf("%s %d %d", gap.GetCause(), getSeconds(gap.GetStartAge()), getSeconds(gap.GetEndAge())))
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the report for {%v} is\n%s\nexpected\n%s", query, strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
}

func TestDropHistoryCountsByMinutePortAndRule(t *testing.T) {
	f := newDropFixture(t)
	f.denyAt(1, presentPort, "", "a", 2)
	f.denyAt(59, presentPort, "", "a", 3)
	f.denyAt(60, "vm-2/eth0", presentPort, "b", 7)
	f.denyAt(61, "vm-2/eth0", "", "a", 100)
	f.setSeconds(130)
	f.CountReceiveDrops(9)
	f.denyAt(200, presentPort, "", "a", 1)
	f.setSeconds(270)
	f.DeclareUncountedDrops(dropClockOrigin + 250*time.Second)
	f.assertReport(t, &pb.DropQuery{StartAge: int64(6 * time.Minute), Port: presentPort}, "7 minutes from -120",
		"vm-2/eth0>vm-1/eth0 b [3] [7]", "vm-1/eth0> a [2 5] [5 1]", "gap_not_watched -120 0", "gap_not_watched 250 270", "gap_unattributed_drops 120 180")
	f.assertReport(t, &pb.DropQuery{StartAge: int64(200 * time.Second), EndAge: int64(100 * time.Second)}, "2 minutes from 60",
		"vm-2/eth0> a [0] [100]", ">  [1] [9]", "vm-2/eth0>vm-1/eth0 b [0] [7]")
	f.denyAt(24*3600+70, presentPort, "", "a", 4)
	f.assertReport(t, &pb.DropQuery{StartAge: math.MaxInt64, EndAge: math.MinInt64, Port: presentPort}, "1441 minutes from 60",
		"vm-2/eth0>vm-1/eth0 b [0] [7]", "vm-1/eth0> a [2 1440] [1 4]", "gap_not_watched 250 270", "gap_unattributed_drops 120 180")
	if totals := f.GetDropTotals(); len(totals) != 2 || totals[pb.DropReason_acl_deny] != 117 || totals[pb.DropReason_queue_full] != 9 {
		t.Errorf("totals = %v, expected 117 for acl_deny and 9 for queue_full", totals)
	}
}

func TestDeclaredDropGapsConcernOnlyTheirPorts(t *testing.T) {
	f := newDropFixture(t)
	declareAt := func(startSeconds, endSeconds int, cause pb.DropGapCause, names ...string) {
		f.setSeconds(endSeconds)
		f.DeclareDropGap(cause, dropClockOrigin+time.Duration(startSeconds)*time.Second, names...)
	}
	declareAt(10, 11, pb.DropGapCause_gap_port_down, presentPort, "vm-2/eth0")
	declareAt(20, 21, pb.DropGapCause_gap_unproven_drops, "", "vm-2/eth0")
	declareAt(30, 31, pb.DropGapCause_gap_port_down, presentPort)
	declareAt(70, 71, pb.DropGapCause_gap_unproven_drops, agent.AllPorts)
	f.setSeconds(130)
	f.CountDrops(&agent.DroppedPackets{ToPort: "vm-2/eth0", Count: 5, IsSenderUnknown: true})
	query := &pb.DropQuery{StartAge: int64(130 * time.Second)}
	f.assertReport(t, query, "3 minutes from 0", ">vm-2/eth0  [2] [5]", "gap_unproven_drops 20 21", "gap_unproven_drops 70 71")
	query.Port = presentPort
	f.assertReport(t, query, "3 minutes from 0", "gap_port_down 10 31", "gap_unproven_drops 70 71", "gap_unattributed_drops 120 130")

	// A gap that no longer fits leaves its period unknown.
	for index := range 4096 {
		declareAt(130, 130, pb.DropGapCause_gap_port_down, fmt.Sprint("vm-", index, "/eth1"))
	}
	f.assertReport(t, query, "3 minutes from 0", "gap_not_watched 0 71", "gap_unattributed_drops 120 130")
}

func TestDropHistoryOmitsEarlierAttachmentsOfAPort(t *testing.T) {
	f := newDropFixture(t)
	f.setSeconds(10)
	f.NotePortChanges(true, presentPort, "vm-2/eth0")
	f.denyAt(20, presentPort, "vm-2/eth0", "first", 1)
	limited := &pb.DropQuery{StartAge: int64(20 * time.Second), Port: presentPort, OmitsEarlierAttachments: true}
	f.assertReport(t, limited, "1 minutes from 0", "vm-1/eth0>vm-2/eth0 first [0] [1]", "gap_port_absent 0 10")
	f.denyAt(65, presentPort, "", "shared", 2)
	f.NotePortChanges(false, presentPort, "vm-2/eth0")
	f.setSeconds(80)
	f.NotePortChanges(true, presentPort)
	f.denyAt(90, presentPort, "", "shared", 4)
	f.denyAt(150, presentPort, "", "shared", 8)
	limited.StartAge = int64(150 * time.Second)
	f.assertReport(t, limited, "3 minutes from 0", "vm-1/eth0> shared [2] [8]", "gap_port_absent 0 120")
	f.assertReport(t, &pb.DropQuery{StartAge: limited.GetStartAge(), Port: presentPort}, "3 minutes from 0",
		"vm-1/eth0> shared [1 2] [6 8]", "vm-1/eth0>vm-2/eth0 first [0] [1]", "gap_port_absent 0 10", "gap_port_absent 65 80")
	f.assertReport(t, &pb.DropQuery{StartAge: limited.GetStartAge(), Port: "vm-2/eth0"}, "3 minutes from 0",
		"vm-1/eth0>vm-2/eth0 first [0] [1]", "gap_port_absent 0 10", "gap_port_absent 65 150")
	f.assertReport(t, &pb.DropQuery{StartAge: limited.GetStartAge(), Port: "vm-2/eth0", OmitsEarlierAttachments: true}, "3 minutes from 0", "gap_port_absent 0 150")

	// The changes of other ports displace those of this one.
	f.NotePortChanges(true, slices.Repeat([]string{"vm-3/eth0"}, 5000)...)
	f.denyAt(190, presentPort, "", "shared", 16)
	limited.StartAge = int64(190 * time.Second)
	f.assertReport(t, limited, "4 minutes from 0", "vm-1/eth0> shared [3] [16]", "gap_port_absent 0 180")
}

func TestDropHistoryOmitsTheMinutesOfAnEarlierTenant(t *testing.T) {
	f := newDropFixture(t)
	for _, seconds := range []int{20, 65, 90, 150} {
		f.denyAt(seconds, presentPort, "", "shared", 1)
	}
	query := &pb.DropQuery{StartAge: int64(150 * time.Second), Port: presentPort, TenantAge: new(int64(80 * time.Second))}
	f.assertReport(t, query, "3 minutes from 0", "vm-1/eth0> shared [2] [1]", "gap_before_tenant 0 120")
	query.TenantAge = new(int64(math.MinInt64))
	f.assertReport(t, query, "3 minutes from 0", "gap_before_tenant 0 150")
	query.TenantAge = new(int64(math.MaxInt64))
	f.assertReport(t, query, "3 minutes from 0", "vm-1/eth0> shared [0 1 2] [1 2 1]")
}

// fillDropHistory counts one packet for each of 600 causes in each minute of more than a day. The causes change every hour.
func fillDropHistory(f dropFixture) {
	const minuteCount, causeCount = 1500, 600
	ruleIDs := make([]string, causeCount)
	for minute := range minuteCount {
		for index := range ruleIDs {
			if minute%60 == 0 && (minute == 0 || index%3 == 0) {
				ruleIDs[index] = fmt.Sprintf("%0100d", minute*causeCount+index)
			}
			f.denyAt(60*minute, presentPort, "", ruleIDs[index], 1)
		}
	}
}

func measureHeapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestFullDropHistoryFits16MiBAndCountsItsOverflow(t *testing.T) {
	f, initialBytes := newDropFixture(t), measureHeapBytes()
	fillDropHistory(f)
	if usedBytes := measureHeapBytes() - initialBytes; usedBytes > 16<<20 {
		t.Errorf("the history takes %d bytes, expected at most 16 MiB", usedBytes)
	} else {
		t.Logf("the history takes %d bytes", usedBytes)
	}
	report := f.queryDrops(&pb.DropQuery{StartAge: int64(24 * time.Hour)})
	counts := make([]uint64, report.GetMinuteCount())
	for _, series := range report.GetSeries() {
		for position, index := range series.GetMinuteIndexes() {
			counts[index] += series.GetPacketCounts()[position]
		}
	}
	if len(counts) != 1441 || slices.Min(counts) != 600 || slices.Max(counts) != 600 || !report.GetSeries()[0].GetIsOverflow() || proto.Size(report) > wire.MaxMessageSize {
		t.Errorf("the report has %d bytes and the counts %v, expected 600 in each of 1,441 minutes, most in the overflow", proto.Size(report), counts)
	}
	gaps := f.queryDrops(&pb.DropQuery{StartAge: int64(24 * time.Hour), Port: presentPort}).GetGaps()
	if len(gaps) != 1 || gaps[0].GetCause() != pb.DropGapCause_gap_unattributed_drops || gaps[0].GetStartAge() != int64(24*time.Hour) || gaps[0].GetEndAge() != 0 {
		t.Errorf("the port's gaps are %v, expected that the overflow makes the whole day a lower bound", gaps)
	}
	f.denyAt(3*24*3600, presentPort, "", "later", 1)
	f.assertReport(t, &pb.DropQuery{}, "1 minutes from 259200", "vm-1/eth0> later [0] [1]")
}

func TestConcurrentDropsAreAllCountedWithoutAllocation(t *testing.T) {
	f := newFixture(t, agent.Config{CountsDrops: true}, &fakeDatapath{})
	dropped := &agent.DroppedPackets{FromPort: presentPort, Drop: agent.Drop{Reason: pb.DropReason_no_route}, Count: 1}
	if count := testing.AllocsPerRun(999, func() { f.CountDrops(dropped) }); count > 0 {
		t.Errorf("a drop takes %v allocations, expected none", count)
	}
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for index := range 1000 {
				f.CountDrops(&agent.DroppedPackets{ToPort: fmt.Sprint(index), Drop: dropped.Drop, Count: 1})
				f.GetDropTotals()
			}
		})
	}
	if group.Wait(); f.GetDropTotals()[pb.DropReason_no_route] != 5000 {
		t.Errorf("totals = %v, expected 5,000", f.GetDropTotals())
	}
}

func BenchmarkCountDrops(b *testing.B) {
	f := newFixture(b, agent.Config{CountsDrops: true}, &fakeDatapath{})
	b.RunParallel(func(iterations *testing.PB) {
		dropped := &agent.DroppedPackets{FromPort: presentPort, Drop: agent.Drop{Reason: pb.DropReason_acl_deny, RuleID: "120"}, Count: 1}
		for iterations.Next() {
			f.CountDrops(dropped)
		}
	})
}

func BenchmarkReportOfFullDropHistory(b *testing.B) {
	f := newDropFixture(b)
	fillDropHistory(f)
	for b.Loop() {
		f.queryDrops(&pb.DropQuery{StartAge: int64(24 * time.Hour)})
	}
}
