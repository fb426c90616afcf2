package controller

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestSmallUpdatesWaitBeyondTheLimitOfLargeOnes(t *testing.T) {
	const requestCount = 4 * maxDecodingUpdateCount
	small := &pb.UpdateInventoryRequest{Put: &pb.InventoryEntries{Nics: []*pb.NIC{{Vm: "vm-1", Name: "eth0"}}}}
	if large := (&pb.UpdateInventoryRequest{ExpectedNics: make([]*pb.NIC, 1000)}); !isSmallUpdate(small) || isSmallUpdate(large) {
		t.Errorf("isSmallUpdate is %t for one NIC and %t for 1000", isSmallUpdate(small), isSmallUpdate(large))
	}
	var arrivals, requests sync.WaitGroup
	arrivals.Add(requestCount)
	handler := limitConcurrency(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		releaseSlot(request.Context())
		arrivals.Done()
		arrivals.Wait() // It returns only if all requests are in the handler at once.
	}), maxDecodingUpdateCount)
	for range requestCount {
		requests.Go(func() {
			handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil))
		})
	}
	requests.Wait()
}
