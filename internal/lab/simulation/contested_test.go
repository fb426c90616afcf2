package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const contestedFlowLines = `flow packets_per_second=40
 stage switch_ids=a
 stage switch_ids=b link=vxlan
 stage switch_ids=c link=vxlan
 stage switch_ids=d
trace tag=1 submit_time=6s packet_cap=100 marks_per_second=10 window=10s deadline=1m
trace tag=2 submit_time=6s packet_cap=100 marks_per_second=10 window=10s deadline=1m
network-fault id=equal kind=retransmit switch_id=a delay=50ms probability=0.1
`

func TestTwoTracesOfAFlowWithRetransmissions(t *testing.T) {
	const seedCount = 60
	for bug, isWrong := range map[string]func(*pb.Verdict) bool{
		"a healthy flow is mark_lost": func(decided *pb.Verdict) bool { return decided.GetOutcome() != pb.Outcome_no_loss },
		"marking ends although the link carries marks": func(decided *pb.Verdict) bool {
			return decided.GetEndCause() == pb.EndCause_path_unobservable
		},
	} {
		t.Run(bug, func(t *testing.T) {
			var verdicts []*pb.Verdict
			for seed := 0; seed < seedCount && !slices.ContainsFunc(verdicts, isWrong); seed++ {
				outcome := runScriptText(t, fmt.Sprintf("settings seed=%d arm_ahead record_delay.p50=100ms record_delay.p99=1.5s\n", seed)+contestedFlowLines)
				for _, trace := range outcome.History.Traces {
					verdicts = append(verdicts, trace.Final.GetVerdict())
				}
			}
			expectedfailure.Run(t, bug, func(t testing.TB) {
				if index := slices.IndexFunc(verdicts, isWrong); index >= 0 {
					t.Errorf("a verdict is %v with the end cause %v, expected no_loss from a whole sample", verdicts[index].GetOutcome(), verdicts[index].GetEndCause())
				}
			})
		})
	}
}
