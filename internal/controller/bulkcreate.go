package controller

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

const maxBulkRequestCount = 256

// CreateTraces is CreateTrace for each of the requests, all at once. Each is admitted, audited and counted by itself.
func (c *Controller) CreateTraces(ctx context.Context, request *connect.Request[pb.CreateTracesRequest]) (*connect.Response[pb.CreateTracesResponse], error) {
	if err := c.requireAuditedRole(ctx, auth.RoleTracer, "new traces"); err != nil {
		return nil, err
	}
	requests := request.Msg.GetRequests()
	if len(requests) == 0 || len(requests) > maxBulkRequestCount {
		return nil, newInvalidArgument("requests has %d elements, expected 1 to %d", len(requests), maxBulkRequestCount)
	}
	results, startTime := make([]*pb.CreateTraceResult, len(requests)), time.Now()
	var creations sync.WaitGroup
	for index, single := range requests {
		creations.Go(func() {
			response, err := callRecovering(c, func() (*connect.Response[pb.CreateTraceResponse], error) {
				return c.CreateTrace(ctx, connect.NewRequest(single))
			})
			c.metrics.observeCall(hoptracev1connect.TraceServiceCreateTraceProcedure, startTime, err)
			if err != nil {
				results[index] = &pb.CreateTraceResult{Error: describeError(err)}
			} else {
				results[index] = &pb.CreateTraceResult{Trace: response.Msg.GetTrace(), IsRepeated: response.Msg.GetIsRepeated()}
			}
		})
	}
	creations.Wait()
	return connect.NewResponse(&pb.CreateTracesResponse{Results: results}), nil
}

func describeError(err error) *pb.RequestError {
	described := &pb.RequestError{Code: connect.CodeOf(err).String(), Message: err.Error()}
	if coded, hasCode := errors.AsType[*connect.Error](err); hasCode {
		seconds, _ := strconv.ParseUint(coded.Meta().Get("Retry-After"), 10, 32) // It is 0 without the header.
		described.Message, described.RetryAfterSeconds = coded.Message(), uint32(seconds)
	}
	return described
}
