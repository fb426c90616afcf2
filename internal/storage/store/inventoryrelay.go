package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Every write of the inventory is conditional on the one before it, so writers on several controllers would void each other's work,
// and the one next to etcd's leader would always win. Updates therefore go to that one. See journal/live-inventory.md.

const (
	// After updateRelayTimeout an update is sent again, possibly to a new leader. A direct write would slow a busy leader further.
	updateRelayTimeout = time.Second
	// After an error, as without a leader or with one of release 0.3.0, updates are written directly for updateRelayRetryDelay.
	updateRelayRetryDelay = 500 * time.Millisecond
	// maxUpdateRequestCount bounds the requests in flight, and so the connections to the leader.
	maxUpdateRequestCount = 24
)

// relayOutcome is the leader's answer to one update. Its values are part of the protocol between controllers.
type relayOutcome byte

const (
	// The update may or may not be applied, now or later.
	relayUnknown relayOutcome = iota
	relayApplied
	// The update is not applied. The sender tries it too, which gives it the error.
	relayRefused
	// The update is not applied, because the leader's queue is full.
	relayOverloaded
)

// runUpdateRelay sends the queued updates to the leader, and passes those that it does not apply to the local writer.
func (s *Store) runUpdateRelay(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	slots := make(chan struct{}, maxUpdateRequestCount)
	for pending := []*inventoryUpdate(nil); ; {
		slots <- struct{}{}
		if pending = s.relayedUpdates.takeUpdates(ctx, pending); len(pending) == 0 {
			return
		}
		part := s.buildUpdatePart(pending)
		if len(part.GetInventoryUpdates()) == 0 {
			s.updates.addUpdate(pending[0])
			pending = pending[1:]
			<-slots
			continue
		}
		sent := pending[:len(part.GetInventoryUpdates())]
		pending = pending[len(sent):]
		requests.Go(func() {
			defer func() { <-slots }()
			s.relayUpdates(ctx, part, sent)
		})
		if isConcurrent := len(sent) > 1 || len(slots) > 1; isConcurrent {
			contexttime.Sleep(ctx, sharedWriteInterval)
		}
	}
}

// buildUpdatePart gives IDs to as many of the first updates as fit one request, and returns that request. A large update goes alone.
// The request is empty while the relay is unusable.
func (s *Store) buildUpdatePart(updates []*inventoryUpdate) *pb.WritePart {
	part, byteCount := &pb.WritePart{}, 0
	sinceRevision, _ := s.history.getLatest()
	if retryTime := s.relay.Load().updateRetryTime.Load(); sinceRevision < 0 || retryTime != nil && time.Now().Before(*retryTime) {
		return part
	}
	for _, update := range updates {
		encoded, err := proto.Marshal(update.request)
		if byteCount += len(encoded); err != nil || byteCount > maxRelayedBytes && len(part.GetInventoryUpdates()) > 0 {
			break
		}
		if update.id == 0 {
			update.id, update.sinceRevision = rand.Uint64()|1, sinceRevision
		}
		part.InventoryUpdates = append(part.InventoryUpdates, &pb.RelayedUpdate{Id: update.id, SinceRevision: update.sinceRevision, Request: encoded})
	}
	return part
}

// relayUpdates sends part, and settles each of its updates or queues it for the local writer.
func (s *Store) relayUpdates(ctx context.Context, part *pb.WritePart, updates []*inventoryUpdate) {
	ctx, cancel := context.WithTimeout(ctx, updateRelayTimeout)
	defer cancel()
	relay := s.relay.Load()
	outcomes, err := relay.SendToLeader(ctx, layout.EncodeMessageBytes(part))
	if err != nil && ctx.Err() == nil {
		relay.updateRetryTime.Store(new(time.Now().Add(updateRelayRetryDelay)))
	}
	if err != nil || len(outcomes) != len(updates) {
		outcomes = make([]byte, len(updates))
	}
	for index, update := range updates {
		switch outcome := relayOutcome(outcomes[index]); {
		case outcome == relayApplied && s.waitUntilSeen(ctx, update):
			update.result <- nil
		case outcome == relayOverloaded:
			update.result <- errTooManyUpdates
		case outcome == relayRefused && !update.recordsRefusal:
			update.id = 0
			s.updates.addUpdate(update)
		case ctx.Err() != nil:
			update.recordsRefusal = true
			s.relayedUpdates.addUpdate(update)
		default:
			update.recordsRefusal = true
			s.updates.addUpdate(update)
		}
	}
}

// waitUntilSeen waits until ReadRecentInventory includes update, and reports whether it does.
func (s *Store) waitUntilSeen(ctx context.Context, update *inventoryUpdate) bool {
	for {
		_, extended := s.history.getLatest()
		if isSettled, isKnown := s.history.findUpdate(update.id, update.sinceRevision); isSettled || !isKnown {
			s.inventoryChangeCount.Add(1)
			return isSettled
		}
		select {
		case <-extended:
		case <-ctx.Done():
			return false
		}
	}
}

// handleRelayedUpdates returns a relayOutcome for each of relayed.
func (s *Store) handleRelayedUpdates(ctx context.Context, relayed []*pb.RelayedUpdate) (outcomes []byte, err error) {
	updates := make([]*inventoryUpdate, len(relayed))
	for index, entry := range relayed {
		updates[index] = &inventoryUpdate{
			ctx: ctx, request: &pb.UpdateInventoryRequest{}, id: entry.GetId(), sinceRevision: entry.GetSinceRevision(), result: make(chan error, 1),
		}
		if err := proto.Unmarshal(entry.GetRequest(), updates[index].request); err != nil {
			return nil, err
		}
	}
	s.cacheVMs(ctx, updates)
	for _, update := range updates {
		s.updates.addUpdate(update)
	}
	for _, update := range updates {
		outcomes = append(outcomes, byte(classifyResult(s.waitForUpdate(update))))
	}
	return outcomes, nil
}

// cacheVMs reads the buckets of the VMs of updates while the writer is busy with earlier ones.
func (s *Store) cacheVMs(ctx context.Context, updates []*inventoryUpdate) {
	var bucketIDs []table.BucketID
	for _, update := range updates {
		for _, nic := range slices.Concat(update.request.GetPut().GetNics(), update.request.GetRemove().GetNics()) {
			bucketIDs = append(bucketIDs, table.LocateVM(nic.GetVm()))
		}
	}
	if current, err := s.ReadRecentInventory(ctx); err == nil && len(bucketIDs) <= table.MaxUpdateEntryCount {
		_, _ = current.source.ReadBuckets(ctx, bucketIDs...) // The writer reports an error.
	}
}

func classifyResult(err error) relayOutcome {
	_, isInvalid := errors.AsType[table.EntryError](err)
	switch {
	case err == nil:
		return relayApplied
	case isInvalid || errors.Is(err, table.ErrNICChanged):
		return relayRefused
	case errors.Is(err, errTooManyUpdates):
		return relayOverloaded
	default:
		return relayUnknown
	}
}
