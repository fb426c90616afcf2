package controller_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestSubmissionIsResolvedAgainIfItsUnconfirmedInventoryHasChanged(t *testing.T) {
	t.Parallel()
	etcd, client := storetest.StartServer(t, storetest.NewConfig(t))
	other := storetest.Open(t, storetest.NewClient(t, etcd))
	var migrated atomic.Pointer[pb.NIC]
	storetest.InterceptWrites(client, func(_ context.Context, keys []string) {
		if !slices.ContainsFunc(keys, func(key string) bool { return strings.HasPrefix(key, layout.LogPrefix) }) {
			return
		}
		// A hedged copy of the write waits for the migration too.
		if nic := migrated.Load(); nic != nil {
			if err := other.UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: []*pb.NIC{nic}}, nil); err != nil && t.Context().Err() == nil {
				t.Errorf("UpdateInventory: %v", err)
			}
			migrated.Store(nil)
		}
	})
	server := startWithInventory(t, controller.Config{Store: storetest.Open(t, client)})
	storetest.WaitUntil(t, "a read skips the quorum round", func() bool {
		read, err := server.store.ReadInventoryOptimistically(t.Context())
		requireNoError(t, err)
		nic, err := read.FindPortNIC(t.Context(), "vm-1/eth0")
		requireNoError(t, err)
		if nic.SwitchId = "host-2"; read.UnconfirmedRevision != 0 {
			migrated.Store(nic)
		}
		return read.UnconfirmedRevision != 0
	})
	trace, err := server.createTrace(t.Context(), newValidRequest(), "")
	requireNoError(t, err)
	if origin := server.waitForActiveTrace(t, trace).GetPlan().GetOrigins()[0]; origin.GetSwitchId() != "host-2" {
		t.Errorf("the origin is %v, expected it on host-2", origin)
	}
}
