package store_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func readUnconfirmedInventory(t *testing.T, s *store.Store) (read *store.Inventory) {
	t.Helper()
	storetest.WaitUntil(t, "a read skips the quorum round", func() bool {
		store.AssumeUnchangedInventory(s)
		var err error
		read, err = s.ReadInventoryOptimistically(t.Context())
		requireNoError(t, err)
		return read.UnconfirmedRevision != 0 && s.ConfirmInventory(t.Context(), read) == nil
	})
	return read
}

func TestTraceIsNotCreatedFromAnInventoryThatHasChanged(t *testing.T) {
	t.Parallel()
	for name, forward := range map[string]func(context.Context, []byte, relayHandler) ([]byte, error){
		"current leader": func(ctx context.Context, request []byte, handle relayHandler) ([]byte, error) {
			return handle(ctx, request)
		},
		"leader of 0.4.0": func(ctx context.Context, request []byte, handle relayHandler) ([]byte, error) {
			part := &pb.WritePart{}
			if err := proto.Unmarshal(request, part); err != nil {
				return nil, err
			}
			part.InventoryRevisions = nil
			request, _ = proto.Marshal(part) // It has been decoded.
			return handle(ctx, request)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stores := openRelayedStores(t, &testRelay{forward: forward})
			importFleet(t, stores[0], 2)
			read, submission := readUnconfirmedInventory(t, stores[1]), newSubmission("vm-0")
			requireNoError(t, stores[2].UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: []*pb.NIC{newFleetNIC(0, 1, 0)}}, nil))
			submission.InventoryRevision = read.UnconfirmedRevision
			store.AssumeRecentBatches(stores[1])
			if tag, err := submitTrace(t.Context(), stores[1], submission); !errors.Is(err, store.ErrInventoryChanged) {
				t.Errorf("the creation returned tag %d and error %v, expected ErrInventoryChanged", tag, err)
			}
			if err := stores[1].ConfirmInventory(t.Context(), read); !errors.Is(err, store.ErrInventoryChanged) {
				t.Errorf("ConfirmInventory returned %v, expected ErrInventoryChanged", err)
			}
			submission.InventoryRevision = readUnconfirmedInventory(t, stores[1]).UnconfirmedRevision
			store.AssumeRecentBatches(stores[1])
			_, err := submitTrace(t.Context(), stores[1], submission)
			requireNoError(t, err)
		})
	}
}

func TestReadAfterABatchHasEveryUpdateThatHasReturned(t *testing.T) {
	t.Parallel()
	stores := openRelayedStores(t, &testRelay{forward: func(ctx context.Context, request []byte, handle relayHandler) ([]byte, error) {
		return handle(ctx, request)
	}})
	const switchCount = 10
	importFleet(t, stores[0], switchCount)
	for switchIndex := range switchCount {
		requireNoError(t, stores[0].UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: []*pb.NIC{newFleetNIC(0, switchIndex, 0)}}, nil))
		store.AssumeRecentBatches(stores[1])
		read, err := stores[1].ReadInventoryAfterBatch(t.Context())
		requireNoError(t, err)
		if nic, err := read.FindPortNIC(t.Context(), "vm-0/eth0"); nic.GetSwitchId() != fmt.Sprint("host-", switchIndex) {
			t.Errorf("the NIC is %v with error %v, expected it on host-%d", nic, err, switchIndex)
		}
	}
}
