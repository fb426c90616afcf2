package store

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

// WebhookCursor says how far the events of one kind have been delivered to one webhook.
type WebhookCursor struct {
	// Value is layout.LostValue if every copy is damaged.
	Value []byte
	// AcceptedHashes has the events after Value that are delivered too.
	AcceptedHashes []uint64
	// Revision is that of the last write, or 0 if there was none.
	Revision int64
}

// ReadWebhookCursor is a linearizable read.
func (s *Store) ReadWebhookCursor(ctx context.Context, name string) (WebhookCursor, error) {
	response, err := s.Read(ctx, clientv3.OpGet(layout.WebhookPrefix+name), clientv3.OpGet(layout.WebhookProgressPrefix+name))
	if err != nil {
		return WebhookCursor{}, fmt.Errorf("read the cursor of webhook %s: %w", name, err)
	}
	entry := kv.GetKeyValue(response.Responses[0])
	return WebhookCursor{entry.GetValue(), layout.DecodeIDs(kv.GetValue(response.Responses[1])), entry.GetModRevision()}, nil
}

// WriteWebhookCursor stores cursor.Value if the last write was at cursor.Revision, and returns the revision of this one.
func (s *Store) WriteWebhookCursor(ctx context.Context, name string, cursor WebhookCursor) (revision int64, isWritten bool, err error) {
	key := layout.WebhookPrefix + name
	writes := []clientv3.Op{clientv3.OpPut(key, string(cursor.Value)), clientv3.OpPut(layout.WebhookProgressPrefix+name, layout.EncodeIDs(cursor.AcceptedHashes))}
	response, err := s.Transact(ctx, kv.InteractiveWrite, clientv3.OpTxn([]clientv3.Cmp{kv.CompareUnchanged(key, cursor.Revision)}, writes, nil))
	if err != nil {
		return 0, false, fmt.Errorf("write the cursor of webhook %s: %w", name, err)
	}
	return response.Header.GetRevision(), response.Responses[0].GetResponseTxn().GetSucceeded(), nil
}
