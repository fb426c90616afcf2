package store_test

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestPortsThatRelease040CannotRedactAreStoredOutsideTheVerdict(t *testing.T) {
	t.Parallel()
	const port = "payroll/eth0"
	s := storetest.Start(t)
	misdelivery := &pb.Uncertainty{Reason: pb.InconclusiveReason_delivered_elsewhere, SwitchId: "host-7", ExitPort: port, PacketCount: 3}
	for name, result := range map[string]*pb.DirectionResult{
		"destination":     {Destination: &pb.Destination{Ports: []string{port}}},
		"watched_entries": {WatchedEntries: []*pb.WatchedEntry{{Port: port}}},
		"cause":           {Cause: misdelivery},
		"uncertainties":   {Uncertainties: []*pb.Uncertainty{{SwitchId: "host-1"}, misdelivery}},
		"exits":           {Nodes: []*pb.PathNode{{SwitchId: "host-1"}, {SwitchId: "host-7", Exits: []*pb.PathExit{{Port: port}}}}},
	} {
		tag, update := createTrace(t, s), newVerdictUpdate(false)
		result.Direction, result.Outcome = pb.Direction_forward, pb.Outcome_inconclusive
		update.Verdict = &pb.Verdict{Outcome: pb.Outcome_inconclusive, Reason: result.GetCause().GetReason(), Directions: []*pb.DirectionResult{result, {Direction: pb.Direction_reply}}}
		applyUpdates(t, s, tag, update)
		for range 2 {
			requireNoError(t, s.ScanRecords(t.Context(), []mark.Tag{tag}, false, func(record store.Record) bool {
				if bytes.Contains(record.Trace.GetVerdict(), []byte("payroll")) || bytes.Contains(record.Trace.GetWording(), []byte("payroll")) {
					t.Errorf("%s: the verdict or the wording that 0.4.0 returns has the port %s", name, port)
				}
				return true
			}))
			trace := getTrace(t, s, tag)
			if !proto.Equal(trace.GetVerdict(), update.GetVerdict()) || trace.GetRuleOwners() != nil {
				t.Errorf("%s: read %v with rule_owners %v, expected %v and none", name, trace.GetVerdict(), trace.GetRuleOwners(), update.GetVerdict())
			}
			if name == "cause" && !strings.Contains(trace.GetWording().String(), "payroll") {
				t.Errorf("the wording is %v, expected the port %s", trace.GetWording(), port)
			}
			requireNoError(t, s.Checkpoint(t.Context()))
		}
	}
}
