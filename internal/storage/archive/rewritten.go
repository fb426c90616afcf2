package archive

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// requiredSpace is about the size of a rewritten segment.
type requiredSpace struct {
	byteCount int64
	// isSmaller is set if it replaces a larger file, and so may use most of a disk's reserve.
	isSmaller bool
}

type putFunction = func(ctx context.Context, name string, content io.ReaderAt, size int64) error

// putSegment passes the segment that write produces to put, through a temporary file. It returns no segment unless it has called put.
func (a *Archive) putSegment(ctx context.Context, space requiredSpace, write func(io.Writer) (*pb.Segment, error), put putFunction) (*pb.Segment, error) {
	reservedBytes := a.config.MinFreeBytes / 2
	if space.isSmaller {
		reservedBytes /= objects.SmallerReserveDivisor
	}
	if err := objects.CheckFreeBytes(a.config.Directory, space.byteCount, reservedBytes); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(a.config.Directory, "rewrite-*.tmp")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil { // A crash then leaves nothing behind.
		return nil, err
	}
	buffer := bufio.NewWriterSize(file, 256<<10)
	info, err := write(buffer)
	if err = errors.Join(err, buffer.Flush()); err != nil {
		return nil, err
	}
	return info, put(ctx, segment.FormatName(info), file, info.GetSize())
}

// storeRewritten puts the segment that write produces into Config.Objects.
func (a *Archive) storeRewritten(ctx context.Context, current *view, space requiredSpace, write func(io.Writer) (*pb.Segment, error)) (*pb.Segment, error) {
	if err := a.checkBucketIdentity(ctx, current); err != nil {
		return nil, err
	}
	put := a.config.Objects.Put
	if replicated, isReplicated := a.config.Objects.(*objects.Replicated); isReplicated && space.isSmaller {
		put = replicated.PutSmaller
	}
	putContext, cancel := context.WithTimeout(ctx, rewriteTimeout-2*stepTimeout) // The manifest is changed after a timeout too.
	defer cancel()
	info, err := a.putSegment(putContext, space, write, put)
	if err != nil && info != nil { // Using up its number lets each controller remove the copy that it may have stored.
		return nil, errors.Join(err, a.commitRewrite(ctx, current, info, []clientv3.Op{}))
	}
	return info, err
}

// commitRewrite applies operations, whose first new segment is first, unless the manifest has another rewrite or an expiry first.
func (a *Archive) commitRewrite(ctx context.Context, current *view, first *pb.Segment, operations []clientv3.Op) error {
	_, err := a.changeManifest(ctx, current, func(_ *view, head *pb.ArchiveHead) []clientv3.Op {
		if head.RewriteCount++; head.GetRewriteCount() != first.GetRewriteNumber() || head.GetStartPosition() > first.GetFirstPosition() {
			return nil
		}
		if len(operations) > 0 {
			a.recordBucket(head)
		}
		return operations
	})
	return err
}
