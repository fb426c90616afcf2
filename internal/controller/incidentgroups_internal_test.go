package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/controller/commitservice"
	"github.com/curiocloud/hoptrace/internal/controller/commoncause"
	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const deadSwitchCount = 33_000

// groupDeadZone returns the rows of a region in which traces wait for every switch of zone-0, two switches each, and for one other
// switch. A verdict names one of each.
func groupDeadZone(t testing.TB) (group func() ([]index.Row, *groupedFindings)) {
	t.Helper()
	var switches []*pb.Switch
	var waited []commitservice.WaitedSwitch
	for number := range 3 * deadSwitchCount {
		entry := &pb.Switch{Id: fmt.Sprint("s", number), Zone: fmt.Sprint("zone-", number/deadSwitchCount), Rack: fmt.Sprint(number / 40)}
		if switches = append(switches, entry); number <= deadSwitchCount {
			waited = append(waited, commitservice.WaitedSwitch{ID: entry.GetId(), Traces: []commitservice.WaitingTrace{{Tag: mark.Tag(1 + number/2), Tenant: "tenant-1"}}})
		}
	}
	options := commoncause.Options{Labels: commoncause.NewLabels(switches)}
	var findings []*index.Finding
	for key, switchID := range []string{"s5", fmt.Sprint("s", deadSwitchCount)} {
		unproven := &pb.Uncertainty{Reason: pb.InconclusiveReason_hop_unreachable, SwitchId: switchID}
		findings = append(findings, &index.Finding{Key: uint64(key + 1), TraceCount: 1, Share: &pb.IncidentShare{Unproven: unproven}})
	}
	return func() (rows []index.Row, grouped *groupedFindings) {
		grouped = groupFindings(time.Unix(1, 0), findings, waited, options)
		for _, found := range grouped.groups {
			rows = append(rows, grouped.buildRow(found, traceid.Format))
		}
		return rows, grouped
	}
}

func TestSwitchesOfADeadZoneAreOneRow(t *testing.T) {
	t.Parallel()
	rows, grouped := groupDeadZone(t)()
	if len(rows) != 2 || rows[1].Group != nil || len(grouped.loneSwitches) != 1 {
		t.Fatalf("%d rows and %d other switches, expected the zone, and the other switch once in each list", len(rows), len(grouped.loneSwitches))
	}
	zone := rows[0].Group
	hasAllCounts := zone.GetSwitchCount() == deadSwitchCount && zone.GetUnreachableSwitchCount() == deadSwitchCount && zone.GetRunningTraceCount() == deadSwitchCount/2
	if zone.GetCommonCause().GetZone() != "zone-0" || !hasAllCounts || len(zone.GetUnreachableSwitches()) != index.MaxMemberCount {
		t.Errorf("the first row is %v, expected zone-0 with %d switches and half as many traces", zone, deadSwitchCount)
	}
	if keys := grouped.listMemberKeys(zone.GetKey()); len(keys) != 1 || keys[0] != 1 {
		t.Errorf("the key of the zone has the members %v, expected only 1", keys)
	}
}

func BenchmarkGroupDeadZone(b *testing.B) {
	for group := groupDeadZone(b); b.Loop(); {
		group()
	}
}
