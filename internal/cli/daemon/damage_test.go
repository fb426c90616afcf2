package daemon_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestOnlyControllerCorrectsAFlippedBitInEachKey(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	controller := cluster.defineController()
	controller.launchEmbedded()
	waitUntilReady(controller)
	cluster.importInventory()
	submit := func() string {
		return traceIDPattern.FindStringSubmatch(cluster.run("trace --vm vm-1 --no-wait -o json --idempotency-key first --flow", "tcp 10.0.1.5:51514 -> 10.0.2.9:443"))[1]
	}
	expectedID := submit()
	controller.terminate()

	paths, _ := filepath.Glob(filepath.Join(cluster.directory, "*", "member", "snap", "db")) // The pattern is valid.
	if len(paths) != 1 {
		t.Fatalf("databases = %v, expected one", paths)
	}
	content, err := os.ReadFile(paths[0])
	testrequire.NoError(t, err)
	for _, match := range regexp.MustCompile(`hoptrace/(1/(log|archive|inventory|generation|bucket)|tag-|checksum-)`).FindAllIndex(content, -1) {
		content[match[1]-1] ^= 2
	}
	testrequire.NoError(t, os.WriteFile(paths[0], content, 0o600))
	controller.launchEmbedded()
	waitUntilReady(controller)
	if id := submit(); id != expectedID {
		t.Errorf("the idempotency key gives the ID %s, expected %s", id, expectedID)
	}
}
