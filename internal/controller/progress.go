package controller

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/store"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

const (
	progressTimeout  = time.Second
	maxProgressBytes = 4 << 20
	// driverCount is the number of collectors that may drive a trace: its owner and the next in rank.
	driverCount = 2
)

// fetchProgress returns nil if neither collector that may drive the trace has its progress.
func (c *Controller) fetchProgress(ctx context.Context, tag mark.Tag) *pb.Progress {
	if c.config.CollectorClient == nil {
		return nil
	}
	collectors := c.roster.ListCollectors()
	names := make([]string, len(collectors))
	for index, collector := range collectors {
		names[index] = collector.GetName()
	}
	for _, name := range store.RankCollectors(tag, names)[:min(driverCount, len(names))] {
		address := collectors[slices.Index(names, name)].GetAddress()
		client := hoptracev1connect.NewCollectorServiceClient(c.config.CollectorClient, "https://"+address,
			connect.WithReadMaxBytes(maxProgressBytes), connect.WithAcceptCompression("gzip", nil, nil))
		callContext, cancel := context.WithTimeout(ctx, progressTimeout)
		response, err := client.GetProgress(callContext, connect.NewRequest(&pb.GetProgressRequest{Tag: uint64(tag)}))
		cancel()
		if err == nil {
			return response.Msg.GetProgress()
		}
		if connect.CodeOf(err) != connect.CodeNotFound && ctx.Err() == nil {
			c.config.Logger.Debug("progress request failed", "collector", name, "error", err)
		}
	}
	return nil
}
