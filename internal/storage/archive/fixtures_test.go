package archive_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/archivetest"
	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// testCluster is controllers that share one etcd, and each have a disk and a peer listener.
type testCluster struct {
	t      testing.TB
	etcd   *embed.Etcd
	client *clientv3.Client
	// observer is a store without faults.
	observer *store.Store
	nodes    []*testNode
	// keyCount numbers the idempotency keys.
	keyCount atomic.Int64
	// hasDamage lets lists and incidents be incomplete, and gives submissions keys that are known to be unused.
	hasDamage bool
}

type testNode struct {
	*archive.Archive
	*testCluster
	store  *store.Store
	config archive.Config
	// wrapObjects, if it is set, injects faults into the objects of the next start.
	wrapObjects func(objects.Store) objects.Store
	peerURL     string
	stopArchive func()

	handlerMutex sync.RWMutex // Guards handler. Each request holds the read lock until it has been served.
	// handler is nil while the node is stopped.
	handler http.Handler
}

// newCluster returns nodes that are not started.
func newCluster(t testing.TB, etcdConfig *embed.Config, nodeCount int, config archive.Config) *testCluster {
	cluster := &testCluster{t: t}
	cluster.etcd, cluster.client = storetest.StartServer(t, etcdConfig)
	cluster.observer = storetest.Open(t, cluster.client)
	for number := range nodeCount {
		node := &testNode{testCluster: cluster, store: storetest.Open(t, cluster.client), config: config}
		node.config.Name, node.config.Directory = fmt.Sprint("c", number), t.TempDir()
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			node.handlerMutex.RLock()
			defer node.handlerMutex.RUnlock()
			if node.handler != nil {
				node.handler.ServeHTTP(writer, request)
			} else {
				http.Error(writer, "the controller is stopped", http.StatusBadGateway)
			}
		}))
		t.Cleanup(server.Close)
		node.peerURL, cluster.nodes = server.URL, append(cluster.nodes, node)
	}
	return cluster
}

func startCluster(t testing.TB, nodeCount int, config archive.Config) *testCluster {
	cluster := newCluster(t, storetest.NewConfig(t), nodeCount, config)
	for _, node := range cluster.nodes {
		node.start()
	}
	return cluster
}

func startNode(t testing.TB) *testNode { return startCluster(t, 1, archive.Config{}).nodes[0] }

func (n *testNode) getSegmentDirectory() string { return filepath.Join(n.config.Directory, "segments") }

func (n *testNode) listSegmentFiles() []string {
	paths, _ := filepath.Glob(filepath.Join(n.getSegmentDirectory(), "[^.]*")) // The pattern is valid.
	return paths
}

func (n *testNode) start() {
	config := n.config
	local, err := objects.OpenDirectory(n.getSegmentDirectory(), config.MinFreeBytes/2)
	testrequire.NoError(n.t, err)
	disks := &objects.Replicated{Local: local, Client: http.DefaultClient, ListPeers: func() (baseURLs []string) {
		for _, other := range n.nodes {
			if other != n && !config.IsPeerListUnknown {
				baseURLs = append(baseURLs, other.peerURL)
			}
		}
		return baseURLs
	}}
	if config.Store = n.store; config.Objects != nil {
		config.EarlierCopies = disks
	} else {
		config.Objects = disks
	}
	if n.wrapObjects != nil {
		config.Objects = n.wrapObjects(config.Objects)
	}
	n.setHandler(objects.NewHandler(local))
	n.Archive, n.stopArchive = archivetest.Start(n.t, config)
	n.t.Cleanup(func() { n.setHandler(nil) })
}

// setHandler waits for the requests in flight. A PUT writes to the node's directory even after its sender has cancelled it.
func (n *testNode) setHandler(handler http.Handler) {
	n.handlerMutex.Lock()
	defer n.handlerMutex.Unlock()
	n.handler = handler
}

func (n *testNode) stop() {
	n.setHandler(nil)
	n.stopArchive()
}

func (n *testNode) waitUntil(description string, condition func() bool) {
	n.t.Helper()
	storetest.WaitUntil(n.t, description, condition)
}

