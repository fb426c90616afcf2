package client

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

func TestBindNeedsNoArchive(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.setBehavior(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		var list pb.ListTracesRequest
		body, err := io.ReadAll(request.Body)
		if err != nil || proto.Unmarshal(body, &list) != nil || !list.GetRunningOnly() {
			refuseWith(connect.CodeUnavailable, "")(writer, request, next)
			return
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		next.ServeHTTP(writer, request)
	}, 0, 1, 2)
	_, err := Bind(newContext(t), cluster.connect(t), hoptracev1connect.NewInventoryServiceClient)
	testrequire.NoError(t, err)
}
