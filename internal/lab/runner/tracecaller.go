package runner

import (
	"context"
	"sync"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// traceCaller submits a trace and waits for its verdict. It has the methods of client.Bulk.
type traceCaller interface {
	CreateTrace(ctx context.Context, request *pb.TraceRequest, idempotencyKey string, isKeyUnused bool) (*pb.Trace, error)
	WaitForVerdict(ctx context.Context, trace *pb.Trace) (*pb.Trace, error)
}

// singleCaller makes two calls for each trace, which the history records.
type singleCaller struct{ api *client.Client }

func (c singleCaller) CreateTrace(ctx context.Context, request *pb.TraceRequest, idempotencyKey string, isKeyUnused bool) (*pb.Trace, error) {
	if isKeyUnused {
		return c.api.CreateTraceWithUnusedKey(ctx, request, idempotencyKey)
	}
	return c.api.CreateTrace(ctx, request, idempotencyKey)
}

func (c singleCaller) WaitForVerdict(ctx context.Context, trace *pb.Trace) (*pb.Trace, error) {
	return c.api.WaitForVerdict(ctx, trace.GetId(), false)
}

// bulkCallers has a client.Bulk for each client that has needed one. The zero value is ready for use.
type bulkCallers struct {
	mutex sync.Mutex // Guards bulks.
	bulks map[*client.Client]*client.Bulk
}

// getCaller returns the Bulk of api. A new one works until ctx ends or close is called.
func (b *bulkCallers) getCaller(ctx context.Context, api *client.Client) traceCaller {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.bulks == nil {
		b.bulks = map[*client.Client]*client.Bulk{}
	}
	if b.bulks[api] == nil {
		b.bulks[api] = api.NewBulk(ctx, true)
	}
	return b.bulks[api]
}

func (b *bulkCallers) close() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, bulk := range b.bulks {
		bulk.Close()
	}
}
