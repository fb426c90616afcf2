package runner

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestSlowFinalReadIsNoLostTrace(t *testing.T) {
	var delay atomic.Int64
	handler := apitest.NewService().NewHandler()
	server := apitest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(time.Duration(delay.Load()))
		handler.ServeHTTP(writer, request)
	}))
	api, err := client.New(client.Config{
		Servers: []string{server.URL}, TLS: server.Client().Transport.(*http.Transport).TLSClientConfig, Token: apitest.ViewerToken, RetryTimeout: time.Minute,
	})
	testrequire.NoError(t, err)
	clients := &workload{Lab: &Lab{api: api, clock: ledger.NewClock(0)}}
	isReadAfterEndTime := func() bool {
		record := &history.Trace{}
		clients.readFinalTrace(t.Context(), record, apitest.NewExamples()[0].GetId(), 0)
		return record.Final != nil
	}
	testrequire.WaitUntil(t, time.Minute, "a read without a delay is answered", isReadAfterEndTime)
	if delay.Store(int64(2 * readTimeout)); !isReadAfterEndTime() {
		t.Errorf("a read with a delay of %s left no final trace", 2*readTimeout)
	}
}
