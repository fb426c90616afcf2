// Package layout defines the keys of the store and the encoding of their values.
package layout

import (
	"encoding/binary"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/mark"
)

// The values of FormatKey.
const (
	FormatVersion         = "4"
	RestoringFormatPrefix = "restoring "
)

// RestoredWebhookCursor says that a webhook has not yet been told of the latest restore.
const RestoredWebhookCursor = "restored"

// The key layout. Numbers are big-endian. TAG is the complement of a tag, so that the newest trace sorts first.
// Each value is followed by its checksum; see ChecksumSize.
const (
	// RootPrefix starts every key.
	RootPrefix = "hoptrace/"
	// FormatVersion, or RestoringFormatPrefix and a random ID.
	FormatKey = "hoptrace/format"
	// Empty. A value whose revision is before that of this key is of format 2 or 3, and has no checksum.
	ChecksumStartKey = "hoptrace/checksum-start"
	// pb.StoredTagSpace.
	TagSpaceKey = "hoptrace/tag-space"
	// Empty. Its etcd version is the number of tag blocks that have been reserved.
	TagCounterKey = "hoptrace/tag-counter"
	// See NewTagTimeUpdate.
	TagTimeKey = "hoptrace/tag-time"
	// See TagSkip.Encode.
	TagSkipKey = "hoptrace/tag-skip"
	// Milliseconds; see store.RetentionClock.
	RetentionClockKey = "hoptrace/retention-clock"
	// RetentionUptimeKey is written with RetentionClockKey: the writer's CLOCK_MONOTONIC in nanoseconds, and the ID of that clock.
	RetentionUptimeKey = "hoptrace/retention-uptime"
	// RestoreAttemptsKey has the archive IDs of the failed restores and of the latest one, 8 bytes each.
	RestoreAttemptsKey = "hoptrace/restore-attempts"
	// BackupHistoryKey has the IDs of the backups that have no later state than the store, 8 bytes each and the oldest first.
	BackupHistoryKey = "hoptrace/backup-history"
	// Random text. No backup has it.
	SessionSecretKey = "hoptrace/session-secret"
	// + shard: the IDs of signed-out sessions in ascending order, 8 bytes each. No backup has them.
	SignOutPrefix = "hoptrace/sign-outs/"
	// + webhook name + "/" + event type: a resume token, RestoredWebhookCursor, or pb.StoredIncidentCursor. No backup has them.
	WebhookPrefix = "hoptrace/webhook/"
	// + the same: hashes of delivered events after that cursor, 8 bytes each. No backup has them.
	WebhookProgressPrefix = "hoptrace/webhook-progress/"
	// + switch ID: pb.Enrolment. A restore replaces these keys too.
	EnrolmentPrefix = "hoptrace/enrolment/"

	// A restore replaces everything under DataPrefix.
	DataPrefix = "hoptrace/1/"
	// + random ID: a compressed pb.StoredBatch. Entries are in the order of their revisions; see package tracelog.
	LogPrefix = DataPrefix + "log/"
	// pb.StoredCheckpoint.
	CheckpointKey = DataPrefix + "checkpoint"
	// The keys from here to ClosedPrefix exist only after a checkpoint or a restore, and the log may have later changes.
	// + TAG: pb.StoredTrace.
	TracePrefix = DataPrefix + "trace/"
	// + TAG: pb.StoredVerdict.
	VerdictPrefix = DataPrefix + "verdict/"
	// + TAG + hash + index: a part of the compressed pb.Evidence; see storeEvidence.
	EvidencePrefix = DataPrefix + "evidence/"
	// + TAG: version, write ID and pb.StoredActiveTrace.
	ActivePrefix = DataPrefix + "active/"
	// + TAG + attachment count + late record count, both including this value: compressed pb.StoredLateRecords.
	LatePrefix = DataPrefix + "late/"
	// + hash + submission ID: the value of the retention clock at which the submission was closed; see CloseSubmission.
	ClosedPrefix = DataPrefix + "closed/"
	// The manifest and the reports of package archive are under ArchivePrefix.
	ArchivePrefix = DataPrefix + "archive/"
	// pb.ArchiveHead.
	ArchiveHeadKey = ArchivePrefix + "head"
	// See EncodeRemovedPosition.
	RemovedPositionKey = ArchivePrefix + "removed"
	// + first position: pb.Segment.
	SegmentPrefix = ArchivePrefix + "segment/"
	// + controller name: pb.ArchiveNode.
	ArchiveNodePrefix = ArchivePrefix + "node/"
	// + run ID: pb.ControllerHeartbeat.
	HeartbeatPrefix = DataPrefix + "active-controller/"
	// pb.StoredInventory.
	InventoryKey = DataPrefix + "inventory"
	// A random ID and a duration, 8 bytes each. An import that updates keep from committing asks with it for a pause. No backup has it.
	UpdatePauseKey = DataPrefix + "update-pause"
	// + generation: generationStaging, generationComplete or generationAbandoned.
	GenerationPrefix = DataPrefix + "generation/"
	// + generation + bucket ID: a compressed bucket.
	BucketPrefix = DataPrefix + "bucket/"
)