// countKeys includes the values of traces that are only in the log.
func (c *testCluster) countKeys(prefix string) int64 {
	if slices.Contains(layout.ListTagPrefixes(), prefix) {
		return int64(len(storetest.ListValues(c.t, c.observer, prefix)))
	}
	response, err := c.client.Get(c.t.Context(), prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	testrequire.NoError(c.t, err)
	return response.Count
}

// waitUntilArchived waits until etcd has only active traces, and the node can serve the others.
func (n *testNode) waitUntilArchived() {
	n.t.Helper()
	n.waitUntil("the finished traces are archived", func() bool {
		return n.countKeys(layout.TracePrefix) == n.countKeys(layout.ActivePrefix) && n.CheckReady(n.t.Context()) == nil
	})
}

func newSubmission(vm, tenant, key string) store.NewTrace {
	request := &pb.TraceRequest{Vm: vm, Nic: "eth0", PacketCap: 300, Note: key}
	idempotency, _ := store.NewIdempotency("support", key, request) // The request is valid.
	return store.NewTrace{
		Request: request, Tenant: tenant, Submitter: "support", Idempotency: idempotency,
		Plan: &pb.TracePlan{PacketCap: 300, Origins: []*pb.Origin{{}}, SubmitTime: timestamppb.Now()},
	}
}

func (n *testNode) submitTrace(ctx context.Context, submission store.NewTrace) (trace *pb.Trace, created bool, err error) {
	reserved, err := n.store.ReserveTag(ctx)
	if err != nil {
		return nil, false, err
	}
	return n.CreateTrace(ctx, reserved, submission)
}

// newKeyedSubmission has an idempotency key of its own, which is also its note.
func (c *testCluster) newKeyedSubmission() store.NewTrace {
	submission := newSubmission("vm-1", "tenant-1", fmt.Sprint("key-", c.keyCount.Add(1)))
	submission.Idempotency.IsUnused = c.hasDamage
	return submission
}

// isFailure reports whether err is an error that a list or incidents must not have.
func (c *testCluster) isFailure(err error) bool {
	_, isIncomplete := errors.AsType[*archive.IncompleteError](err)
	return err != nil && (!isIncomplete || !c.hasDamage)
}

func (n *testNode) createTrace() mark.Tag {
	n.t.Helper()
	trace, _, err := n.submitTrace(n.t.Context(), n.newKeyedSubmission())
	testrequire.NoError(n.t, err)
	return mark.Tag(trace.GetTag())
}

// newVerdictUpdate returns a verdict of no_loss, or of dropped if there are sites. Its evidence does not compress.
func newVerdictUpdate(finished bool, evidenceBytes int, sites ...*pb.LossSite) *pb.TraceUpdate {
	verdict := &pb.Verdict{Outcome: pb.Outcome_no_loss, Directions: []*pb.DirectionResult{{LossSites: sites}}}
	if len(sites) > 0 {
		verdict.Outcome = pb.Outcome_dropped
	}
	noise := make([]byte, evidenceBytes)
	for offset := range noise {
		noise[offset] = byte(rand.Uint32())
	}
	return &pb.TraceUpdate{Verdict: verdict, Evidence: &pb.Evidence{PacketCap: 300, Trails: []*pb.Trail{{PacketIds: noise}}}, Finished: finished}
}

func newHopSite(switchID string) *pb.LossSite {
	return &pb.LossSite{Kind: pb.SiteKind_at_hop, SwitchId: switchID, PacketCount: 10, Drop: &pb.Drop{Reason: pb.DropReason_no_route}}
}

func newLateUpdate(recordCount int) *pb.TraceUpdate {
	return &pb.TraceUpdate{LateRecords: []*pb.LateRecords{{SwitchId: "host-1", Batch: &pb.RecordBatch{SequenceDeltas: make([]uint32, recordCount)}}}}
}

// applyUpdates applies updates in order to a trace that has had no update.
func (n *testNode) applyUpdates(tag mark.Tag, updates ...*pb.TraceUpdate) {
	n.t.Helper()
	for offset, update := range updates {
		_, _, _, err := n.store.UpdateTrace(n.t.Context(), tag, int64(offset)+1, update)
		testrequire.NoError(n.t, err)
	}
}

// finishTraces returns count new finished traces, each as it is read right after its verdict.
func (n *testNode) finishTraces(count int) []*pb.Trace {
	n.t.Helper()
	traces := make([]*pb.Trace, count)
	group, ctx := errgroup.WithContext(n.t.Context())
	group.SetLimit(200)
	for offset := range traces {
		group.Go(func() error {
			trace, _, err := n.submitTrace(ctx, n.newKeyedSubmission())
			update := newVerdictUpdate(true, 1000, newHopSite("host-1"))
			if err == nil {
				_, _, _, err = n.store.UpdateTrace(ctx, mark.Tag(trace.GetTag()), 1, update)
			}
			if err == nil {
				traces[offset], err = n.GetTrace(ctx, mark.Tag(trace.GetTag()), true)
			}
			if err == nil && (!proto.Equal(traces[offset].GetVerdict(), update.GetVerdict()) || !proto.Equal(traces[offset].GetEvidence(), update.GetEvidence())) {
				return fmt.Errorf("trace = %v, expected the verdict and evidence of %v", traces[offset], update)
			}
			return err
		})
	}
	testrequire.NoError(n.t, group.Wait())
	return traces
}

func (n *testNode) getTrace(tag mark.Tag) *pb.Trace {
	n.t.Helper()
	trace, err := n.GetTrace(n.t.Context(), tag, true)
	testrequire.NoError(n.t, err)
	return trace
}

func (n *testNode) listTags(query index.Query, limit int) (tags []mark.Tag) {
	n.t.Helper()
	for {
		traces, next, err := n.ListTraces(n.t.Context(), archive.Query{Query: query, Limit: limit})
		if n.isFailure(err) || len(traces) > limit {
			n.t.Fatalf("a page has %d traces with error %v, expected at most %d", len(traces), err, limit)
		}
		for _, trace := range traces {
			tags = append(tags, mark.Tag(trace.GetTag()))
		}
		if query.BeforeTag = uint64(next); next == 0 {
			return tags
		}
	}
}

func (n *testNode) requireListedTags(query index.Query, expectedTags ...mark.Tag) {
	n.t.Helper()
	if tags := n.listTags(query, 1+len(expectedTags)/3); !slices.Equal(tags, expectedTags) {
		n.t.Fatalf("query %+v gave %d tags %v, expected %d tags %v", query, len(tags), tags[:min(5, len(tags))], len(expectedTags), expectedTags[:min(5, len(expectedTags))])
	}
}

// checkTraces reads each of traces, which are all of finishTraces, by ID, by idempotency key, in a list and in an incident.
func (n *testNode) checkTraces(traces []*pb.Trace) {
	n.t.Helper()
	var tags []mark.Tag
	for _, expected := range traces {
		if actual := n.getTrace(mark.Tag(expected.GetTag())); !proto.Equal(actual, expected) {
			n.t.Fatalf("%s: trace = %v, expected %v", n.config.Name, actual, expected)
		}
		found, err := n.FindTrace(n.t.Context(), newSubmission("vm-1", "tenant-1", expected.GetRequest().GetNote()).Idempotency)
		if found.GetId() != expected.GetId() {
			n.t.Fatalf("%s: the key of trace %s finds %q with error %v", n.config.Name, expected.GetId(), found.GetId(), err)
		}
		tags = append(tags, mark.Tag(expected.GetTag()))
	}
	slices.Sort(tags)
	slices.Reverse(tags)
	n.requireListedTags(index.Query{SwitchID: "host-1"}, tags...)
	incidents, err := n.ListIncidents(n.t.Context(), traces[0].GetSubmitTime().AsTime().AddDate(0, 0, -1), nil, 10)
	if n.isFailure(err) || len(incidents) != 1 || int(incidents[0].GetTraceCount()) != len(traces) {
		n.t.Fatalf("%s: incidents = %v with error %v, expected one of %d traces", n.config.Name, incidents, err, len(traces))
	}
}

// waitForActiveTrace returns the trace as a collector is assigned it.
func (n *testNode) waitForActiveTrace(expected mark.Tag) (found *store.ActiveTrace) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), storetest.Timeout)
	defer cancel()
	err := n.store.WatchActiveTraces(ctx, store.ActiveWatch{HandleTrace: func(tag mark.Tag, trace *store.ActiveTrace) {
		if tag == expected {
			found = trace
			cancel()
		}
	}})
	if found == nil {
		n.t.Fatalf("trace %d is not active: %v", expected, err)
	}
	return found
}

