package controller

import (
	"net/http"
	"runtime"

	"github.com/curiocloud/hoptrace/internal/security/auth"
)

// yieldBatchRequests starts the requests of batch tokens one at a time, each after the goroutines that were ready to run.
// Go's scheduler has no priorities, so a flood would otherwise delay Raft, the commits and interactive requests by as much
// as itself, even if it is refused. With CPU time to spare a request does not wait. See journal/classes.md.
func yieldBatchRequests(next http.Handler) http.Handler {
	slot := make(chan struct{}, 1)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if caller, _ := auth.FromContext(request.Context()); caller.Class == auth.ClassBatch {
			select {
			case slot <- struct{}{}:
				runtime.Gosched()
				<-slot
			case <-request.Context().Done():
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}
