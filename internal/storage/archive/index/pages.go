package index

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// A file is a sequence of pages, each a payload and its checksum. An offset counts payload bytes only.
const (
	pageBytes    = 1024
	payloadBytes = pageBytes - 8
	// sequentialBytes is how much a sequential reader or writer transfers at once.
	sequentialBytes = 64 * payloadBytes
)

// pagedFile keeps its first error. A read that fails returns zeros, so a caller checks getError once, before it uses a result.
type pagedFile struct {
	file    *os.File
	id      uint64
	failure atomic.Pointer[error]
}

func (f *pagedFile) setError(err error) { f.failure.CompareAndSwap(nil, &err) }

func (f *pagedFile) getError() error {
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// computeChecksum also detects an intact page at the wrong offset or in the wrong file.
func (f *pagedFile) computeChecksum(pageNumber int64, payload []byte) uint64 {
	return xxhash.Sum64(payload) ^ (f.id + uint64(pageNumber))
}

func countPages(byteCount int64) int64 { return (byteCount + payloadBytes - 1) / payloadBytes }

// pageReader keeps the pages of its last read. The zero value reads no more pages than each call needs.
type pageReader struct {
	file    *pagedFile
	start   int64
	content []byte
}

// read returns size bytes at offset, which are valid until the next call. If it has to read, it also takes up to
// sequentialBytes of what follows them before readAheadEnd.
func (r *pageReader) read(file *pagedFile, offset, size, readAheadEnd int64) []byte {
	if r.file != file || offset < r.start || offset+size > r.start+int64(len(r.content)) {
		firstPage := offset / payloadBytes
		r.load(file, firstPage, countPages(max(offset+size, min(offset+sequentialBytes, readAheadEnd)))-firstPage)
	}
	return r.content[offset-r.start:][:size]
}

func (r *pageReader) load(file *pagedFile, firstPage, pageCount int64) {
	pages := slices.Grow(r.content[:0], int(pageCount*pageBytes))[:pageCount*pageBytes]
	r.file, r.start, r.content = file, firstPage*payloadBytes, pages[:pageCount*payloadBytes]
	_, err := file.file.ReadAt(pages, firstPage*pageBytes)
	for index := int64(0); index < pageCount && err == nil; index++ {
		page := pages[index*pageBytes:][:pageBytes]
		if file.computeChecksum(firstPage+index, page[:payloadBytes]) != binary.BigEndian.Uint64(page[payloadBytes:]) {
			err = fmt.Errorf("page %d fails its checksum", firstPage+index)
		}
		copy(r.content[index*payloadBytes:], page[:payloadBytes])
	}
	if err != nil {
		file.setError(fmt.Errorf("read %s: %w", file.file.Name(), err))
		clear(r.content)
	}
}

// pageWriter writes consecutive pages. Several can write to different parts of one file.
type pageWriter struct {
	file *pagedFile
	// offset is that of the next byte. pending has the pages before it that are not written yet, the last without a checksum.
	offset  int64
	pending []byte
}

// newPageWriter starts at the first page boundary from offset on.
func newPageWriter(file *pagedFile, offset int64) *pageWriter {
	return &pageWriter{file: file, offset: countPages(offset) * payloadBytes}
}

func (w *pageWriter) write(content []byte) {
	for len(content) > 0 {
		size := min(int64(len(content)), payloadBytes-w.offset%payloadBytes)
		w.pending, w.offset, content = append(w.pending, content[:size]...), w.offset+size, content[size:]
		if w.offset%payloadBytes == 0 {
			w.pending = binary.BigEndian.AppendUint64(w.pending, w.file.computeChecksum(w.offset/payloadBytes-1, w.pending[len(w.pending)-payloadBytes:]))
			if len(w.pending) >= sequentialBytes {
				w.flush()
			}
		}
	}
}

// flush pads the last page, and writes all pages.
func (w *pageWriter) flush() {
	w.write(make([]byte, countPages(w.offset)*payloadBytes-w.offset))
	if _, err := w.file.file.WriteAt(w.pending, w.offset/payloadBytes*pageBytes-int64(len(w.pending))); err != nil {
		w.file.setError(err)
	}
	w.pending = w.pending[:0]
}
