package objects

import (
	"context"
	"errors"
)

// Migrating reads the files that are in a bucket, or are still on the disk of any controller.
type Migrating struct {
	Bucket Store
	Disks  *Replicated
}

// ReadRange is Store.ReadRange. A controller removes its copy only after the upload, so a file that is moved during the
// call is found by the last read of the bucket.
func (m Migrating) ReadRange(ctx context.Context, name string, offset, size int64, verify func([]byte) error) ([]byte, error) {
	if content, err := m.Disks.Local.ReadRange(ctx, name, offset, size, verify); err == nil {
		return content, nil
	}
	content, bucketErr := m.Bucket.ReadRange(ctx, name, offset, size, verify)
	if bucketErr == nil {
		return content, nil
	}
	content, diskErr := m.Disks.ReadRange(ctx, name, offset, size, verify)
	if diskErr == nil {
		return content, nil
	}
	if errors.Is(bucketErr, ErrLost) {
		if content, bucketErr = m.Bucket.ReadRange(ctx, name, offset, size, verify); bucketErr == nil {
			return content, nil
		}
	}
	return nil, joinFailures(name, []error{bucketErr, diskErr})
}

// List is Store.List. It lists the bucket last, for the same reason.
func (m Migrating) List(ctx context.Context) ([]Object, error) {
	onDisks, err := m.Disks.List(ctx)
	if err != nil {
		return nil, err
	}
	inBucket, err := m.Bucket.List(ctx)
	if err != nil {
		return nil, err
	}
	return removeDuplicates(append(inBucket, onDisks...)), nil
}
