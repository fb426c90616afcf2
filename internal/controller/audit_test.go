package controller_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestWriteWhoseCallerHasGoneIsAudited(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	var abandon atomic.Pointer[func()]
	storetest.InterceptWrites(client, func(context.Context, []string) {
		if wait := abandon.Load(); wait != nil {
			(*wait)()
		}
	})
	audit, log := newAuditLog()
	server := startWithInventory(t, controller.Config{Store: storetest.Open(t, client), Audit: audit})
	isAudited := func() bool { return strings.Contains(log.String(), "is_unconfirmed") }
	// The call times out at the controller if it has not ended before, so any write may trigger this.
	abandon.Store(new(func() { storetest.WaitUntil(t, "the update is audited", isAudited) }))
	_, err := server.inventory.UpdateInventory(t.Context(), connect.NewRequest(&pb.UpdateInventoryRequest{
		Put: &pb.InventoryEntries{Switches: []*pb.Switch{{Id: "added", AgentAddress: "192.0.2.9:7400"}}},
	}))
	abandon.Store(nil)
	if err == nil || !strings.Contains(log.String(), "switch added") {
		t.Errorf("the error is %v and the audit log is %s, expected an error and an entry", err, log.String())
	}
}

func TestRefusalOfADirectCallIsAudited(t *testing.T) {
	t.Parallel()
	audit, log := newAuditLog()
	server := startWithInventory(t, controller.Config{Audit: audit})
	ctx := auth.NewContext(t.Context(), auth.Identity{Name: "reader", Role: auth.RoleViewer})
	_, err := server.controller.CancelTrace(ctx, connect.NewRequest(&pb.CancelTraceRequest{Id: "some-id"}))
	if requireError(t, err, connect.CodePermissionDenied, "reader"); !strings.Contains(log.String(), "trace some-id") {
		t.Errorf("the audit log is %s, expected the refusal", log.String())
	}
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.content.String()
}
