package table

import (
	"bytes"
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// The numbers of pb.NIC.name and pb.Network.tenant.
	nicNameField, networkTenantField = 2, 2
	// comparisonPartCount is the number of ranges of one table that are compared in parallel.
	comparisonPartCount = 4
	exportBatchBytes    = 256 << 10
)

// entryKey identifies an entry within its table. name is empty except for a NIC.
type entryKey struct{ key, name string }

func (t hashTable) getEntryKey(key, value []byte) entryKey {
	if t == vmTable {
		return entryKey{string(key), getStringField(value, nicNameField)}
	}
	return entryKey{key: string(key)}
}

// getStringField returns a field of an encoded message without decoding the others, or "" if it is absent.
func getStringField(message []byte, field protowire.Number) string {
	for {
		number, _, fieldBytes := protowire.ConsumeField(message)
		if fieldBytes < 0 {
			return ""
		}
		if number == field {
			text, _ := protowire.ConsumeString(message[protowire.SizeTag(field):])
			return text
		}
		message = message[fieldBytes:]
	}
}

// Difference counts the current entries of one kind that an import removes or changes.
type Difference struct{ RemovedCount, ChangedCount int64 }

// Differences is the effect of an import on the current entries.
type Differences struct{ Switches, Networks, NICs Difference }

// PrepareReplacement returns what would become of the entries of v if imported replaced them at now, and gives imported its
// owner times. now is zero for the first import.
func (v *View) PrepareReplacement(ctx context.Context, imported *Buckets, now time.Time) (differences Differences, err error) {
	imported.ownerTimes = make([][]uint32, BucketCount)
	if differences.Switches, err = v.compareTable(ctx, switchTable, imported, now); err != nil {
		return differences, err
	}
	if differences.Networks, err = v.compareTable(ctx, networkTable, imported, now); err != nil {
		return differences, err
	}
	differences.NICs, err = v.compareTable(ctx, vmTable, imported, now)
	return differences, err
}

func (v *View) compareTable(ctx context.Context, table hashTable, imported *Buckets, now time.Time) (Difference, error) {
	var parts [comparisonPartCount]Difference
	group, ctx := errgroup.WithContext(ctx)
	partSize := table.bucketCount / comparisonPartCount
	for index := range parts {
		firstID := table.firstBucket + BucketID(index)*partSize
		isCompared := make([]bool, partSize)
		compareBucket := func(id BucketID, current []byte) error {
			isCompared[id-firstID] = true
			replacement, err := imported.readEntries(id)
			if err == nil && !bytes.Equal(current, replacement) {
				currentValues := indexRecords(table, current)
				parts[index].addBucket(table, currentValues, replacement)
				imported.ownerTimes[id] = table.listOwnerTimes(currentValues, replacement, now)
			}
			return err
		}
		group.Go(func() error {
			err := v.source.ScanBuckets(ctx, firstID, firstID+partSize, compareBucket)
			for offset := BucketID(0); offset < partSize && err == nil && !now.IsZero(); offset++ {
				if !isCompared[offset] { // The scan skips empty buckets.
					err = compareBucket(firstID+offset, nil)
				}
			}
			return err
		})
	}
	err := group.Wait()
	var total Difference
	for _, part := range parts {
		total.RemovedCount += part.RemovedCount
		total.ChangedCount += part.ChangedCount
	}
	return total, err
}

func (d *Difference) addBucket(table hashTable, currentValues map[entryKey][]byte, replacement []byte) {
	d.RemovedCount += int64(len(currentValues))
	for key, entry := range iterateRecords(replacement) {
		if value, isKept := currentValues[table.getEntryKey(key, entry)]; isKept {
			d.RemovedCount--
			if _, currentEntry := splitOwnerTime(value); !bytes.Equal(currentEntry, entry) {
				d.ChangedCount++
			}
		}
	}
}

// Export passes all entries to send in batches: the switches, the networks and then the NICs, each in the order of their buckets.
func (v *View) Export(ctx context.Context, send func(*pb.InventoryEntries) error) error {
	batch, batchBytes := &pb.InventoryEntries{}, 0
	flush := func() error {
		full := batch
		batch, batchBytes = &pb.InventoryEntries{}, 0
		return send(full)
	}
	for _, table := range entryTables {
		if err := v.source.ScanBuckets(ctx, table.firstBucket, table.firstBucket+table.bucketCount, func(_ BucketID, bucket []byte) (err error) {
			err = table.appendEntries(batch, bucket)
			if batchBytes += len(bucket); batchBytes < exportBatchBytes || err != nil {
				return err
			}
			return flush()
		}); err != nil {
			return err
		}
	}
	return flush()
}

// appendEntries decodes bucket, which is one of t, into entries.
func (t hashTable) appendEntries(entries *pb.InventoryEntries, bucket []byte) (err error) {
	switch t {
	case switchTable:
		entries.Switches, err = appendMessages(entries.Switches, bucket)
	case networkTable:
		entries.Networks, err = appendMessages(entries.Networks, bucket)
	default:
		entries.Nics, err = appendMessages(entries.Nics, bucket)
	}
	return err
}

func appendMessages[T pb.Switch | pb.Network | pb.NIC, P messagePointer[T]](messages []P, bucket []byte) ([]P, error) {
	decoded, err := decodeMessages[T, P](bucket, func(_, _ []byte) bool { return true })
	return append(messages, decoded...), err
}
