package controller_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestThePeriodOfIncidentsEndsAtTheClusterTime(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{GetWallTime: func() time.Time { return time.Now().Add(2 * time.Hour) }})
	trace, err := server.createTrace(t.Context(), newValidRequest(), "")
	requireNoError(t, err)
	verdict := &pb.Verdict{Outcome: pb.Outcome_dropped, Directions: []*pb.DirectionResult{{LossSites: []*pb.LossSite{{Kind: pb.SiteKind_at_hop, SwitchId: "host-1"}}}}}
	// This stamps the verdict with the clock of the process, which is two hours behind the cluster's.
	_, _, _, err = server.store.UpdateTrace(t.Context(), mark.Tag(trace.GetTag()), 1, &pb.TraceUpdate{Verdict: verdict, Evidence: &pb.Evidence{}})
	requireNoError(t, err)
	for period, expectedCount := range map[time.Duration]int{time.Hour: 0, 3 * time.Hour: 1} {
		response, err := server.traces.ListIncidents(t.Context(), connect.NewRequest(&pb.ListIncidentsRequest{Period: durationpb.New(period)}))
		requireNoError(t, err)
		if count := len(response.Msg.GetIncidents()); count != expectedCount {
			t.Errorf("%d incidents in %s, expected %d", count, period, expectedCount)
		}
	}
}
