package archive

import (
	"context"
	"sync"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// observable holds the latest of a series of immutable values, and lets callers wait for one.
type observable[Value view | pb.IndexState | copyStatus] struct {
	mutex sync.Mutex // Guards the fields below.
	value *Value
	// changed is closed by the next set.
	changed chan struct{}
}

// get returns nil before the first set.
func (o *observable[Value]) get() (value *Value, changed <-chan struct{}) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.changed == nil {
		o.changed = make(chan struct{})
	}
	return o.value, o.changed
}

func (o *observable[Value]) set(value *Value) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.changed != nil {
		close(o.changed)
	}
	o.value, o.changed = value, nil
}

// waitUntil returns the first value that is not nil and satisfies isReady.
func (o *observable[Value]) waitUntil(ctx context.Context, isReady func(*Value) bool) (*Value, error) {
	for ctx.Err() == nil {
		value, changed := o.get()
		if value != nil && isReady(value) {
			return value, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil, kv.WrapContextError(ctx)
}
