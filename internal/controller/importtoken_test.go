package controller_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/security/auth"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestRevokedTokenCannotFinishAnImport(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	opened, open := context.WithCancel(t.Context())
	server.tokenChange.Store(new(identityChange(func(*auth.Identity) error { open(); return nil })))
	stream := server.inventory.ImportInventory(t.Context())
	entries := &pb.InventoryEntries{Switches: []*pb.Switch{{Id: "other", AgentAddress: "192.0.2.9:7400"}}}
	requireNoError(t, stream.Send(&pb.ImportInventoryRequest{Entries: entries, AllowRemoval: true}))
	<-opened.Done()
	server.tokenChange.Store(new(identityChange(func(*auth.Identity) error { return errors.New("the token is revoked") })))
	time.Sleep(1500 * time.Millisecond) // A revocation takes effect within a second.
	_, err := stream.CloseAndReceive()
	requireError(t, err, connect.CodeUnauthenticated, "the token is revoked")
	server.tokenChange.Store(nil)
	_, err = server.inventory.GetVM(t.Context(), connect.NewRequest(&pb.GetVMRequest{Vm: "vm-1"}))
	requireNoError(t, err)
}