// importInventory imports vmCount VMs on the switch host-1, which has agentAddress.
func (n *testNode) importInventory(agentAddress string, vmCount int) {
	entries := &pb.InventoryEntries{Switches: []*pb.Switch{{Id: "host-1", AgentAddress: agentAddress}}, Networks: []*pb.Network{{Id: "net-1", Tenant: "tenant-1"}}}
	for number := range vmCount {
		address := fmt.Sprintf("10.0.%d.%d", number/256, number%256)
		entries.Nics = append(entries.Nics, &pb.NIC{Vm: fmt.Sprint("vm-", number), Name: "eth0", SwitchId: "host-1", NetworkId: "net-1", Addresses: []string{address}})
	}
	builder := table.NewBuilder()
	testrequire.NoError(n.t, builder.AddEntries(entries))
	buckets, counts, err := builder.Finish()
	testrequire.NoError(n.t, err)
	testrequire.NoError(n.t, storetest.ImportInventory(n.t.Context(), n.store, buckets, counts))
}

func (n *testNode) createBackup() []byte {
	n.t.Helper()
	var backup bytes.Buffer
	testrequire.NoError(n.t, n.Backup(n.t.Context(), &backup))
	return backup.Bytes()
}

func (n *testNode) restoreBackup(backup []byte) (recoveredCount int) {
	n.t.Helper()
	result, err := n.Restore(n.t.Context(), bytes.NewReader(backup))
	testrequire.NoError(n.t, err)
	return int(result.GetRecoveredTraceCount())
}

func restoreIntoNewCluster(t testing.TB, backup []byte) *testNode {
	t.Helper()
	node := startNode(t)
	node.restoreBackup(backup)
	return node
}
