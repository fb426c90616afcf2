package daemon

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

// timeoutDivisor shortens requestReadTimeout for the test.
const timeoutDivisor = 10

// slowService answers after the read deadline, and fails if that has ended the request's context.
type slowService struct {
	hoptracev1connect.UnimplementedTraceServiceHandler
}

func waitPastReadDeadline(ctx context.Context) error {
	time.Sleep(requestReadTimeout/timeoutDivisor + time.Second)
	return ctx.Err()
}

func (slowService) GetTrace(ctx context.Context, _ *connect.Request[pb.GetTraceRequest]) (*connect.Response[pb.GetTraceResponse], error) {
	return connect.NewResponse(&pb.GetTraceResponse{}), waitPastReadDeadline(ctx)
}

func (slowService) WatchTrace(ctx context.Context, _ *connect.Request[pb.WatchTraceRequest], _ *connect.ServerStream[pb.WatchTraceResponse]) error {
	return waitPastReadDeadline(ctx)
}

func TestReadDeadlineEndsStalledBodiesButNotLongWaits(t *testing.T) {
	t.Parallel()
	for _, isHTTP2 := range []bool{false, true} {
		t.Run(fmt.Sprint("HTTP2=", isHTTP2), func(t *testing.T) {
			t.Parallel()
			_, handler := hoptracev1connect.NewTraceServiceHandler(slowService{})
			server := httptest.NewUnstartedServer(nil)
			server.Config, server.EnableHTTP2 = newHTTPServer(handler, slog.New(slog.DiscardHandler)), isHTTP2
			server.Config.ReadTimeout /= timeoutDivisor
			server.StartTLS()
			defer server.Close()

			client := hoptracev1connect.NewTraceServiceClient(server.Client(), server.URL)
			if _, err := client.GetTrace(t.Context(), connect.NewRequest(&pb.GetTraceRequest{Id: "1"})); err != nil {
				t.Errorf("a long poll failed: %v", err)
			}
			stream, err := client.WatchTrace(t.Context(), connect.NewRequest(&pb.WatchTraceRequest{Id: "1"}))
			if err != nil {
				t.Fatal(err)
			}
			if stream.Receive(); stream.Err() != nil {
				t.Errorf("a long watch failed: %v", stream.Err())
			}

			// Without a read deadline the request succeeds when its body ends, after a minute.
			body, bodyWriter := io.Pipe()
			defer bodyWriter.Close()
			go func() { _, _ = bodyWriter.Write([]byte("{}")) }()
			defer time.AfterFunc(time.Minute, func() { _ = bodyWriter.Close() }).Stop()
			response, err := server.Client().Post(server.URL+hoptracev1connect.TraceServiceGetTraceProcedure, "application/json", body)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			if response.StatusCode == http.StatusOK {
				t.Error("a request with a stalled body succeeded, expected a timeout")
			}
		})
	}
}
