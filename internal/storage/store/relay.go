package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// relayTimeout equals the delay after which a direct write is sent again, so a leader's failure costs no more time.
	relayTimeout = 200 * time.Millisecond
	// After a failure, as with a slow store or a leader of an earlier release, writes are direct for relayRetryDelay.
	relayRetryDelay = 3 * time.Second
	// Above maxRelayedBytes, the fixed cost of a proposal is a small part of a batch's.
	maxRelayedBytes = 128 << 10
	// inventoryGuardPrefix precedes a part with inventory_revisions. No encoded message starts with it.
	inventoryGuardPrefix = "\x00"
)

// Relay carries requests to the controller whose member leads etcd.
type Relay interface {
	// SendToLeader returns the answer of that controller's handler, which may be this one's. It fails if there is no other member.
	SendToLeader(ctx context.Context, request []byte) ([]byte, error)
	// SetLeaderHandler sets this controller's handler.
	SetLeaderHandler(handle func(ctx context.Context, request []byte) ([]byte, error))
}

type relayClient struct {
	Relay
	// retryTime is nil until a request has failed. updateRetryTime is the same for updates of the inventory.
	retryTime, updateRetryTime atomic.Pointer[time.Time]
}

// UseRelay makes s send its batches, heartbeats and inventory updates through the leader, and combine those of others while it is the leader.
func (s *Store) UseRelay(relay Relay) {
	relay.SetLeaderHandler(s.handleRelayedPart)
	s.relay.Store(&relayClient{Relay: relay})
}

// handleRelayedPart answers a pb.WritePart with the result of combinePart as a varint, or with that of handleRelayedUpdates.
func (s *Store) handleRelayedPart(ctx context.Context, request []byte) ([]byte, error) {
	part := &pb.WritePart{}
	if err := proto.Unmarshal(bytes.TrimPrefix(request, []byte(inventoryGuardPrefix)), part); err != nil {
		return nil, err
	}
	if len(part.GetInventoryUpdates()) > 0 {
		return s.handleRelayedUpdates(ctx, part.GetInventoryUpdates())
	}
	return binary.AppendVarint(nil, s.combinePart(ctx, part)), nil
}

// relayPart returns the revision at which the leader has stored part, or 0. After 0 the part may still be stored.
func (s *Store) relayPart(ctx context.Context, part *pb.WritePart) (revision int64) {
	relay := s.relay.Load()
	if relay == nil || len(part.GetCommands()) > maxRelayedBytes {
		return 0
	}
	if retryTime := relay.retryTime.Load(); retryTime != nil && time.Now().Before(*retryTime) {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	var prefix []byte
	if len(part.GetInventoryRevisions()) > 0 {
		prefix = []byte(inventoryGuardPrefix)
	}
	answer, err := proto.MarshalOptions{}.MarshalAppend(prefix, part)
	if err == nil {
		answer, err = relay.SendToLeader(ctx, answer)
	}
	if err != nil || ctx.Err() != nil {
		relay.retryTime.Store(new(time.Now().Add(relayRetryDelay)))
	}
	if err == nil {
		revision, _ = binary.Varint(answer)
	}
	return revision
}

// writeThroughLeader is writeParts for one part. Only a direct write reports a failed guard, so that another controller's
// guard never fails this one's commands. Commands that are stored twice are rejected or harmless the second time.
func (s *Store) writeThroughLeader(ctx context.Context, part *pb.WritePart) (revision int64, isStored bool, err error) {
	if revision = s.relayPart(ctx, part); revision > 0 {
		return revision, true, nil
	}
	return s.writeParts(ctx, part)
}
