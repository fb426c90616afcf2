package archive_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// damagedMember is a member of etcd in whose copy of each value under prefix the bits of mask have flipped.
type damagedMember struct {
	clientv3.KV
	prefix string
	mask   byte
	// peerErr makes the other members, which are intact, unreachable.
	peerErr error
}

func (m *damagedMember) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	response, err := m.KV.Do(ctx, operation)
	if err == nil && operation.IsTxn() {
		m.damageValues(response.Txn().Responses)
	}
	return response, err
}

func (m *damagedMember) damageValues(results []*etcdserverpb.ResponseOp) {
	for _, result := range results {
		m.damageValues(result.GetResponseTxn().GetResponses())
		for _, stored := range kv.GetKeyValues(result) {
			if strings.HasPrefix(string(stored.Key), m.prefix) && len(stored.Value) > 0 {
				stored.Value = bytes.Clone(stored.Value)
				stored.Value[len(stored.Value)/3] ^= m.mask
			}
		}
	}
}

func (m *damagedMember) ReportDamage() {}

func (m *damagedMember) ReadCopies(ctx context.Context, key []byte, revision int64) ([]*mvccpb.KeyValue, error) {
	response, err := m.Get(ctx, string(key), clientv3.WithRev(revision))
	if err = errors.Join(err, m.peerErr); err != nil {
		return nil, err
	}
	return response.Kvs, nil
}

func (n *testNode) startOnDamagedMember(member *damagedMember) {
	client := storetest.NewClient(n.t, n.etcd)
	member.KV, client.KV = client.KV, member
	n.store = storetest.OpenWithOptions(n.t, client, store.Options{Peers: member})
	n.start()
}

func TestDamagedValueOfAnyKindChangesNoTrace(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{
		layout.LogPrefix, layout.CheckpointKey, layout.TracePrefix, layout.VerdictPrefix, layout.ActivePrefix, layout.LatePrefix, layout.EvidencePrefix,
		layout.ArchiveHeadKey, layout.RemovedPositionKey, layout.SegmentPrefix, layout.ArchiveNodePrefix, layout.RetentionClockKey, layout.TagSpaceKey,
		layout.InventoryKey, layout.GenerationPrefix, layout.BucketPrefix,
	} {
		// One bit is corrected without the other members.
		for _, member := range []*damagedMember{{prefix: prefix, mask: 0x10, peerErr: errors.New("no peer answers")}, {prefix: prefix, mask: 0x7f}} {
			t.Run(fmt.Sprintf("%s %#x", strings.ReplaceAll(prefix, "/", " "), member.mask), func(t *testing.T) {
				t.Parallel()
				checkDamagedArchiver(t, member)
			})
		}
	}
}

func checkDamagedArchiver(t *testing.T, member *damagedMember) {
	s := startCluster(t, 1, archive.Config{Interval: 20 * time.Millisecond}).nodes[0]
	s.importInventory("127.0.0.1:7000", 3)
	traces := s.finishTraces(2)
	s.waitUntilArchived()
	// The first of these traces has keys of its own, and the second is in the log.
	var tags []mark.Tag
	for _, evidenceBytes := range []int{600 << 10, 100} {
		testrequire.NoError(t, s.store.Checkpoint(t.Context()))
		tags = append(tags, s.createTrace())
		s.applyUpdates(tags[len(tags)-1], newVerdictUpdate(false, evidenceBytes, newHopSite("host-1")), newLateUpdate(3))
	}
	for _, tag := range tags {
		trace, err := s.store.GetTrace(t.Context(), tag, true)
		testrequire.NoError(t, err)
		trace.AttachmentFinished, traces = true, append(traces, trace)
	}

	s.stop()
	s.startOnDamagedMember(member)
	ctx, cancel := context.WithTimeout(t.Context(), storetest.Timeout)
	defer cancel()
	for _, tag := range tags {
		_, _, _, err := s.store.UpdateTrace(ctx, tag, 3, &pb.TraceUpdate{State: &pb.TraceState{Decided: true}, Finished: true})
		testrequire.NoError(t, err)
	}
	_, err := s.store.RemoveUnusedGenerations(ctx, 0)
	testrequire.NoError(t, err)
	s.waitUntilArchived()
	s.checkTraces(traces)
	_, err = storetest.GetNIC(ctx, s.store, "vm-2", "eth0")
	testrequire.NoError(t, err)

	s.stop()
	s.store = s.observer
	s.start()
	s.waitUntilArchived()
	s.checkTraces(traces)
}

