package kv

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

// CheckFormat returns nil if a store whose format key has the value format can serve.
func CheckFormat(format []byte) error {
	switch {
	case string(format) == layout.FormatVersion:
		return nil
	case format == nil:
		return fmt.Errorf("%w: it is not initialized", ErrUnavailable)
	case strings.HasPrefix(string(format), layout.RestoringFormatPrefix):
		return ErrRestoreIncomplete
	}
	return fmt.Errorf("%w: the store has version %.40q, expected %q", ErrUnsupportedFormat, format, layout.FormatVersion)
}

// RootValues has the keys whose values etcd itself compares, unverified. An absent key is nil.
type RootValues struct {
	revision              int64
	Format, ChecksumStart *mvccpb.KeyValue
	// Compared has layout.TagSpaceKey, layout.ArchiveHeadKey and layout.RemovedPositionKey.
	Compared []*mvccpb.KeyValue
}

// Converter converts a store of an earlier format.
type Converter interface {
	// CanConvert reports whether the store with root has an earlier format that Convert knows.
	CanConvert(root RootValues) bool
	// Convert changes nothing if the store has changed since root. It may use only Execute and ClearSpaceAlarms of db.
	Convert(ctx context.Context, db *DB, root RootValues) error
}

func (db *DB) readRootValues(ctx context.Context) (root RootValues, err error) {
	response, err := db.router.execute(ctx, InteractiveRead, NewTxn(clientv3.OpGet(layout.FormatKey), clientv3.OpGet(layout.ChecksumStartKey),
		clientv3.OpGet(layout.TagSpaceKey), clientv3.OpGet(layout.ArchiveHeadKey), clientv3.OpGet(layout.RemovedPositionKey)))
	if err != nil {
		return root, err
	}
	root = RootValues{revision: response.Header.Revision, Format: GetKeyValue(response.Responses[0]), ChecksumStart: GetKeyValue(response.Responses[1])}
	for _, result := range response.Responses[2:] {
		root.Compared = append(root.Compared, GetKeyValue(result))
	}
	return root, nil
}

// probe initializes an empty store or converts an old one, and tells the router which lifetime of the store it found.
func (db *DB) probe(ctx context.Context) error {
	for {
		root, err := db.readRootValues(ctx)
		if err != nil {
			return err
		}
		format := root.Format.GetValue()
		formatErr := CheckFormat(format)
		switch {
		case format == nil && root.Compared[0] != nil: // A new tag space would hide every trace.
			db.peers.ReportDamage()
			return fmt.Errorf("%w: key %q is missing from a store that was initialized", layout.ErrDamaged, layout.FormatKey)
		case format == nil:
			_, err = db.Execute(ctx, InteractiveWrite, clientv3.OpTxn([]clientv3.Cmp{CompareAbsent(layout.FormatKey)}, []clientv3.Op{
				clientv3.OpPut(layout.FormatKey, layout.FormatVersion), clientv3.OpPut(layout.ChecksumStartKey, ""),
				clientv3.OpPut(layout.TagSpaceKey, layout.EncodeNewTagSpace(nil, 0, time.Now())),
			}, nil))
		case db.converter != nil && db.converter.CanConvert(root):
			err = db.converter.Convert(ctx, db, root)
		case errors.Is(formatErr, ErrUnsupportedFormat):
			db.peers.ReportDamage() // The format key has no checksum, so that every release can read it.
			return formatErr
		default:
			db.checksumRevision.Store(root.ChecksumStart.GetModRevision())
			if err := db.repairRootValues(ctx, root); err != nil {
				return err
			}
			db.router.observeLifetime(string(format)+string(root.Compared[0].GetValue()), root.revision)
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// repairRootValues writes each damaged value of root.Compared again, because no comparison with it could hold.
func (db *DB) repairRootValues(ctx context.Context, root RootValues) error {
	for _, stored := range root.Compared {
		if _, isIntact := layout.StripChecksum(stored.GetKey(), stored.GetValue()); isIntact || stored == nil {
			continue
		}
		recovered, err := db.verifyValue(ctx, stored, root.revision)
		if err == nil && string(recovered.Value) != layout.LostValue {
			_, err = db.Execute(ctx, BulkWrite, NewRewrite(recovered))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// NewRewrite returns a write of the value of entry, with its checksum, unless the key has changed.
func NewRewrite(entry *mvccpb.KeyValue) clientv3.Op {
	key := string(entry.Key)
	return clientv3.OpTxn([]clientv3.Cmp{CompareUnchanged(key, entry.ModRevision)}, []clientv3.Op{clientv3.OpPut(key, string(entry.Value))}, nil)
}

// GetChecksumRevision returns the revision from which every value has a checksum.
func (db *DB) GetChecksumRevision() int64 { return db.checksumRevision.Load() }
