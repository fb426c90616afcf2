package rpclimit

import (
	"net/http"
	"time"
)

// StreamWriteTimeout is how long the client of a progress stream may accept no data.
const StreamWriteTimeout = 30 * time.Second

// LimitWriteTime fails the response of next when timeout has passed since its latest write began. A client that stops
// reading then cannot keep a stream open. next must write more often than that, once it has begun to.
func LimitWriteTime(next http.Handler, timeout time.Duration) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(timedWriter{writer, http.NewResponseController(writer), timeout}, request)
	})
}

type timedWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
	timeout    time.Duration
}

func (w timedWriter) Write(data []byte) (int, error) {
	_ = w.controller.SetWriteDeadline(time.Now().Add(w.timeout)) // Fails only if the connection is closed or has no deadlines.
	return w.ResponseWriter.Write(data)
}

// FlushError serves http.ResponseController, and Flush serves package connect.
func (w timedWriter) FlushError() error { return w.controller.Flush() }

func (w timedWriter) Flush() {
	_ = w.FlushError() // The next write returns the error.
}
