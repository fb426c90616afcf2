package kv

import (
	"context"
	"errors"
	"fmt"
	"slices"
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

// rootValues has the keys whose values etcd itself compares, unverified. An absent key is nil.
type rootValues struct {
	revision              int64
	format, checksumStart *mvccpb.KeyValue
	// compared starts with layout.TagSpaceKey.
	compared []*mvccpb.KeyValue
}

func (db *DB) readRootValues(ctx context.Context) (root rootValues, err error) {
	response, err := db.router.execute(ctx, InteractiveRead, NewTxn(clientv3.OpGet(layout.FormatKey), clientv3.OpGet(layout.ChecksumStartKey),
		clientv3.OpGet(layout.TagSpaceKey), clientv3.OpGet(layout.ArchiveHeadKey), clientv3.OpGet(layout.RemovedPositionKey)))
	if err != nil {
		return root, err
	}
	root = rootValues{revision: response.Header.Revision, format: GetKeyValue(response.Responses[0]), checksumStart: GetKeyValue(response.Responses[1])}
	for _, result := range response.Responses[2:] {
		root.compared = append(root.compared, GetKeyValue(result))
	}
	return root, nil
}

// probe initializes an empty store or upgrades an old one, and tells the router which lifetime of the store it found.
func (db *DB) probe(ctx context.Context) error {
	for {
		root, err := db.readRootValues(ctx)
		if err != nil {
			return err
		}
		format := root.format.GetValue()
		formatErr := CheckFormat(format)
		switch {
		case format == nil && root.compared[0] != nil: // A new tag space would hide every trace.
			db.peers.ReportDamage()
			return fmt.Errorf("%w: key %q is missing from a store that was initialized", layout.ErrDamaged, layout.FormatKey)
		case format == nil:
			_, err = db.Execute(ctx, InteractiveWrite, clientv3.OpTxn([]clientv3.Cmp{CompareAbsent(layout.FormatKey)}, []clientv3.Op{
				clientv3.OpPut(layout.FormatKey, layout.FormatVersion), clientv3.OpPut(layout.ChecksumStartKey, ""),
				clientv3.OpPut(layout.TagSpaceKey, layout.EncodeNewTagSpace(nil, 0, time.Now())),
			}, nil))
		case string(format) == "2", string(format) == "3":
			err = db.upgradeFormat(ctx, root, layout.FormatVersion)
		case errors.Is(formatErr, ErrRestoreIncomplete) && root.checksumStart == nil: // The new value stops the restore of the earlier release.
			err = db.upgradeFormat(ctx, root, layout.RestoringFormatPrefix)
		case errors.Is(formatErr, ErrUnsupportedFormat):
			db.peers.ReportDamage() // The format key has no checksum, so that every release can read it.
			return formatErr
		default:
			db.checksumRevision.Store(root.checksumStart.GetModRevision())
			if err := db.repairRootValues(ctx, root); err != nil {
				return err
			}
			db.router.observeLifetime(string(format)+string(root.compared[0].GetValue()), root.revision)
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// upgradeFormat converts a store of format 2 or 3 in one write, unless it has changed since root. The values that it
// leaves without a checksum are those older than layout.ChecksumStartKey; see AddMissingChecksums.
func (db *DB) upgradeFormat(ctx context.Context, root rootValues, nextFormat string) error {
	conditions := []clientv3.Cmp{CompareUnchanged(layout.FormatKey, root.format.ModRevision)}
	operations := []clientv3.Op{
		clientv3.OpPut(layout.FormatKey, nextFormat), clientv3.OpPut(layout.ChecksumStartKey, ""), layout.NewPrefixRange(layout.DataPrefix + "collector/").NewDelete(),
	}
	for index, key := range []string{layout.TagSpaceKey, layout.ArchiveHeadKey, layout.RemovedPositionKey} {
		stored := root.compared[index]
		if conditions = append(conditions, CompareUnchanged(key, stored.GetModRevision())); stored != nil {
			operations = append(operations, clientv3.OpPut(key, string(stored.Value)))
		}
	}
	if err := db.executeDespiteSpaceAlarm(ctx, clientv3.OpTxn(conditions, operations, nil)); err != nil {
		return fmt.Errorf("upgrade the stored format from %s to %s: %w", root.format.Value, layout.FormatVersion, err)
	}
	return nil
}

// repairRootValues writes each damaged value of root.compared again, because no comparison with it could hold.
func (db *DB) repairRootValues(ctx context.Context, root rootValues) error {
	for _, stored := range root.compared {
		if _, isIntact := layout.StripChecksum(stored.GetKey(), stored.GetValue()); isIntact || stored == nil {
			continue
		}
		recovered, err := db.verifyValue(ctx, stored, root.revision)
		if err == nil && string(recovered.Value) != layout.LostValue {
			_, err = db.Execute(ctx, BulkWrite, newRewrite(recovered))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// newRewrite returns a write of the value of entry, with its checksum, unless the key has changed.
func newRewrite(entry *mvccpb.KeyValue) clientv3.Op {
	key := string(entry.Key)
	return clientv3.OpTxn([]clientv3.Cmp{CompareUnchanged(key, entry.ModRevision)}, []clientv3.Op{clientv3.OpPut(key, string(entry.Value))}, nil)
}

// AddMissingChecksums rewrites the first values of keys that an earlier format has left without a checksum. It returns
// the rest of keys, or false when it has reached their end.
func (db *DB) AddMissingChecksums(ctx context.Context, keys layout.KeyRange) (rest layout.KeyRange, hasMore bool, err error) {
	response, err := db.Transact(ctx, BulkRead, keys.NewGet(clientv3.WithLimit(ScanPageSize)))
	if err != nil {
		return keys, true, err
	}
	var rewrites []clientv3.Op
	entries, byteCount := GetKeyValues(response.Responses[0]), 0
	for rest = keys; len(entries) > 0 && len(rewrites) < MaxNestedOperationCount; entries = entries[1:] {
		if entry := entries[0]; entry.ModRevision < db.checksumRevision.Load() {
			if byteCount += len(entry.Value); byteCount > BulkWriteBytes && len(rewrites) > 0 {
				break
			}
			rewrites = append(rewrites, newRewrite(entry))
		}
		rest.Start = string(slices.Concat(entries[0].Key, []byte{0}))
	}
	if len(rewrites) > 0 {
		if _, err := db.Transact(ctx, BulkWrite, rewrites...); err != nil {
			return keys, true, err
		}
	}
	return rest, len(entries) > 0 || response.Responses[0].GetResponseRange().GetMore(), nil
}

// HasEarlierFormat reports whether the store was upgraded, so that values may lack a checksum.
func (db *DB) HasEarlierFormat(ctx context.Context) (bool, error) {
	response, err := db.Read(ctx, clientv3.OpGet(layout.FormatKey))
	if err != nil {
		return false, err
	}
	return GetKeyValue(response.Responses[0]).GetCreateRevision() < db.checksumRevision.Load(), nil
}
