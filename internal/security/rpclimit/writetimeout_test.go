package rpclimit_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/security/rpclimit"
)

func TestStreamEndsWhenItsClientDoesNotRead(t *testing.T) {
	for _, isHTTP2 := range []bool{false, true} {
		writeErrors := make(chan error, 1)
		server := httptest.NewUnstartedServer(rpclimit.LimitWriteTime(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			var err error
			for data := make([]byte, 1<<16); err == nil; writer.(http.Flusher).Flush() {
				_, err = writer.Write(data)
			}
			writeErrors <- err
		}), time.Second))
		server.EnableHTTP2 = isHTTP2
		server.StartTLS()
		response, err := server.Client().Get(server.URL)
		if err != nil {
			t.Fatal(err)
		}
		select {
		case err := <-writeErrors:
			t.Logf("HTTP/2 %t: %v", isHTTP2, err)
		case <-time.After(time.Minute):
			t.Errorf("HTTP/2 %t: the handler is still writing, expected a timeout", isHTTP2)
		}
		_ = response.Body.Close() // The stream has failed.
		server.Close()
	}
}
