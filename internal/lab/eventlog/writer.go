package eventlog

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
)

const (
	// A file grows by its own size, within these bounds.
	minGrowth = 64 << 10
	maxGrowth = 16 << 20
	// maxContextCount bounds the contexts that a writer remembers.
	maxContextCount = 1 << 16
)

var hashSeed = maphash.MakeSeed()

// Writer appends events to a memory-mapped file. An event is in the page cache when its call returns, so it survives
// SIGKILL, and other processes can read it while this one is stopped. Writer is safe for concurrent use.
type Writer struct {
	mutex   sync.Mutex // Guards all fields.
	file    *os.File
	mapping []byte
	size    int
	encoder codec
	// contextIndexes and pointIndexes are keyed by a 63-bit hash. Comparing the values took ten cache misses for each event; a
	// new entry shares its hash with one of a million others with a probability of 2^-43.
	contextIndexes, pointIndexes map[uint64]uint32
	recent                       *[recentVisitCount]recentVisit
	textIndexes                  map[string]uint32
	err                          error
}

// NewWriter creates a file in directory, with a name that sorts after those of earlier files.
func NewWriter(directory string) (*Writer, error) {
	file, err := os.CreateTemp(directory, fmt.Sprintf("%020d-*%s", ledger.ReadMachineTime(), fileExtension))
	if err != nil {
		return nil, fmt.Errorf("create event log: %w", err)
	}
	writer := &Writer{
		file: file, size: headerSize, contextIndexes: map[uint64]uint32{}, textIndexes: map[string]uint32{}, pointIndexes: map[uint64]uint32{},
		recent: new([recentVisitCount]recentVisit),
	}
	if err := writer.growFile(headerSize); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	copy(writer.mapping, fileMagic)
	writer.commit()
	return writer, nil
}

// Record appends a packet event.
func (w *Writer) Record(event vswitch.Event) {
	context := extractContext(event)
	key, recent := maphash.Comparable(hashSeed, context)|1, w.findRecentVisit(event.FlowID, event.Switch).getEntries(event.Kind)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if recent.contextKey != key {
		index, found := w.contextIndexes[key]
		if !found {
			index = w.defineContext(key, context)
		}
		recent.contextKey, recent.contextIndex = key, index
	}
	w.appendNumber(firstContextCode + recent.contextIndex)
	w.encoder.codePacket(&event)
	w.commit()
}

// CountPacket counts one packet of period at point.
func (w *Writer) CountPacket(point vswitch.FlowPoint, period uint32) {
	key, recent := maphash.Comparable(hashSeed, point)|1, w.findRecentVisit(point.FlowID, point.Switch).getEntries(point.Kind)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.err != nil:
		return
	case recent.pointKey != key:
		index, found := w.pointIndexes[key]
		if !found {
			index = uint32(len(w.pointIndexes))
			w.pointIndexes[key] = index
			w.definePoint(&point)
		}
		recent.pointKey, recent.pointIndex = key, index
	case recent.period == period && w.size <= math.MaxUint32 && w.mapping[recent.countOffset] < math.MaxUint8:
		w.mapping[recent.countOffset]++
		return
	}
	for _, number := range [...]uint32{countCode, recent.pointIndex, period, 1} {
		w.appendNumber(number)
	}
	w.commit()
	recent.period, recent.countOffset = period, uint32(w.size-1)
}

func (w *Writer) definePoint(point *vswitch.FlowPoint) {
	for _, number := range [...]uint32{pointCode, w.internText(point.Switch), w.internText(point.Peer)} {
		w.appendNumber(number)
	}
	w.encoder.codePoint(point)
}

// RecordTracer appends a tracer event.
func (w *Writer) RecordTracer(event *TracerEvent) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, number := range [...]uint32{tracerCode, w.internText(event.Switch), w.internText(event.Collector)} {
		w.appendNumber(number)
	}
	w.encoder.codeTracer(event)
	w.commit()
}

// Err returns the error, such as a full disk, after which events have been discarded.
func (w *Writer) Err() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.err
}

// Close releases the file and returns any earlier error. Later events are discarded.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	err := errors.Join(w.err, unix.Munmap(w.mapping), w.file.Close())
	w.mapping, w.err = nil, os.ErrClosed
	return err
}

func (w *Writer) appendNumber(number uint32) { codeNumber(&w.encoder, &number) }

func (w *Writer) defineContext(key uint64, context vswitch.Event) uint32 {
	if len(w.contextIndexes) == maxContextCount {
		clear(w.contextIndexes)
		clear(w.recent[:])
		w.appendNumber(resetCode)
	}
	encoded, err := json.Marshal(context)
	if err != nil {
		w.err = fmt.Errorf("encode event context %+v: %w", context, err)
	}
	w.appendNumber(contextCode)
	codeText(&w.encoder, new(string(encoded)))
	index := uint32(len(w.contextIndexes))
	w.contextIndexes[key] = index
	return index
}

func (w *Writer) internText(text string) uint32 {
	index, found := w.textIndexes[text]
	if !found {
		index = uint32(len(w.textIndexes))
		w.textIndexes[text] = index
		w.appendNumber(textCode)
		codeText(&w.encoder, &text)
	}
	return index
}

// commit copies the encoded entries to the file, and then publishes the new size with one store.
func (w *Writer) commit() {
	entries := w.encoder.data
	w.encoder.data = entries[:0]
	if w.err == nil && w.size+len(entries) > len(w.mapping) {
		w.err = w.growFile(w.size + len(entries))
	}
	if w.err == nil {
		w.size += copy(w.mapping[w.size:], entries)
		atomic.StoreUint64((*uint64)(unsafe.Pointer(&w.mapping[committedSizeOffset])), uint64(w.size))
	}
}

// growFile allocates the blocks at once, so that a full disk is an error here and not SIGBUS at a later store.
func (w *Writer) growFile(requiredSize int) error {
	newSize := requiredSize + min(max(requiredSize, minGrowth), maxGrowth)
	err := unix.Fallocate(int(w.file.Fd()), 0, int64(len(w.mapping)), int64(newSize-len(w.mapping)))
	var mapping []byte
	switch {
	case err != nil:
	case w.mapping == nil:
		mapping, err = unix.Mmap(int(w.file.Fd()), 0, newSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	default:
		mapping, err = unix.Mremap(w.mapping, newSize, unix.MREMAP_MAYMOVE)
	}
	if err != nil {
		return fmt.Errorf("grow event log %s to %d bytes: %w", w.file.Name(), newSize, err)
	}
	w.mapping = mapping
	return nil
}
