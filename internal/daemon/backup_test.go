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

	"github.com/curiocloud/hoptrace/internal/admin"
	"github.com/curiocloud/hoptrace/internal/archive"
	"github.com/curiocloud/hoptrace/internal/archive/archivetest"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/internal/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testrequire"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

func TestIncompleteBackupReplacesNoFile(t *testing.T) {
	t.Parallel()
	startService := func() (service adminClient, damageInventory func()) {
		_, etcdClient := storetest.StartServer(t, storetest.NewConfig(t))
		started, _ := archivetest.Start(t, archive.Config{Store: storetest.Open(t, etcdClient)})
		_, handler := hoptracev1connect.NewAdminServiceHandler(admin.NewService(started, nil, slog.New(slog.DiscardHandler)))
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return hoptracev1connect.NewAdminServiceClient(server.Client(), server.URL), func() {
			_, err := etcdClient.Put(t.Context(), layout.InventoryKey, "\xff")
			testrequire.NoError(t, err)
		}
	}
	service, damageInventory := startService()
	command, path := &cobra.Command{}, filepath.Join(t.TempDir(), "saved")
	command.SetContext(t.Context())
	command.SetOut(io.Discard)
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
	replacement, _ := startService()
	testrequire.NoError(t, restoreBackup(command, replacement, paths[:1]))
}
