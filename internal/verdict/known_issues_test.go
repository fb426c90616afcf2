package verdict_test

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestFloodedCopyToTheOnlyOtherPortIsNoDelivery(t *testing.T) {
	s := newScript()
	s.armAll()
	s.c.arrive(s.mark(s.a, s.b))
	s.c.logAt(s.c.computeTime(0), 0, &pb.Event{Kind: pb.EventKind_leave, Link: pb.Link_vm_port, Peer: "other/eth0"})
	s.finish(s.a, s.b, s.c)
	actual := describe(s.buildEvidence(t, s.reports))
	expectedfailure.Run(t, "a flooded copy counts as a delivery if it is the only one and the plan does not have its address", func(t testing.TB) {
		if strings.Contains(actual, "delivered=") {
			t.Errorf("verdict = %q, expected no delivery: nothing reached vm/eth0", actual)
		}
	})
}
