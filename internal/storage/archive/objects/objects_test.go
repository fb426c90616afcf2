package objects_test

import (
	"bytes"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/storage/archive/buckettest"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

const content = "0123456789"

var errMismatch = errors.New("the content differs")

func putFile(t *testing.T, store objects.Store, name string) error {
	return store.Put(t.Context(), name, strings.NewReader(content), int64(len(content)))
}

func readFile(t *testing.T, store objects.Store, name string, offset, size int64) error {
	_, err := store.ReadRange(t.Context(), name, offset, size, func(actual []byte) error {
		if !bytes.HasPrefix([]byte(content[offset:]), actual) {
			return errMismatch
		}
		return nil
	})
	return err
}

type testCluster struct {
	store   *objects.Replicated
	paths   []string
	servers []*httptest.Server
}

// startCluster has a controller for each of reservedBytes, and returns the store of the first.
func startCluster(t *testing.T, reservedBytes ...int64) *testCluster {
	cluster := &testCluster{}
	var peers []string
	for index, reserve := range reservedBytes {
		path := filepath.Join(t.TempDir(), "archive", "segments")
		directory, err := objects.OpenDirectory(path, reserve)
		testrequire.NoError(t, err)
		server := httptest.NewServer(objects.NewHandler(directory))
		t.Cleanup(server.Close)
		cluster.paths, cluster.servers = append(cluster.paths, path), append(cluster.servers, server)
		if index == 0 {
			cluster.store = &objects.Replicated{Local: directory, Client: http.DefaultClient, ListPeers: func() []string { return peers }}
		} else {
			peers = append(peers, server.URL)
		}
	}
	return cluster
}

func checkStore(t *testing.T, store objects.Store) {
	testrequire.NoError(t, errors.Join(putFile(t, store, "a"), putFile(t, store, "a"), putFile(t, store, "b"), readFile(t, store, "a", 3, 4)))
	for description, err := range map[string]error{
		"an absent file": readFile(t, store, "c", 0, 1), "a range past the end": readFile(t, store, "a", 8, 5), "a range after the end": readFile(t, store, "a", 10, 5),
	} {
		if !errors.Is(err, objects.ErrLost) {
			t.Errorf("error = %v for %s, expected ErrLost", err, description)
		}
	}
	testrequire.NoError(t, store.Sweep(t.Context(), func(name string) bool { return name == "a" }))
	if files, err := store.List(t.Context()); err != nil || !slices.Equal(files, []objects.Object{{Name: "b", Size: 10}}) {
		t.Errorf("files = %v, error = %v, expected b alone", files, err)
	}
}

func TestSingleController(t *testing.T) { checkStore(t, startCluster(t, 0).store) }

func TestBucket(t *testing.T) {
	server, err := buckettest.Start(t.Context(), t.TempDir())
	if errors.Is(err, exec.ErrNotFound) {
		t.Skip(err)
	}
	testrequire.NoError(t, err)
	defer server.Stop()
	bucket, err := objects.NewBucket(server.Config)
	testrequire.NoError(t, err)
	checkStore(t, bucket)
	server.Stop()
	if err := readFile(t, bucket, "b", 0, 1); !errors.Is(err, objects.ErrUnavailable) || errors.Is(err, objects.ErrLost) {
		t.Errorf("error = %v without a server, expected ErrUnavailable", err)
	}
}

func TestVersionedBucketKeepsNoRemovedFile(t *testing.T) {
	server, err := buckettest.Start(t.Context(), t.TempDir())
	if errors.Is(err, exec.ErrNotFound) {
		t.Skip(err)
	}
	testrequire.NoError(t, err)
	defer server.Stop()
	bucket, err := objects.NewBucket(server.Config)
	testrequire.NoError(t, err)
	testrequire.NoError(t, errors.Join(putFile(t, bucket, "a"), server.EnableVersioning(t.Context())))
	expectVersions := func(expected ...string) {
		t.Helper()
		if names, err := server.ListVersions(t.Context()); err != nil || !slices.Equal(names, expected) {
			t.Errorf("versions = %v, error = %v, expected %v", names, err, expected)
		}
	}
	checkStore(t, bucket)
	expectVersions("b")

	for _, name := range []string{"garbage", "needed"} {
		testrequire.NoError(t, errors.Join(putFile(t, bucket, name), server.HideObject(t.Context(), name)))
	}
	testrequire.NoError(t, bucket.EraseDeleted(t.Context(), func(name string) bool { return name != "needed" }))
	expectVersions("b", "needed", "needed")
}

func TestNewBucketNamesWhatIsWrong(t *testing.T) {
	emptyFile := filepath.Join(t.TempDir(), "credentials")
	testrequire.NoError(t, os.WriteFile(emptyFile, []byte("[default]\n"), 0o600))
	for address, expectedText := range map[string]string{
		"s3://bucket/prefix": "expected https://HOST", "https://127.0.0.1": "expected https://HOST",
		"https://user:secret@127.0.0.1/bucket": "has credentials", "https://127.0.0.1/bucket": "lacks aws_access_key_id",
	} {
		_, err := objects.NewBucket(objects.BucketConfig{URL: address, CredentialsFile: emptyFile})
		if err == nil || !strings.Contains(err.Error(), expectedText) || strings.Contains(err.Error(), ":secret") {
			t.Errorf("error = %v for %s, expected %q", err, address, expectedText)
		}
	}
}

func TestPutNeedsAMajority(t *testing.T) {
	const full = math.MaxInt64
	for _, test := range []struct {
		reservedBytes []int64
		isStored      bool
	}{
		{[]int64{0, 0, full}, true}, {[]int64{full, 0, 0}, true}, {[]int64{0, full, full}, false},
		{[]int64{0, full}, false}, {[]int64{0, 0, full, full}, false}, {[]int64{0, full, 0, full, 0}, true},
	} {
		if err := putFile(t, startCluster(t, test.reservedBytes...).store, "a"); (err == nil) != test.isStored {
			t.Errorf("error = %v with reserves %v, expected stored = %t", err, test.reservedBytes, test.isStored)
		}
	}
}

func TestAFileIsLostOnlyIfEveryControllerSaysSo(t *testing.T) {
	cluster := startCluster(t, 0, 0, 0)
	for index, text := range []string{"01234xxxxx", "012", content} {
		testrequire.NoError(t, os.WriteFile(filepath.Join(cluster.paths[index], "a"), []byte(text), 0o600))
	}
	testrequire.NoError(t, readFile(t, cluster.store, "a", 0, 10))
	if !cluster.store.Local.IsDamaged("a") {
		t.Error("the corrupt local copy is not marked as damaged")
	}
	testrequire.NoError(t, os.Remove(filepath.Join(cluster.paths[2], "a")))
	if err := readFile(t, cluster.store, "a", 0, 10); !errors.Is(err, objects.ErrLost) || errors.Is(err, objects.ErrUnavailable) {
		t.Errorf("error = %v, expected ErrLost", err)
	}
	cluster.servers[2].Close()
	if err := readFile(t, cluster.store, "a", 0, 10); errors.Is(err, objects.ErrLost) || !errors.Is(err, objects.ErrUnavailable) || !errors.Is(err, errMismatch) {
		t.Errorf("error = %v with a controller down, expected ErrUnavailable and the mismatch", err)
	}
}

func TestListFailsIfAControllerDoesNotAnswer(t *testing.T) {
	cluster := startCluster(t, 0, 0, 0)
	testrequire.NoError(t, os.WriteFile(filepath.Join(cluster.paths[2], "a"), []byte(content), 0o600))
	if files, err := cluster.store.List(t.Context()); err != nil || !slices.Equal(files, []objects.Object{{Name: "a", Size: 10}}) {
		t.Errorf("files = %v, error = %v, expected the file of the third controller", files, err)
	}
	cluster.servers[2].Close()
	if files, err := cluster.store.List(t.Context()); !errors.Is(err, objects.ErrUnavailable) {
		t.Errorf("files = %v, error = %v with a controller down, expected ErrUnavailable", files, err)
	}
}

func TestNamesStayInsideTheDirectory(t *testing.T) {
	cluster := startCluster(t, 0, 0, 0)
	for _, name := range []string{"../a", "..%2Fa", ".a", ""} {
		if err := putFile(t, cluster.store, name); err == nil {
			t.Errorf("the name %q was accepted", name)
		}
	}
}
