package table

import (
	"bufio"
	"fmt"
	"os"
)

// defaultMaxBufferedBytes keeps the memory of an import independent of its size.
const defaultMaxBufferedBytes = 64 << 20

// Buckets holds the buckets of an import. Whenever maxBufferedBytes are in memory, they move to a temporary file as one run.
type Buckets struct {
	maxBufferedBytes int
	buffered         [BucketCount][]byte
	bufferedBytes    int
	sizes            [BucketCount]int
	totalBytes       int
	// ownerTimes is nil, or has a result of listOwnerTimes for each bucket.
	ownerTimes [][]uint32

	file *os.File // Nil before the first run.
	// runOffsets has, for each run, the offset in file of each bucket's part, and then the end of the run.
	runOffsets [][]int64
}

func (b *Buckets) appendRecord(id BucketID, key string, value []byte) error {
	previousBytes := len(b.buffered[id])
	b.buffered[id] = appendRecord(b.buffered[id], key, value)
	addedBytes := len(b.buffered[id]) - previousBytes
	b.sizes[id] += addedBytes
	b.totalBytes += addedBytes
	if b.bufferedBytes += addedBytes; b.bufferedBytes < b.maxBufferedBytes {
		return nil
	}
	if err := b.writeRun(); err != nil {
		return fmt.Errorf("write the import to a temporary file: %w", err)
	}
	return nil
}

func (b *Buckets) writeRun() error {
	if b.file == nil {
		var err error
		if b.file, err = os.CreateTemp("", "hoptrace-import-*"); err != nil {
			return err
		}
		// A file without a name leaves nothing behind after a crash.
		if err := os.Remove(b.file.Name()); err != nil {
			return err
		}
	}
	output := bufio.NewWriterSize(b.file, 1<<20)
	offsets := append(make([]int64, 0, BucketCount+1), int64(b.totalBytes-b.bufferedBytes))
	for id, part := range &b.buffered {
		_, _ = output.Write(part) // Flush returns the error.
		offsets = append(offsets, offsets[id]+int64(len(part)))
		b.buffered[id] = nil
	}
	b.runOffsets, b.bufferedBytes = append(b.runOffsets, offsets), 0
	return output.Flush()
}

// Read returns one bucket, which the caller must not modify. It is safe for concurrent use.
func (b *Buckets) Read(id BucketID) ([]byte, error) {
	bucket, err := b.readEntries(id)
	if b.ownerTimes != nil {
		bucket = addOwnerTimes(bucket, b.ownerTimes[id])
	}
	return bucket, err
}

// readEntries is Read without the owner times.
func (b *Buckets) readEntries(id BucketID) ([]byte, error) {
	if b.file == nil {
		return b.buffered[id], nil
	}
	bucket := make([]byte, b.sizes[id])
	rest := bucket
	for _, offsets := range b.runOffsets {
		byteCount, err := b.file.ReadAt(rest[:offsets[id+1]-offsets[id]], offsets[id])
		if err != nil {
			return nil, fmt.Errorf("read the import from its temporary file: %w", err)
		}
		rest = rest[byteCount:]
	}
	copy(rest, b.buffered[id])
	return bucket, nil
}

// TotalBytes returns the uncompressed size of all buckets.
func (b *Buckets) TotalBytes() int64 { return int64(b.totalBytes) }
