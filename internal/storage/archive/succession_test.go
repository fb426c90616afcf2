package archive_test

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestBackupSucceedsOnlyThoseOfItsOwnHistory(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	s.finishTraces(1)
	first := s.createBackup()
	s.finishTraces(6 * layout.TagBlockSize)
	second := s.createBackup()
	if len(second) <= archive.BackupPrefixBytes {
		t.Fatalf("the backup has %d bytes, expected over %d", len(second), archive.BackupPrefixBytes)
	}
	restored := restoreIntoNewCluster(t, first).createBackup()
	for name, test := range map[string]struct {
		existing, replacement []byte
		isAllowed             bool
	}{
		"same cluster":                    {first, second[:archive.BackupPrefixBytes], true},
		"restored from it":                {first, restored, true},
		"restored from an earlier backup": {second, restored, false},
		"source of the restored cluster":  {restored, second, false},
		"truncated, of another cluster":   {second[:len(second)/2], startNode(t).createBackup(), false},
	} {
		if err := archive.CheckBackupSuccession(bytes.NewReader(test.existing), bytes.NewReader(test.replacement)); (err == nil) != test.isAllowed {
			t.Errorf("%s: error = %v, expected isAllowed = %t", name, err, test.isAllowed)
		}
	}
}

func requireSuccession(t testing.TB, description string, existing, replacement []byte, isAllowed bool) {
	t.Helper()
	prefix := replacement[:min(len(replacement), archive.BackupPrefixBytes)]
	if err := archive.CheckBackupSuccession(bytes.NewReader(existing), bytes.NewReader(prefix)); (err == nil) != isAllowed {
		t.Errorf("%s: error = %v, expected isAllowed = %t", description, err, isAllowed)
	}
}

func TestBackupReplacesNoLaterOneWithTheSameTags(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	tag := s.createTrace()
	first, second := s.createBackup(), s.createBackup()
	s.applyUpdates(tag, newVerdictUpdate(true, 100))
	third := s.createBackup()
	requireSuccession(t, "repeated backup", first, second, true)
	requireSuccession(t, "backup after one to another file", first, third, true)
	requireSuccession(t, "earlier backup of the same cluster", third, second, false)
	restored := restoreIntoNewCluster(t, second).createBackup()
	requireSuccession(t, "restored from a later backup", first, restored, true)
	requireSuccession(t, "restored from it", second, restored, true)
	requireSuccession(t, "restored from an earlier backup", third, restored, false)
	requireSuccession(t, "restored twice", first, restoreIntoNewCluster(t, restored).createBackup(), true)
}

// copyStore returns a controller whose store has the current keys of source, as after a rollback to this moment.
func copyStore(t *testing.T, source *testNode) *testNode {
	response, err := source.client.Get(t.Context(), layout.RootPrefix, clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortAscend))
	testrequire.NoError(t, err)
	config := storetest.NewConfig(t)
	t.Run("copy", func(t *testing.T) { // The server stops at the end of the subtest.
		_, client := storetest.StartServer(t, config)
		for _, entry := range response.Kvs {
			if string(entry.Key) != layout.TagCounterKey { // Only its version has a meaning.
				entry.Version = 1
			}
			for range entry.Version {
				_, err := client.Put(t.Context(), string(entry.Key), string(entry.Value))
				testrequire.NoError(t, err)
			}
		}
	})
	copied := newCluster(t, config, 1, archive.Config{}).nodes[0]
	copied.start()
	return copied
}

func TestBackupAfterARollbackReplacesNoLaterOne(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	tag := s.createTrace()
	earlier := s.createBackup()
	rolledBack := copyStore(t, s)
	s.applyUpdates(tag, newVerdictUpdate(true, 100))
	later := s.createBackup()
	for range 3 { // Each round advances the tags, the revision and the count of backups.
		backup := rolledBack.createBackup()
		requireSuccession(t, "backup from before the rolled-back state", earlier, backup, true)
		requireSuccession(t, "backup from after the rolled-back state", later, backup, false)
		rolledBack.store.DiscardTagBlock(t.Context())
		rolledBack.finishTraces(2)
	}
}

func TestClusterFromAnIncompleteBackupReplacesNoCompleteOne(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	s.finishTraces(1)
	complete := s.createBackup()
	_, err := s.client.Put(t.Context(), layout.InventoryKey, "\xff")
	testrequire.NoError(t, err)
	incomplete := s.createIncompleteBackup("the inventory")
	restored := restoreIntoNewCluster(t, incomplete).createBackup()
	requireSuccession(t, "complete backup", complete, restored, false)
	requireSuccession(t, "restored backup", incomplete, restored, true)
}

func TestConcurrentBackupsAreAllRecorded(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	s.createTrace()
	backups := make([]bytes.Buffer, 4)
	var group errgroup.Group
	for index := range backups {
		group.Go(func() error { return s.Backup(t.Context(), &backups[index]) })
	}
	testrequire.NoError(t, group.Wait())
	latest := s.createBackup()
	for _, backup := range backups {
		requireSuccession(t, "concurrent backup", backup.Bytes(), latest, true)
	}
}

