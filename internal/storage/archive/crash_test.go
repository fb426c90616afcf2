package archive_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// crashPoint stops the first controller that reaches one step of archiving. From then on, the controller's steps have no effect.
type crashPoint struct {
	step string
	// effect is "none", "applied" or "late": whether the step takes effect before the crash, or long after it.
	effect  string
	isArmed atomic.Bool
	victim  atomic.Pointer[testNode]
	// applyLate is set before isReached is closed.
	applyLate func()
	isReached chan struct{}
}

// runStep calls apply, unless node crashes here or has crashed.
func (p *crashPoint) runStep(ctx context.Context, node *testNode, step string, apply func(context.Context) error) error {
	if step == p.step && p.isArmed.Load() && p.victim.CompareAndSwap(nil, node) {
		p.applyLate = func() {}
		switch p.effect {
		case "applied":
			_ = apply(ctx) // The reply is lost.
		case "late":
			p.applyLate = func() { _ = apply(context.Background()) }
		}
		close(p.isReached)
	}
	if p.victim.Load() == node {
		<-ctx.Done()
		return ctx.Err()
	}
	return apply(ctx)
}

type crashingObjects struct {
	objects.Store
	point *crashPoint
	node  *testNode
}

func (o crashingObjects) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	copied, err := io.ReadAll(io.NewSectionReader(content, 0, size))
	if err != nil {
		return err
	}
	step := "store a segment"
	if file, _ := segment.ParseName(name); file.GetRewriteNumber() > 0 {
		step = "store a merged segment"
	}
	return o.point.runStep(ctx, o.node, step, func(ctx context.Context) error {
		return o.Store.Put(ctx, name, strings.NewReader(string(copied)), size)
	})
}

type crashingKV struct {
	clientv3.KV
	point *crashPoint
	node  *testNode
}

// listWrites returns "put KEY" and "delete KEY" for the writes of operation.
func listWrites(operation clientv3.Op) (writes []string) {
	_, operations, _ := operation.Txn()
	for _, nested := range operations {
		writes = append(writes, listWrites(nested)...)
	}
	if operation.IsPut() {
		return []string{"put " + string(operation.KeyBytes())}
	} else if operation.IsDelete() {
		return []string{"delete " + string(operation.KeyBytes())}
	}
	return writes
}

func (k crashingKV) Do(ctx context.Context, operation clientv3.Op) (response clientv3.OpResponse, err error) {
	hasWrite := func(prefix string) bool {
		return slices.ContainsFunc(listWrites(operation), func(write string) bool { return strings.HasPrefix(write, prefix) })
	}
	var step string
	switch {
	case hasWrite("delete " + layout.SegmentPrefix):
		step = "list a merged segment"
	case hasWrite("put " + layout.SegmentPrefix):
		step = "list a segment"
	case hasWrite("put " + layout.RemovedPositionKey):
		step = "remove from etcd"
	default: // The test's own requests may be going through the victim.
		return k.KV.Do(ctx, operation)
	}
	err = k.point.runStep(ctx, k.node, step, func(ctx context.Context) (err error) {
		response, err = k.KV.Do(ctx, operation)
		return err
	})
	return response, err
}

// After the crash the archiver's disk is lost too, and the others carry on before it returns.
func TestNoCrashLosesOrChangesATrace(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"store a segment", "list a segment", "remove from etcd", "store a merged segment", "list a merged segment"} {
		for _, effect := range []string{"none", "applied", "late"} {
			t.Run(fmt.Sprintf("%s, effect %s", step, effect), func(t *testing.T) {
				t.Parallel()
				checkCrash(t, &crashPoint{step: step, effect: effect, isReached: make(chan struct{})})
			})
		}
	}
}

func checkCrash(t *testing.T, point *crashPoint) {
	cluster := newCluster(t, storetest.NewConfig(t), 3, archive.Config{Interval: 20 * time.Millisecond})
	// Any controller may take over the archiving at any time, so each can be the victim.
	intactStores := map[*testNode]*store.Store{}
	for _, node := range cluster.nodes {
		client := storetest.NewClient(t, cluster.etcd)
		intactStores[node], client.KV = node.store, crashingKV{client.KV, point, node}
		node.store, node.wrapObjects = storetest.Open(t, client), func(intact objects.Store) objects.Store { return crashingObjects{intact, point, node} }
	}
	for _, node := range cluster.nodes {
		node.start()
	}
	writer := cluster.nodes[1]
	traces := writer.finishTraces(10)
	writer.waitUntilArchived()
	point.isArmed.Store(true)
	writer.waitUntil("the archiver crashes", func() bool {
		traces = append(traces, writer.finishTraces(2)...)
		return point.victim.Load() != nil
	})
	<-point.isReached
	victim := point.victim.Load()
	if victim == writer {
		writer = cluster.nodes[2]
	}
	victim.stop()
	testrequire.NoError(t, os.RemoveAll(victim.config.Directory))
	writer.checkTraces(traces)
	traces = append(traces, writer.finishTraces(10)...)
	writer.waitUntilArchived()

	victim.store, victim.wrapObjects = intactStores[victim], nil
	victim.start()
	point.applyLate()
	traces = append(traces, writer.finishTraces(10)...)
	for _, node := range cluster.nodes {
		node.waitUntilArchived()
		node.checkTraces(traces)
	}

	cluster.restartAll(func() { // An archive repairs no copies through a wrapper.
		for _, node := range cluster.nodes {
			node.wrapObjects = nil
		}
	})
	cluster.checkConverged(traces)
}

// checkConverged waits until every controller has exactly the files of the manifest, and reads traces from each.
func (c *testCluster) checkConverged(traces []*pb.Trace) {
	c.t.Helper()
	for _, node := range c.nodes {
		node.waitUntilArchived()
		node.waitUntil(node.config.Name+" has the files of the manifest", func() bool {
			expected, unused := c.listManifestNames(), 0
			for _, path := range node.listSegmentFiles() {
				name := path[len(node.getSegmentDirectory())+1:]
				if file, _ := segment.ParseName(name); expected[name] {
					delete(expected, name)
				} else if file.GetRewriteNumber() <= c.readHead().GetRewriteCount() { // A later one stays until the next merge.
					unused++
				}
			}
			return len(expected) == 0 && unused == 0
		})
		node.checkTraces(traces)
	}
	if count := c.readHead().GetEndPosition(); int(count) != len(traces) {
		c.t.Errorf("the archive has %d traces, expected %d", count, len(traces))
	}
}

func (c *testCluster) listManifestNames() map[string]bool {
	response, err := c.client.Get(c.t.Context(), layout.SegmentPrefix, clientv3.WithPrefix())
	testrequire.NoError(c.t, err)
	names := map[string]bool{}
	for _, entry := range response.Kvs {
		info := &pb.Segment{}
		testrequire.NoError(c.t, layout.DecodeMessage(entry.Value[:len(entry.Value)-layout.ChecksumSize], info))
		names[segment.FormatName(info)] = true
	}
	return names
}
