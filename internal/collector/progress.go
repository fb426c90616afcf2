package collector

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

// maxRequestSize holds the names and addresses of the switches of one check.
const maxRequestSize = 1 << 20

// Handler serves CollectorService. The listener must admit only controllers.
func (c *Collector) Handler() http.Handler {
	_, handler := hoptracev1connect.NewCollectorServiceHandler(controllerService{c}, connect.WithReadMaxBytes(maxRequestSize))
	return handler
}

type controllerService struct{ collector *Collector }

func (s controllerService) GetProgress(ctx context.Context, request *connect.Request[pb.GetProgressRequest]) (*connect.Response[pb.GetProgressResponse], error) {
	tag := mark.Tag(request.Msg.GetTag())
	if progress := s.collector.getProgress(ctx, tag); progress != nil {
		return connect.NewResponse(&pb.GetProgressResponse{Progress: progress}), nil
	}
	return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("this collector does not drive trace %s", traceid.Format(tag)))
}

// getProgress returns nil if the collector does not drive the trace, or if ctx ends.
func (c *Collector) getProgress(ctx context.Context, tag mark.Tag) *pb.Progress {
	result := make(chan *pb.Progress, 1)
	c.loop.post(func() { c.engine.RequestProgress(tag, func(progress *pb.Progress) { result <- progress }) })
	select {
	case progress := <-result:
		return progress
	case <-ctx.Done():
		return nil
	}
}
