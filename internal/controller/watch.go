package controller

import (
	"context"
	"math"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	progressInterval = 500 * time.Millisecond
	// maxProgressAge is longer than a takeover. Older progress gets the notice tracer_unavailable.
	maxProgressAge = 4 * time.Second
)

// WatchTrace sends the trace at once, then with its progress every progressInterval, and last with its verdict.
func (c *Controller) WatchTrace(ctx context.Context, request *connect.Request[pb.WatchTraceRequest], stream *connect.ServerStream[pb.WatchTraceResponse]) error {
	return c.StreamTrace(ctx, request.Msg.GetId(), stream.Send)
}

// StreamTrace is WatchTrace for a caller in this process. It calls send sequentially. The streams of a trace share their
// messages, so send must not modify one. A slow send skips progress, and delays no other stream. The stream ends
// when the caller's token is no longer valid.
func (c *Controller) StreamTrace(ctx context.Context, id string, send func(*pb.WatchTraceResponse) error) error {
	tag, err := c.authorizeTrace(ctx, auth.RoleViewer, id)
	if err != nil {
		return err
	}
	release, err := c.streams.acquire(ctx, tag)
	if err != nil {
		return err
	}
	defer release()
	watch, leave := c.watches.join(tag, c.followTrace)
	defer leave()
	for isFirst, changed := true, watch.started; ; isFirst = false {
		select {
		case <-changed:
		case <-ctx.Done():
			return c.convertError(ctx, ctx.Err())
		}
		update := watch.latest.Load()
		if update.err != nil {
			return c.convertError(ctx, update.err)
		}
		if err := auth.Reauthenticate(ctx); err != nil {
			return err
		}
		trace := update.response.GetTrace()
		if isFirst {
			if err := c.checkTraceTenant(ctx, trace); err != nil {
				return err
			}
			c.auditTrace(ctx, auth.EventTraceRead, trace)
		}
		response, err := c.redactUpdate(ctx, update.response)
		if err != nil {
			return err
		}
		if err := send(response); err != nil || trace.GetVerdict() != nil {
			return err
		}
		changed = update.replaced
	}
}

// followTrace publishes the running trace until it returns the decided one.
func (c *Controller) followTrace(ctx context.Context, tag mark.Tag, publish func(*pb.WatchTraceResponse)) (*pb.Trace, error) {
	// Progress has its own goroutine, so that a slow collector cannot delay the verdict.
	var publisher sync.WaitGroup
	defer publisher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return c.waitForVerdict(ctx, tag, false, math.MaxInt64, func(running *pb.Trace) {
		publisher.Go(func() { c.publishProgress(ctx, running, publish) })
	})
}

// publishProgress repeats the last progress while no collector answers, which also shows that the stream is alive.
func (c *Controller) publishProgress(ctx context.Context, trace *pb.Trace, publish func(*pb.WatchTraceResponse)) {
	publish(&pb.WatchTraceResponse{Trace: trace})
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	var progress *pb.Progress
	answerTime := time.Now()
	for {
		if current := c.fetchProgress(ctx, mark.Tag(trace.GetTag())); current != nil {
			progress, answerTime = current, time.Now()
		} else if time.Since(answerTime) > maxProgressAge {
			outage := &pb.Uncertainty{Reason: pb.InconclusiveReason_tracer_unavailable}
			if progress.GetPhase() != pb.Phase_phase_unspecified {
				outage.Period = &pb.Period{Start: durationpb.New(answerTime.Sub(trace.GetSubmitTime().AsTime()))}
			}
			progress = &pb.Progress{Phase: progress.GetPhase(), Directions: progress.GetDirections(), Notices: []*pb.Uncertainty{outage}}
		}
		publish(&pb.WatchTraceResponse{Trace: trace, Progress: progress})
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
