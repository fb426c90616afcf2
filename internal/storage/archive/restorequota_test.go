package archive_test

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
)

func TestRestoreCanBeRepeatedWithinTheQuotaAndEndsBeyondIt(t *testing.T) {
	t.Parallel()
	source := startNode(t)
	for range 20 {
		source.applyUpdates(source.createTrace(), newVerdictUpdate(false, 200<<10))
	}
	backup := source.createBackup()
	restore := func(node *testNode, content []byte) error {
		ctx, cancel := context.WithTimeout(t.Context(), storetest.Timeout)
		defer cancel()
		_, err := node.Restore(ctx, bytes.NewReader(content))
		node.etcd.Server.KV().Commit()
		return err
	}
	startWithQuota := func(quotaBytes int64) *testNode {
		config := storetest.NewConfig(t)
		config.QuotaBackendBytes = quotaBytes
		node := newCluster(t, config, 1, archive.Config{CompactsHistory: true}).nodes[0]
		node.start()
		return node
	}
	s := startWithQuota(12 << 20)
	for range 3 {
		if err := restore(s, backup[:len(backup)-10]); !errors.Is(err, archive.ErrInvalidBackup) {
			t.Fatalf("a truncated backup: error = %v, expected ErrInvalidBackup", err)
		}
	}
	if err := restore(s, backup); err != nil {
		t.Errorf("the intact backup: %v", err)
	}
	if err := restore(startWithQuota(1<<20), backup); !errors.Is(err, store.ErrNoSpace) {
		t.Errorf("a backup beyond the quota: error = %v, expected ErrNoSpace", err)
	}
}
