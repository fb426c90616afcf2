package daemon

import (
	"bytes"
	"io"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/controller/admin"
	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/archivetest"
	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

// startAdminService starts an empty cluster.
func startAdminService(t *testing.T) (service adminClient, opened *store.Store, damageInventory func()) {
	_, etcdClient := storetest.StartServer(t, storetest.NewConfig(t))
	opened = storetest.Open(t, etcdClient)
	started, _ := archivetest.Start(t, archive.Config{Store: opened})
	_, handler := hoptracev1connect.NewAdminServiceHandler(admin.NewService(started, nil, slog.New(slog.DiscardHandler)))
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return hoptracev1connect.NewAdminServiceClient(server.Client(), server.URL), opened, func() {
		_, err := etcdClient.Put(t.Context(), layout.InventoryKey, "\xff")
		testrequire.NoError(t, err)
	}
}

func newSilentCommand(t *testing.T) *cobra.Command {
	command := &cobra.Command{}
	command.SetContext(t.Context())
	command.SetOut(io.Discard)
	return command
}

func TestBackupOfAnotherClusterReplacesNoFile(t *testing.T) {
	t.Parallel()
	lost, lostStore, _ := startAdminService(t)
	replacement, _, _ := startAdminService(t)
	command, path := newSilentCommand(t), filepath.Join(t.TempDir(), "saved")
	// A file that is no backup, that of an empty cluster and that of the same cluster are replaced.
	testrequire.NoError(t, os.WriteFile(path, nil, 0o600))
	testrequire.NoError(t, saveBackup(command, replacement, []string{path}))
	builder := table.NewBuilder()
	testrequire.NoError(t, builder.AddEntries(&pb.InventoryEntries{Networks: []*pb.Network{{Id: "net-1", Tenant: "tenant-1"}}}))
	buckets, counts, err := builder.Finish()
	testrequire.NoError(t, err)
	testrequire.NoError(t, storetest.ImportInventory(t.Context(), lostStore, buckets, counts))
	for range 2 {
		testrequire.NoError(t, saveBackup(command, lost, []string{path}))
	}
	expected, err := os.ReadFile(path)
	testrequire.NoError(t, err)

	if err := saveBackup(command, replacement, []string{path}); err == nil || !strings.Contains(err.Error(), "another cluster") || !strings.Contains(err.Error(), path+".new-") {
		t.Errorf("error = %v, expected the cause and the name of the new file", err)
	}
	if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the earlier backup has %d bytes with error %v, expected its %d bytes unchanged", len(actual), err, len(expected))
	}
	testrequire.NoError(t, restoreBackup(command, replacement, []string{path}))
	testrequire.NoError(t, saveBackup(command, replacement, []string{path}))
}

func TestBackupKeepsAFileOfAnEarlierReleaseUnderASecondName(t *testing.T) {
	t.Parallel()
	const fixtureDirectory = "../../storage/archive/testdata/backup-2-35bfb27/"
	service, _, _ := startAdminService(t)
	command, path := newSilentCommand(t), filepath.Join(t.TempDir(), "saved")
	expected, err := os.ReadFile(fixtureDirectory + "earlier-backup")
	testrequire.NoError(t, err)
	testrequire.NoError(t, os.WriteFile(path, expected, 0o600))
	testrequire.NoError(t, restoreBackup(command, service, []string{fixtureDirectory + "backup"}))
	for range 2 {
		testrequire.NoError(t, saveBackup(command, service, []string{path}))
	}
	keptPaths, err := filepath.Glob(path + ".old-*")
	if len(keptPaths) != 1 {
		t.Fatalf("the kept files are %v with error %v, expected one", keptPaths, err)
	}
	for name, isUnchanged := range map[string]bool{keptPaths[0]: true, path: false} {
		if actual, err := os.ReadFile(name); err != nil || bytes.Equal(actual, expected) != isUnchanged {
			t.Errorf("%s has %d bytes with error %v, expected isUnchanged = %t", name, len(actual), err, isUnchanged)
		}
	}
}

func TestIncompleteBackupReplacesNoFile(t *testing.T) {
	t.Parallel()
	service, _, damageInventory := startAdminService(t)
	command, path := newSilentCommand(t), filepath.Join(t.TempDir(), "saved")
	testrequire.NoError(t, saveBackup(command, service, []string{path}))
	complete, err := os.ReadFile(path)
	testrequire.NoError(t, err)

	damageInventory()
	for range 2 {
		if err := saveBackup(command, service, []string{path}); err == nil || !strings.Contains(err.Error(), "lacks the inventory") || !strings.Contains(err.Error(), path+".incomplete-") {
			t.Errorf("error = %v, expected the omission and the name of the new file", err)
		}
	}
	if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, complete) {
		t.Errorf("the earlier backup has %d bytes with error %v, expected its %d bytes unchanged", len(actual), err, len(complete))
	}
	paths, _ := filepath.Glob(path + ".incomplete-*") // The pattern is valid.
	if len(paths) != 2 {
		t.Fatalf("incomplete backups = %v, expected 2", paths)
	}
	replacement, _, _ := startAdminService(t)
	testrequire.NoError(t, restoreBackup(command, replacement, paths[:1]))
}
