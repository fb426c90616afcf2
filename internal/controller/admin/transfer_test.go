package admin_test

import (
	"context"
	"log/slog"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/controller/admin"
	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/archivetest"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

func TestBackupFailsOnceTheQuorumIsLost(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	var isCutOff atomic.Bool
	storetest.InterceptRequests(client, func(ctx context.Context, _ bool) {
		if isCutOff.Load() {
			// The quorum returns before the cleanup, in which the archive waits for a store that may still be loading.
			select {
			case <-ctx.Done():
			case <-t.Context().Done():
			}
		}
	})
	traces, _ := archivetest.Start(t, archive.Config{Store: storetest.Open(t, client)})
	_, handler := hoptracev1connect.NewAdminServiceHandler(admin.NewService(traces, nil, slog.New(slog.DiscardHandler)))
	server := httptest.NewServer(handler)
	defer server.Close()
	isCutOff.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stream, err := hoptracev1connect.NewAdminServiceClient(server.Client(), server.URL).Backup(ctx, connect.NewRequest(&pb.BackupRequest{}))
	testrequire.NoError(t, err)
	defer stream.Close()
	if stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodeUnavailable || ctx.Err() != nil {
		t.Errorf("error = %v, expected unavailable before the client's timeout", stream.Err())
	}
}
