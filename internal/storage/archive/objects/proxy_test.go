package objects_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/archive/buckettest"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestTheResponseOfAProxyProvesNoLoss(t *testing.T) {
	server, err := buckettest.Start(t.Context(), t.TempDir())
	if errors.Is(err, exec.ErrNotFound) {
		t.Skip(err)
	}
	testrequire.NoError(t, err)
	defer server.Stop()
	target, err := url.Parse(server.Config.URL)
	testrequire.NoError(t, err)
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: target.Scheme, Host: target.Host})
	var handler atomic.Pointer[http.HandlerFunc]
	handler.Store(new(http.HandlerFunc(forward.ServeHTTP)))
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { (*handler.Load())(writer, request) }))
	defer proxy.Close()
	config := server.Config
	config.URL = proxy.URL + target.Path
	bucket, err := objects.NewBucket(config)
	testrequire.NoError(t, err)
	testrequire.NoError(t, errors.Join(putFile(t, bucket, "a"), bucket.Put(t.Context(), "corrupt", strings.NewReader("xxxx"), 4)))
	if err := readFile(t, bucket, "corrupt", 0, 4); !errors.Is(err, objects.ErrLost) || !errors.Is(err, errMismatch) {
		t.Errorf("error = %v for a corrupt object, expected ErrLost and the mismatch", err)
	}
	servePage := func(page string) http.HandlerFunc {
		return func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			_, _ = writer.Write([]byte(page))
		}
	}
	for description, respond := range map[string]http.HandlerFunc{
		"a plain 404": http.NotFound, "a short page": servePage("<p/>"), "a page of the expected size": servePage("<p>123</p>"),
		"a long page": servePage("<html><body>Maintenance</body></html>"),
	} {
		for _, forwardsListings := range []bool{false, true} {
			handler.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if forwardsListings && request.URL.Query().Has("list-type") {
					forward.ServeHTTP(writer, request)
				} else {
					respond(writer, request)
				}
			})))
			errs := map[string]error{"read": readFile(t, bucket, "a", 0, 10), "put": putFile(t, bucket, "b")}
			if !forwardsListings {
				_, errs["list"] = bucket.List(t.Context())
			}
			for operation, err := range errs {
				if !errors.Is(err, objects.ErrUnavailable) || errors.Is(err, objects.ErrLost) {
					t.Errorf("%s with %s: error = %v, expected ErrUnavailable", operation, description, err)
				}
			}
		}
	}
}

func TestAStalledResponseEnds(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		_, _ = writer.Write([]byte(content[:9]))
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}))
	t.Cleanup(server.Close)
	config := objects.BucketConfig{URL: server.URL + "/bucket", Region: "region", CredentialsFile: filepath.Join(t.TempDir(), "credentials")}
	testrequire.NoError(t, os.WriteFile(config.CredentialsFile, []byte("[default]\naws_access_key_id = user\naws_secret_access_key = password\n"), 0o600))
	bucket, err := objects.NewBucket(config)
	testrequire.NoError(t, err)
	local, err := objects.OpenDirectory(t.TempDir(), 0)
	testrequire.NoError(t, err)
	for _, store := range []objects.Store{bucket, &objects.Replicated{Local: local, Client: server.Client(), ListPeers: func() []string { return []string{server.URL} }}} {
		t.Run(fmt.Sprintf("%T", store), func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := store.ReadRange(ctx, "a", 0, 10, func([]byte) error { return nil }); !errors.Is(err, objects.ErrUnavailable) || ctx.Err() != nil {
				t.Errorf("error = %v, expected ErrUnavailable before the caller's timeout", err)
			}
		})
	}
}
