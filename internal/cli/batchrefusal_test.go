package cli

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

// lateRefusalService refuses the first submission for the VM mtu, and delays that answer until it has given another trace's verdict.
type lateRefusalService struct {
	*apitest.Service
	hasRefused           atomic.Bool
	refusing, decided    chan struct{}
	closeDecidedOnlyOnce sync.Once
}

func (s *lateRefusalService) CreateTrace(ctx context.Context, request *connect.Request[pb.CreateTraceRequest]) (*connect.Response[pb.CreateTraceResponse], error) {
	if request.Msg.GetRequest().GetVm() != "mtu" || s.hasRefused.Swap(true) {
		return s.Service.CreateTrace(ctx, request)
	}
	close(s.refusing)
	<-s.decided
	time.Sleep(100 * time.Millisecond) // It only makes it likely that the client has read the verdict.
	return nil, connect.NewError(connect.CodeResourceExhausted, errors.New("1 trace is running"))
}

func (s *lateRefusalService) GetTrace(ctx context.Context, request *connect.Request[pb.GetTraceRequest]) (*connect.Response[pb.GetTraceResponse], error) {
	<-s.refusing
	defer s.closeDecidedOnlyOnce.Do(func() { close(s.decided) })
	return s.Service.GetTrace(ctx, request)
}

func TestBatchRetriesARefusalThatPrecedesItsLastVerdict(t *testing.T) {
	_, handler := hoptracev1connect.NewTraceServiceHandler(&lateRefusalService{Service: apitest.NewService(), refusing: make(chan struct{}), decided: make(chan struct{})})
	useServer(t, auth.NewMiddleware(handler, apitest.Authenticator{}))
	runWithInput(t.Context(), "vm,flow\ndenied,"+exampleFlow+"\nmtu,"+exampleFlow+"\n", "batch", "-").assert(t, exitDropped)
}