func TestFullBackupHistoryDropsItsOldestID(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	s.finishTraces(6 * layout.TagBlockSize)
	oldest := s.createBackup()
	response, err := s.store.Read(t.Context(), clientv3.OpGet(layout.BackupHistoryKey))
	testrequire.NoError(t, err)
	history := layout.DecodeIDs(kv.GetValue(response.Responses[0]))
	for len(history) < archive.MaxBackupHistoryLength {
		history = append(history, rand.Uint64())
	}
	_, err = s.store.Transact(t.Context(), kv.BulkWrite, clientv3.OpPut(layout.BackupHistoryKey, layout.EncodeIDs(history)))
	testrequire.NoError(t, err)
	previous, latest := s.createBackup(), s.createBackup()
	requireSuccession(t, "oldest ID of the history", oldest, previous, true)
	requireSuccession(t, "dropped ID", oldest, latest, false)
	requireSuccession(t, "latest ID", previous, latest, true)
}

func TestBackupUnderTheSpaceAlarmRestoresAndReplacesNoFile(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	traces := s.finishTraces(1)
	s.waitUntilArchived()
	setAlarm := func(action etcdserverpb.AlarmRequest_AlarmAction) {
		_, err := s.etcd.Server.Alarm(t.Context(), &etcdserverpb.AlarmRequest{Action: action, MemberID: uint64(s.etcd.Server.MemberID()), Alarm: etcdserverpb.AlarmType_NOSPACE})
		testrequire.NoError(t, err)
	}
	earlier := s.createBackup()
	setAlarm(etcdserverpb.AlarmRequest_ACTIVATE)
	unrecorded := s.createBackup()
	setAlarm(etcdserverpb.AlarmRequest_DEACTIVATE)
	requireSuccession(t, "backup under the alarm", earlier, unrecorded, false)
	requireSuccession(t, "backup after the alarm", earlier, s.createBackup(), true)
	restored := restoreIntoNewCluster(t, unrecorded)
	restored.checkTraces(traces)
	requireSuccession(t, "restored from it", unrecorded, restored.createBackup(), true)
}

// removeBackupIDs returns backup as 0.2.0 would have written it.
func removeBackupIDs(t *testing.T, backup []byte) []byte {
	t.Helper()
	header, compressed, _ := bytes.Cut(backup, []byte("\n"))
	decompressor, err := zstd.NewReader(bytes.NewReader(compressed))
	testrequire.NoError(t, err)
	defer decompressor.Close()
	var content bytes.Buffer
	for input, record := bufio.NewReader(decompressor), new(pb.BackupRecord); record.GetSha256() == nil; {
		testrequire.NoError(t, protodelim.UnmarshalFrom(input, record))
		if manifest := record.GetArchive(); manifest != nil {
			manifest.BackupId, manifest.EarlierBackupIds = 0, nil
		} else if record.GetSha256() != nil {
			checksum := sha256.Sum256(content.Bytes())
			record.Content = &pb.BackupRecord_Sha256{Sha256: checksum[:]}
		}
		_, err := protodelim.MarshalTo(&content, record)
		testrequire.NoError(t, err)
	}
	return zstd.EncodeTo(append(slices.Clip(header), '\n'), content.Bytes())
}

func TestSuccessionOfReleasedBackups(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	s.importInventory("127.0.0.1:1", 1)
	earlier, rolledBack := removeBackupIDs(t, s.createBackup()), copyStore(t, s)
	s.importInventory("127.0.0.1:1", 2)
	later := removeBackupIDs(t, s.createBackup())
	upgraded, restored, afterRollback := s.createBackup(), restoreIntoNewCluster(t, earlier).createBackup(), rolledBack.createBackup()
	s.createTrace()
	latest := removeBackupIDs(t, s.createBackup())
	for name, test := range map[string]struct {
		existing, replacement []byte
		isAllowed, isUnknown  bool
	}{
		"controller of 0.2.0":             {later, latest, true, false},
		"restored from it":                {earlier, restored, true, false},
		"restored by 0.2.0":               {earlier, removeBackupIDs(t, restored), false, true},
		"upgraded cluster":                {later, upgraded, false, true},
		"restored from a later backup":    {later, restoreIntoNewCluster(t, latest).createBackup(), false, true},
		"rolled back to the same tags":    {later, afterRollback, false, true},
		"rolled back to fewer tags":       {latest, afterRollback, false, false},
		"restored from an earlier backup": {later, restored, false, false},
		"backup with an ID":               {upgraded, latest, false, false},
	} {
		err := archive.CheckBackupSuccession(bytes.NewReader(test.existing), bytes.NewReader(test.replacement))
		if (err == nil) != test.isAllowed || errors.Is(err, archive.ErrSuccessionUnknown) != test.isUnknown {
			t.Errorf("%s: error = %v, expected isAllowed = %t and isUnknown = %t", name, err, test.isAllowed, test.isUnknown)
		}
	}
}
