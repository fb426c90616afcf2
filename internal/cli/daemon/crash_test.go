package daemon_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

var (
	crashSeed        = flag.Uint64("crash-seed", 1, "seed of the fault schedule")
	crashRoundCount  = flag.Int("crash-rounds", 8, "number of faults")
	crashMemberCount = flag.Int("crash-members", 3, "number of controllers")
	crashValueBytes  = flag.Int("crash-value-bytes", 100, "size of each written value")
)

// TestAcknowledgedWritesSurviveCrashes kills random sets of controllers under a write load. In
// each round one of the killed controllers may return with an empty or an old disk.
func TestAcknowledgedWritesSurviveCrashes(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, *crashMemberCount)
	random := rand.New(rand.NewPCG(*crashSeed, 0))
	stopWriters := startWriters(cluster)
	var restartDurations []time.Duration
	for round := range *crashRoundCount {
		victims := slices.Clone(cluster.controllers)
		random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
		victims = victims[:1+random.IntN(len(victims))]
		// The pauses let the survivors commit entries that the earlier victims lack.
		for _, victim := range victims {
			time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
			victim.kill()
		}
		damage := damageDisk(t, victims[random.IntN(len(victims))], random.IntN(3))
		startTime := time.Now()
		for _, victim := range victims {
			victim.launchEmbedded()
		}
		waitUntilReady(cluster.controllers...)
		restartDurations = append(restartDurations, time.Since(startTime).Round(time.Millisecond))
		t.Logf("seed %d round %d: %d killed, %s, ready after %s", *crashSeed, round, len(victims), damage, restartDurations[round])
	}
	acknowledgedKeys := stopWriters()
	if len(acknowledgedKeys) == 0 {
		t.Fatal("no write was acknowledged")
	}
	for _, controller := range cluster.controllers {
		expectKeys(t, controller, acknowledgedKeys)
	}
	slices.Sort(restartDurations)
	t.Logf("%d acknowledged keys; restart median %s, maximum %s", len(acknowledgedKeys), restartDurations[len(restartDurations)/2], slices.Max(restartDurations))
}

// damageDisk empties the disk, or exchanges it for the copy saved in an earlier round.
func damageDisk(t *testing.T, node *testNode, kind int) (description string) {
	directory := node.getDataDirectory()
	oldDirectory := directory + ".old"
	if _, err := os.Stat(oldDirectory); kind == 0 {
		return "intact disks"
	} else if err != nil {
		testrequire.NoError(t, os.Rename(directory, oldDirectory))
		return node.name + " has an empty disk"
	}
	testrequire.NoError(t, os.RemoveAll(directory))
	testrequire.NoError(t, os.Rename(oldDirectory, directory))
	return node.name + " has an old disk"
}

func (n *testNode) newStoreClient() *clientv3.Client {
	credentials, err := pki.LoadCredentials(n.cluster.getPath(n.name), pki.RoleController)
	testrequire.NoError(n.cluster.t, err)
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{"https://" + n.host + ":7001"}, TLS: credentials.ClientConfig(credentials.Identity()), Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1, MaxDelay: 50 * time.Millisecond}, MinConnectTimeout: testTimeout,
		})},
	})
	testrequire.NoError(n.cluster.t, err)
	n.cluster.t.Cleanup(func() { client.Close() })
	return client
}

// startWriters writes new keys through every controller until stop is called.
func startWriters(cluster *testCluster) (stop func() (acknowledgedKeys []string)) {
	ctx, cancel := context.WithCancel(cluster.t.Context())
	var group sync.WaitGroup
	keysByWriter := make([][]string, len(cluster.controllers))
	value := strings.Repeat("v", *crashValueBytes)
	for index, controller := range cluster.controllers {
		client := controller.newStoreClient()
		group.Go(func() {
			for sequence := 0; ctx.Err() == nil; sequence++ {
				key := fmt.Sprintf("test/%d/%d", index, sequence)
				requestContext, cancel := context.WithTimeout(ctx, time.Second)
				if _, err := client.Put(requestContext, key, value); err == nil {
					keysByWriter[index] = append(keysByWriter[index], key)
				}
				cancel()
			}
		})
	}
	return func() []string {
		cancel()
		group.Wait()
		return slices.Concat(keysByWriter...)
	}
}

func expectKeys(t *testing.T, controller *testNode, expectedKeys []string) {
	response, err := controller.newStoreClient().Get(t.Context(), "test/", clientv3.WithPrefix(), clientv3.WithKeysOnly())
	testrequire.NoError(t, err)
	storedKeys := map[string]bool{}
	for _, stored := range response.Kvs {
		storedKeys[string(stored.Key)] = true
	}
	if lostKeys := slices.DeleteFunc(slices.Clone(expectedKeys), func(key string) bool { return storedKeys[key] }); len(lostKeys) > 0 {
		t.Errorf("seed %d: %s lacks %d of %d acknowledged keys, such as %s", *crashSeed, controller.name, len(lostKeys), len(expectedKeys), lostKeys[0])
	}
}