// KeyValue is one entry of the store.
type KeyValue struct{ Key, Value string }

// EncodeUint64 returns value in big-endian order.
func EncodeUint64(value uint64) string { return string(binary.BigEndian.AppendUint64(nil, value)) }

// EncodeIDs returns the value of RestoreAttemptsKey, BackupHistoryKey, or a key under SignOutPrefix or WebhookProgressPrefix.
func EncodeIDs(ids []uint64) string {
	var encoded []byte
	for _, id := range ids {
		encoded = binary.BigEndian.AppendUint64(encoded, id)
	}
	return string(encoded)
}

// DecodeIDs is the inverse of EncodeIDs. It returns nil for LostValue.
func DecodeIDs(value []byte) (ids []uint64) {
	for string(value) != LostValue && len(value) >= 8 {
		ids, value = append(ids, binary.BigEndian.Uint64(value)), value[8:]
	}
	return ids
}

// FormatTagKey returns prefix + TAG.
func FormatTagKey(prefix string, tag mark.Tag) string { return prefix + EncodeUint64(^uint64(tag)) }

// ParseTagKey returns the tag of a key that ends with TAG.
func ParseTagKey(key []byte) mark.Tag { return mark.Tag(^binary.BigEndian.Uint64(key[len(key)-8:])) }

// ListTagPrefixes returns the prefixes of the keys of a trace, TracePrefix first.
func ListTagPrefixes() []string {
	return []string{TracePrefix, VerdictPrefix, ActivePrefix, EvidencePrefix, LatePrefix}
}

// SplitTagKey returns the one of ListTagPrefixes that key starts with, and the tag after it. prefix is empty for any other key.
func SplitTagKey(key []byte) (prefix string, tag mark.Tag) {
	for _, prefix := range ListTagPrefixes() {
		end, mayHaveSuffix := len(prefix)+8, prefix == EvidencePrefix || prefix == LatePrefix
		if (len(key) == end || len(key) > end && mayHaveSuffix) && string(key[:len(prefix)]) == prefix {
			return prefix, ParseTagKey(key[:end])
		}
	}
	return "", 0
}

// FormatClosedKey returns the key of a closed submission.
func FormatClosedKey(idempotencyHash []byte, submissionID uint64) string {
	return ClosedPrefix + string(idempotencyHash) + EncodeUint64(submissionID)
}

// FormatLateKey returns the key of one attachment; see LatePrefix.
func FormatLateKey(tag mark.Tag, attachmentCount, recordCount uint32) string {
	return FormatTagKey(LatePrefix, tag) + EncodeUint64(uint64(attachmentCount)<<32|uint64(recordCount))
}

// ParseLateRecordCount returns the recordCount of a result of FormatLateKey.
func ParseLateRecordCount(key []byte) uint32 { return binary.BigEndian.Uint32(key[len(key)-4:]) }

// EncodeRemovedPosition returns the value which says that the traces before position are no longer in etcd. The values of
// one archive are in the order of their positions.
func EncodeRemovedPosition(position, archiveID uint64) string {
	return EncodeUint64(position) + EncodeUint64(archiveID)
}

// FormatGenerationKey returns the key of the state of an inventory generation.
func FormatGenerationKey(generation uint64) string {
	return GenerationPrefix + EncodeUint64(generation)
}

// FormatBucketKey returns the key of an inventory bucket.
func FormatBucketKey(generation uint64, id table.BucketID) string {
	return BucketPrefix + EncodeUint64(generation) + string(binary.BigEndian.AppendUint16(nil, uint16(id)))
}

// KeyRange is the keys from Start up to, and without, End.
type KeyRange struct{ Start, End string }

// NewPrefixRange returns the keys that start with prefix.
func NewPrefixRange(prefix string) KeyRange {
	return KeyRange{prefix, clientv3.GetPrefixRangeEnd(prefix)}
}

// NewTagRange returns the keys under prefix of the tags in window, whose start is positive.
func NewTagRange(prefix string, window TagRange) KeyRange {
	return KeyRange{FormatTagKey(prefix, window.End-1), FormatTagKey(prefix, window.Start-1)}
}

// NewGet returns a read of r.
func (r KeyRange) NewGet(options ...clientv3.OpOption) clientv3.Op {
	return clientv3.OpGet(r.Start, append(slices.Clip(options), clientv3.WithRange(r.End))...)
}

// NewDelete returns the removal of r.
func (r KeyRange) NewDelete() clientv3.Op {
	return clientv3.OpDelete(r.Start, clientv3.WithRange(r.End))
}

// NewTraceDeletes returns the operations that delete the keys of tags, which are in ascending order.
func NewTraceDeletes(tags []mark.Tag) (operations []clientv3.Op) {
	var run TagRange
	for index, tag := range tags {
		if tag != run.End {
			run.Start = tag
		}
		if run.End = tag + 1; index+1 == len(tags) || tags[index+1] != run.End {
			for _, prefix := range ListTagPrefixes() {
				operations = append(operations, NewTagRange(prefix, run).NewDelete())
			}
		}
	}
	return operations
}
