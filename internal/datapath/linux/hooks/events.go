package hooks

import (
	"context"
	"errors"
	"fmt"
	"unsafe"

	"github.com/cilium/ebpf/ringbuf"
)

// EventReader passes the events of the ring buffer to a handler, in order.
type EventReader struct {
	ring    *ringbuf.Reader
	flushed chan struct{}
}

// NewEventReader returns the reader of h, which is closed with h. There must be only one.
func (h *Hooks) NewEventReader() (*EventReader, error) {
	ring, err := ringbuf.NewReader(h.tables.events)
	if err != nil {
		return nil, fmt.Errorf("open the ring buffer: %w", err)
	}
	h.closers = append(h.closers, ring)
	return &EventReader{ring: ring, flushed: make(chan struct{}, 1)}, nil
}

// Run calls handle for each event until ctx ends. The event is valid only during the call.
func (r *EventReader) Run(ctx context.Context, handle func(*Event)) error {
	defer context.AfterFunc(ctx, func() { _ = r.ring.Close() })()
	var record ringbuf.Record
	var event Event
	for {
		switch err := r.ring.ReadInto(&record); {
		case err == nil:
			copy(unsafe.Slice((*byte)(unsafe.Pointer(&event)), unsafe.Sizeof(event)), record.RawSample)
			handle(&event)
		case errors.Is(err, ringbuf.ErrFlushed):
			r.flushed <- struct{}{}
		default:
			return errors.Join(ctx.Err(), fmt.Errorf("read the ring buffer: %w", err))
		}
	}
}

// Flush returns when Run has handled every event that was reported before the call. It is not safe for concurrent use
// with itself.
func (r *EventReader) Flush(ctx context.Context) error {
	if err := r.ring.Flush(); err != nil {
		return err
	}
	select {
	case <-r.flushed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
