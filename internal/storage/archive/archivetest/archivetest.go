// Package archivetest runs archives for tests.
package archivetest

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// Interval is the default archive.Config.Interval of Start.
const Interval = 50 * time.Millisecond

// sharedObjects has an objects.Store for each running test.
var sharedObjects sync.Map

// GetObjects returns the directory that the archives of t share, like a bucket.
func GetObjects(t testing.TB) objects.Store {
	if _, found := sharedObjects.Load(t); !found {
		directory, err := objects.OpenDirectory(t.TempDir(), 0)
		testrequire.NoError(t, err)
		sharedObjects.LoadOrStore(t, &objects.Replicated{Local: directory, ListPeers: func() []string { return nil }})
		t.Cleanup(func() { sharedObjects.Delete(t) })
	}
	shared, _ := sharedObjects.Load(t)
	return shared.(objects.Store)
}

// Start runs an archive until the test ends or stop is called. Only config.Store is required.
func Start(t testing.TB, config archive.Config) (started *archive.Archive, stop func()) {
	t.Helper()
	if config.Objects == nil {
		config.Objects = GetObjects(t)
	}
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	config.Name, config.Interval = cmp.Or(config.Name, rand.Text()), cmp.Or(config.Interval, Interval)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	started, err := archive.Open(config)
	testrequire.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var goroutine sync.WaitGroup
	goroutine.Go(func() { started.Run(ctx) })
	stop = func() {
		cancel()
		goroutine.Wait()
	}
	t.Cleanup(stop)
	return started, stop
}
