package store

import (
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestFailureDetectorCountsDistinctOwnHeartbeats(t *testing.T) {
	detector := &failureDetector{selfName: "self", runID: 1, peers: map[string]*peer{}}
	receive := func(name string, runID, sequence uint64) map[string]int64 {
		return detector.applyEvent(&clientv3.Event{Kv: &mvccpb.KeyValue{
			Key: []byte(layout.CollectorPrefix + name), ModRevision: 9, Value: []byte(layout.EncodeMessage(&pb.StoredHeartbeat{RunId: runID, Sequence: sequence})),
		}})
	}
	receive("peer", 2, 1)
	for sequence := uint64(1); sequence <= removalHeartbeatCount; sequence++ {
		expired := receive("self", 1, sequence)
		receive("self", 1, sequence)      // A second copy.
		receive("self", 1, sequence-1)    // A delayed copy.
		receive("self", 3, sequence+1000) // From an earlier run.
		if isLive := slices.Contains(detector.listLiveNames(), "peer"); isLive != (sequence < 5) {
			t.Fatalf("after %d own heartbeats the peer's liveness is %t", sequence, isLive)
		}
		if (expired["peer"] == 9) != (sequence == removalHeartbeatCount) {
			t.Fatalf("after %d own heartbeats the expired peers are %v", sequence, expired)
		}
	}
}
