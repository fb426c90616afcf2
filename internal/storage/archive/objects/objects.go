// Package objects stores immutable files durably: on a majority of the controllers, or in an S3-compatible bucket.
package objects

import (
	"context"
	"errors"
	"io"
	"time"
)

// Errors that callers handle.
var (
	// ErrLost is returned when every place that can hold a file has answered, and none has an intact copy.
	ErrLost = errors.New("no intact copy exists")
	// ErrUnavailable is returned when an operation may succeed later.
	ErrUnavailable = errors.New("the archive is unavailable")
)

// Object is a stored file.
type Object struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
}

// Store is safe for concurrent use. Two files with one name must have the same content.
type Store interface {
	// Put returns after the file is durable, and no longer uses content then.
	Put(ctx context.Context, name string, content io.ReaderAt, size int64) error
	// ReadRange returns size bytes at offset from the first copy for which verify returns nil. Its error wraps those of verify.
	ReadRange(ctx context.Context, name string, offset, size int64, verify func([]byte) error) ([]byte, error)
	// List returns every file, or an error if some cannot be listed.
	List(ctx context.Context) ([]Object, error)
	// Sweep removes the files for which isGarbage is true, of those that this controller can remove.
	Sweep(ctx context.Context, isGarbage func(name string) bool) error
	// Location describes where the files are, for operators.
	Location() string
}

// withReadTimeout bounds a read of size bytes, so that a connection that stalls in mid-body is replaced.
func withReadTimeout(ctx context.Context, size int64) (context.Context, context.CancelFunc) {
	const baseTimeout, minBytesPerSecond = 15 * time.Second, 128 << 10
	return context.WithTimeout(ctx, baseTimeout+time.Duration(size/minBytesPerSecond)*time.Second)
}
