package client

import (
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestAnEarlierControllerCannotIgnoreAField(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	// Such a controller refuses unknown fields only in JSON.
	cluster.setBehavior(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.Contains(request.Header.Get("Content-Type"), "json") {
			refuseWith(connect.CodeInvalidArgument, "")(writer, request, next)
		} else {
			next.ServeHTTP(writer, request)
		}
	}, 0, 1, 2)
	client, ctx := cluster.connect(t), newContext(t)
	_, traceErr := client.CreateTrace(ctx, &pb.TraceRequest{Vm: "denied", Filter: &pb.PacketFilter{MinSize: 1400}}, "")
	_, listErr := client.ListTraces(ctx, &pb.ListTracesRequest{Note: "absent"})
	if connect.CodeOf(traceErr) != connect.CodeInvalidArgument || connect.CodeOf(listErr) != connect.CodeInvalidArgument {
		t.Errorf("the errors are %v and %v, expected invalid_argument for both", traceErr, listErr)
	}
	_, err := client.CreateTrace(ctx, &pb.TraceRequest{Vm: "denied", Note: "known"}, "")
	testrequire.NoError(t, err)
}
