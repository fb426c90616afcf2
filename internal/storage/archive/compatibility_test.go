package archive_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// fixtureRetention outlasts the fixtures.
const fixtureRetention = 200 * 365 * 24 * time.Hour

func readFixture(t *testing.T, directory, name string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(directory, name))
	testrequire.NoError(t, err)
	return content
}

// TestReleasedBackupsRestore reads the backups that releases have written. Each directory has a backup, its traces and
// its inventory. Never regenerate one: change the code until it opens, and add a directory for a new format.
func TestReleasedBackupsRestore(t *testing.T) {
	t.Parallel()
	directories, err := filepath.Glob("testdata/backup-*")
	if len(directories) == 0 {
		t.Fatalf("no fixture was found: error = %v", err)
	}
	for _, directory := range directories {
		s := startCluster(t, 1, archive.Config{Retention: fixtureRetention}).nodes[0]
		s.restoreBackup(readFixture(t, directory, "backup"))
		checkFixture(t, s, directory)
	}
}

// TestReleasedStoreIsUpgraded opens the keys of a cluster of ae698d2, which had finished, attaching and running traces.
func TestReleasedStoreIsUpgraded(t *testing.T) {
	t.Parallel()
	const directory = "testdata/backup-1-ae698d2"
	cluster := newCluster(t, storetest.NewConfig(t), 3, archive.Config{Retention: fixtureRetention})
	var format string
	for line := range bytes.Lines(readFixture(t, directory, "store.jsonl")) {
		var entry struct {
			Key, Value []byte
			Version    int
		}
		testrequire.NoError(t, json.Unmarshal(line, &entry))
		if string(entry.Key) != layout.TagCounterKey { // Only its version has a meaning.
			entry.Version = 1
		}
		if string(entry.Key) == layout.FormatKey { // It goes last, because the open stores start the upgrade when they see it.
			format = string(entry.Value)
			continue
		}
		for range entry.Version {
			_, err := cluster.client.Put(t.Context(), string(entry.Key), string(entry.Value))
			testrequire.NoError(t, err)
		}
	}
	_, err := cluster.client.Put(t.Context(), layout.FormatKey, format)
	testrequire.NoError(t, err)
	for _, node := range cluster.nodes {
		node.store = storetest.Open(t, cluster.client)
		node.start()
	}
	s := cluster.nodes[1]
	checkFixture(t, s, directory)
	s.waitUntil("the obsolete keys are gone", func() bool {
		return cluster.countKeys(layout.DataPrefix+"trace-outcome/")+cluster.countKeys(layout.DataPrefix+"loss/")+cluster.countKeys(layout.DataPrefix+"collector/") == 0
	})
	if incidents, err := s.ListIncidents(t.Context(), time.Time{}, nil, 10); len(incidents) != 4 || incidents[0].GetUnproven().GetSwitchId() != "router-5" || incidents[0].GetTraceCount() != 2 {
		t.Errorf("incidents = %v with error %v, expected 2 unproven traces at router-5, and 3 loss sites", incidents, err)
	}
	// The key is known, although this is another request.
	idempotency, err := store.NewIdempotency("lab", "key-2", &pb.TraceRequest{})
	testrequire.NoError(t, err)
	if _, err := s.FindTrace(t.Context(), idempotency); !errors.Is(err, store.ErrIdempotencyConflict) {
		t.Errorf("an idempotency key from before the upgrade: error = %v, expected ErrIdempotencyConflict", err)
	}
	running := s.listTags(index.Query{RunningOnly: true}, 10)[0]
	_, _, _, err = s.store.UpdateTrace(t.Context(), running, s.waitForActiveTrace(running).Version, newVerdictUpdate(true, 0))
	testrequire.NoError(t, err)
	s.waitUntil("the running trace is finished and archived", func() bool { return s.GetStatus().GetTraceCount() == 7 })
}

// checkFixture compares s with the fixture in directory, before and after its finished traces are archived.
func checkFixture(t *testing.T, s *testNode, directory string) {
	for range 2 {
		var expectedTags []mark.Tag
		for line := range bytes.Lines(readFixture(t, directory, "traces.jsonl")) {
			expected := &pb.Trace{}
			testrequire.NoError(t, protojson.Unmarshal(line, expected))
			checkRestoredTrace(t, s, expected)
			expectedTags = append(expectedTags, mark.Tag(expected.GetTag()))
		}
		if tags := s.listTags(index.Query{}, 3); len(tags) == 0 || !slices.Equal(tags, expectedTags) {
			t.Errorf("%s: tags = %v, expected %v", directory, tags, expectedTags)
		}
		s.waitUntilArchived()
	}
	var entries pb.InventoryEntries
	testrequire.NoError(t, protojson.Unmarshal(readFixture(t, directory, "inventory.json"), &entries))
	checkRestoredInventory(t, s.store, &entries)
}

func checkRestoredTrace(t *testing.T, s *testNode, expected *pb.Trace) {
	tag := mark.Tag(expected.GetTag())
	if actual := s.getTrace(tag); !proto.Equal(actual, expected) {
		t.Errorf("trace = %v, expected %v", actual, expected)
	}
	query := index.Query{
		VM: index.FoldCase(expected.GetRequest().GetVm()), Tenant: expected.GetTenant(), Submitter: expected.GetSubmitter(),
		Outcome: expected.GetVerdict().GetOutcome(), RunningOnly: expected.GetVerdict() == nil,
	}
	if !slices.Contains(s.listTags(query, 10), tag) {
		t.Errorf("the list for %+v lacks trace %s", query, expected.GetId())
	}
	if !expected.GetAttachmentFinished() {
		if plan := s.waitForActiveTrace(tag).GetPlan(); plan.GetPacketCap() != expected.GetRequest().GetPacketCap() {
			t.Errorf("plan = %v, expected the packet cap of %v", plan, expected.GetRequest())
		}
	}
}

func checkRestoredInventory(t *testing.T, s *store.Store, expected *pb.InventoryEntries) {
	current, err := s.ReadInventory(t.Context())
	testrequire.NoError(t, err)
	if current.Counts.NICCount != int64(len(expected.GetNics())) || current.Counts.NetworkCount != int64(len(expected.GetNetworks())) ||
		current.Counts.SwitchCount != int64(len(expected.GetSwitches())) {
		t.Errorf("counts = %+v, expected those of %v", current.Counts, expected)
	}
	checkEntry := func(expected, actual proto.Message, err error) {
		if !proto.Equal(actual, expected) || err != nil {
			t.Errorf("entry = %v, error = %v, expected %v", actual, err, expected)
		}
	}
	for _, entry := range expected.GetSwitches() {
		actual, err := current.GetSwitch(t.Context(), entry.GetId())
		checkEntry(entry, actual, err)
	}
	for _, entry := range expected.GetNetworks() {
		actual, err := current.GetNetwork(t.Context(), entry.GetId())
		checkEntry(entry, actual, err)
	}
	for _, entry := range expected.GetNics() {
		actual, err := storetest.GetNIC(t.Context(), s, entry.GetVm(), entry.GetName())
		checkEntry(entry, actual, err)
		owners, err := current.FindNICs(t.Context(), entry.GetNetworkId(), netip.MustParseAddr(entry.GetAddresses()[0]))
		if !slices.ContainsFunc(owners, func(owner *pb.NIC) bool { return owner.GetVm() == entry.GetVm() }) {
			t.Errorf("NICs with the address of %v = %v, error = %v", entry, owners, err)
		}
	}
}
