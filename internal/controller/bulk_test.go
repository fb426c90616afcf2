package controller_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

func TestEachRequestOfCreateTracesHasItsOwnResult(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	earlier, err := server.createTrace(t.Context(), newValidRequest(), "earlier")
	requireNoError(t, err)
	request := connect.NewRequest(&pb.CreateTracesRequest{Requests: []*pb.CreateTraceRequest{
		{Request: newValidRequest()},
		{Request: newRequest("vm-3", "10.0.2.9", "10.0.1.5")},
		{Request: newValidRequest(), IdempotencyKey: "earlier"},
		{},
	}})
	request.Header().Set("Tenant", "tenant-1")
	response, err := server.traces.CreateTraces(t.Context(), request)
	requireNoError(t, err)
	var actual []string
	for _, result := range response.Msg.GetResults() {
		actual = append(actual, fmt.Sprintf("%s,%s,%t,%t", result.GetError().GetCode(), result.GetTrace().GetTenant(), result.GetIsRepeated(), result.GetTrace().GetId() == earlier.GetId()))
	}
	if expected := []string{",tenant-1,false,false", "invalid_argument,,false,false", ",tenant-1,true,true", "invalid_argument,,false,false"}; !slices.Equal(actual, expected) {
		t.Errorf("results = %q, expected %q", actual, expected)
	}

	request.Header().Set("Role", "viewer")
	_, err = server.traces.CreateTraces(t.Context(), request)
	requireError(t, err, connect.CodePermissionDenied, "tracer")
	_, err = server.traces.CreateTraces(t.Context(), connect.NewRequest(&pb.CreateTracesRequest{Requests: slices.Repeat(request.Msg.GetRequests()[:1], 257)}))
	requireError(t, err, connect.CodeInvalidArgument, "requests has 257 elements, expected 1 to 256")
}

func TestWatchVerdictsHasOnlyTheSelectedTraces(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	ctx, cancel := context.WithTimeout(t.Context(), storetest.Timeout)
	defer cancel()
	stream, err := server.traces.WatchVerdicts(ctx, connect.NewRequest(&pb.WatchVerdictsRequest{}))
	requireNoError(t, err)
	defer stream.Close()
	if !stream.Receive() {
		t.Fatal(stream.Err())
	}
	token := stream.Msg().GetResumeToken()
	var ids []string
	for _, request := range []*pb.TraceRequest{newValidRequest(), newRequest("vm-3", "10.0.2.9", "10.0.1.5")} {
		trace, err := server.createTrace(ctx, request, "")
		requireNoError(t, err)
		requireNoError(t, server.commitVerdict(ctx, trace))
		ids = append(ids, trace.GetId())
	}
	for _, test := range []struct {
		request     *pb.WatchVerdictsRequest
		header      http.Header
		expectedIDs []string
	}{
		{&pb.WatchVerdictsRequest{OwnOnly: true}, nil, ids},
		{&pb.WatchVerdictsRequest{OwnOnly: true}, http.Header{"Caller": {"other"}}, nil},
		{&pb.WatchVerdictsRequest{Tenant: "tenant-1"}, nil, ids[:1]},
		{&pb.WatchVerdictsRequest{}, http.Header{"Tenant": {"tenant-2"}}, ids[1:]},
		{&pb.WatchVerdictsRequest{Tenant: "tenant-1"}, http.Header{"Tenant": {"tenant-2"}}, nil},
	} {
		test.request.ResumeToken = token
		request := connect.NewRequest(test.request)
		for name, values := range test.header {
			request.Header()[name] = values
		}
		resumed, err := server.traces.WatchVerdicts(ctx, request)
		requireNoError(t, err)
		if !resumed.Receive() {
			t.Fatal(resumed.Err())
		}
		var actualIDs []string
		for _, trace := range resumed.Msg().GetTraces() {
			if actualIDs = append(actualIDs, trace.GetId()); trace.GetSummary() == "" {
				t.Errorf("trace %s has no summary", trace.GetId())
			}
		}
		if !slices.Equal(actualIDs, test.expectedIDs) {
			t.Errorf("request %v with header %v: IDs = %q, expected %q", test.request, test.header, actualIDs, test.expectedIDs)
		}
		defer resumed.Close()
	}
	mistyped, err := server.traces.WatchVerdicts(ctx, connect.NewRequest(&pb.WatchVerdictsRequest{ResumeToken: token[:20] + "-_" + token[22:]}))
	requireNoError(t, err)
	mistyped.Receive()
	requireError(t, mistyped.Err(), connect.CodeInvalidArgument, "resume_token")
	cancel()
}

func TestBulkClientGetsEveryVerdictAcrossAFailureWithoutSingleCalls(t *testing.T) {
	t.Parallel()
	const traceCount = 40
	server := startWithInventory(t, controller.Config{})
	address, err := url.Parse(server.URL)
	requireNoError(t, err)
	proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(address) }, Transport: server.Client().Transport, FlushInterval: -1}
	var isDown atomic.Bool
	front := startTLSServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if path := request.URL.Path; path != hoptracev1connect.TraceServiceCreateTracesProcedure && path != hoptracev1connect.TraceServiceWatchVerdictsProcedure {
			t.Errorf("the client called %s, expected only the bulk methods", path)
		}
		if isDown.Load() {
			http.Error(writer, "the controller is down", http.StatusServiceUnavailable)
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	api, err := client.New(client.Config{Servers: []string{front.URL}, TLS: front.Client().Transport.(*http.Transport).TLSClientConfig, FailoverDelay: storetest.Timeout})
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), storetest.Timeout)
	defer cancel()
	bulk := api.NewBulk(ctx, true)
	defer bulk.Close()

	traces, errs := make([]*pb.Trace, traceCount), make([]error, traceCount)
	var submissions sync.WaitGroup
	for index := range traces {
		submissions.Go(func() { traces[index], errs[index] = bulk.CreateTrace(ctx, newValidRequest(), fmt.Sprint(index), true) })
	}
	_, err = bulk.CreateTrace(ctx, newRequest("vm-9", "10.0.1.5", "10.0.2.9"), "unknown VM", true)
	requireError(t, err, connect.CodeInvalidArgument, "vm-9")
	submissions.Wait()
	for index, trace := range traces {
		if requireNoError(t, errs[index]); index == traceCount/2 {
			isDown.Store(true)
			front.CloseClientConnections()
		}
		requireNoError(t, server.commitVerdict(ctx, trace))
	}
	isDown.Store(false)
	for _, trace := range traces {
		if decided, err := bulk.WaitForVerdict(ctx, trace); decided.GetId() != trace.GetId() || decided.GetVerdict() == nil {
			t.Errorf("trace = %v with error %v, expected %s with a verdict", decided, err, trace.GetId())
		}
	}
}