func TestAnotherControllerArchivesWhileTheFirstCannotLoad(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, storetest.NewConfig(t), 3, archive.Config{Interval: 20 * time.Millisecond})
	s := cluster.nodes[1]
	s.start()
	cluster.nodes[2].start()
	s.createTrace() // It keeps its entry in the log.
	cluster.nodes[0].startOnDamagedMember(&damagedMember{prefix: layout.LogPrefix, mask: 0x7f, peerErr: errors.New("no peer answers")})
	s.waitUntil("the first controller has reported", func() bool { return len(s.GetStatus().GetNodes()) == 3 })
	traces := s.finishTraces(3)
	s.waitUntilArchived()
	s.checkTraces(traces)
}

// flipStoredBits changes the value of key on the only member.
func (c *testCluster) flipStoredBits(key string, mask byte) {
	response, err := c.client.Get(c.t.Context(), key)
	testrequire.NoError(c.t, err)
	value := response.Kvs[0].Value
	value[len(value)/3] ^= mask
	_, err = c.client.Put(c.t.Context(), key, string(value))
	testrequire.NoError(c.t, err)
}

func TestOnlyMemberRepairsTheValuesThatEtcdCompares(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 1, archive.Config{Interval: 20 * time.Millisecond}).nodes[0]
	traces := s.finishTraces(2)
	s.waitUntilArchived()
	s.stop()
	for _, key := range []string{layout.TagSpaceKey, layout.ArchiveHeadKey, layout.RemovedPositionKey} {
		s.flipStoredBits(key, 1)
	}
	s.store = storetest.Open(t, s.client)
	s.start()
	traces = append(traces, s.finishTraces(2)...)
	s.waitUntilArchived()
	s.checkTraces(traces)
}

func TestSegmentWhoseManifestEntryIsLostIsKept(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 1, archive.Config{Interval: 10 * time.Millisecond}).nodes[0]
	lost := s.finishTraces(1)[0]
	s.waitUntilArchived()
	s.stop()
	s.flipStoredBits(layout.SegmentPrefix+layout.EncodeUint64(0), 0x7f)
	s.start()
	s.waitUntil("the trace is reported as damaged", func() bool {
		_, err := s.GetTrace(t.Context(), mark.Tag(lost.GetTag()), false)
		return errors.Is(err, store.ErrDamaged)
	})
	s.finishTraces(1)
	s.waitUntilArchived()
	if time.Sleep(100 * s.config.Interval); len(s.listSegmentFiles()) != 2 {
		t.Errorf("files = %v, expected both segments", s.listSegmentFiles())
	}
}

func TestBackupReportsALostValue(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	tag := s.createTrace()
	testrequire.NoError(t, s.store.Checkpoint(t.Context()))
	s.flipStoredBits(layout.FormatTagKey(layout.TracePrefix, tag), 0x7f)
	if _, err := s.GetTrace(t.Context(), tag, false); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("error = %v, expected ErrDamaged", err)
	}
	s.createIncompleteBackup("1 values of traces, of the inventory or of enrolments")
}

// The entry may have held a verdict, and no other copy exists.
func TestOnlyMemberServesNothingAfterSeveralFlippedBitsInALogEntry(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	tag := s.createTrace()
	s.stop()
	s.store.Close() // No checkpoint deletes the entry.
	client := storetest.NewClient(t, s.etcd)
	_, err := client.Put(t.Context(), layout.LogPrefix+layout.EncodeUint64(1), "an entry that its checksum cannot correct")
	testrequire.NoError(t, err)
	reopened := storetest.Open(t, client)
	revision, err := reopened.ReadRevision(t.Context())
	testrequire.NoError(t, err)
	_, err = reopened.ReadSnapshot(t.Context(), revision)
	if !errors.Is(err, store.ErrDamaged) {
		t.Errorf("loading the store with trace %d returned %v, expected ErrDamaged", tag, err)
	}
}
