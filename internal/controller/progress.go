package controller

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

const (
	progressTimeout  = time.Second
	maxProgressBytes = 4 << 20
)

// fetchProgress returns nil if neither collector that may drive the trace has its progress.
func (c *Controller) fetchProgress(ctx context.Context, tag mark.Tag) *pb.Progress {
	if c.config.CollectorClient == nil {
		return nil
	}
	for _, driver := range c.commits.ListDrivers(tag) {
		callContext, cancel := context.WithTimeout(ctx, progressTimeout)
		response, err := c.newCollectorClient(driver, maxProgressBytes).GetProgress(callContext, connect.NewRequest(&pb.GetProgressRequest{Tag: uint64(tag)}))
		cancel()
		if err == nil {
			return response.Msg.GetProgress()
		}
		if connect.CodeOf(err) != connect.CodeNotFound && ctx.Err() == nil {
			c.config.Logger.Debug("progress request failed", "collector", driver.GetName(), "error", err)
		}
	}
	return nil
}

func (c *Controller) newCollectorClient(collector *pb.CollectorStatus, maxResponseBytes int) hoptracev1connect.CollectorServiceClient {
	return hoptracev1connect.NewCollectorServiceClient(c.config.CollectorClient, "https://"+collector.GetAddress(),
		connect.WithReadMaxBytes(maxResponseBytes), connect.WithAcceptCompression("gzip", nil, nil))
}
