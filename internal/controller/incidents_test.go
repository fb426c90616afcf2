package controller_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestIncidentsReportALostQuorumBeforeTheirOwnTimeout(t *testing.T) {
	t.Parallel()
	absentMember := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(absentMember.Close)
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	server := startWithInventory(t, controller.Config{Store: storetest.Open(t, client)})
	_, err := server.traces.ListIncidents(t.Context(), connect.NewRequest(&pb.ListIncidentsRequest{}))
	requireNoError(t, err)
	// A second voting member that does not speak Raft takes the quorum away.
	_, err = client.MemberAdd(t.Context(), []string{absentMember.URL})
	requireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	defer time.AfterFunc(25*time.Second, cancel).Stop()
	_, err = server.traces.ListIncidents(ctx, connect.NewRequest(&pb.ListIncidentsRequest{}))
	requireError(t, err, connect.CodeUnavailable, "store is unavailable")
}
