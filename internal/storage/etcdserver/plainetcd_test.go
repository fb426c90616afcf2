package etcdserver

import (
	"os"
	"strings"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.uber.org/zap"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// TestPlainEtcdLosesAcknowledgedWrites shows the failure that the disk guard exists for.
// TestGuardKeepsAcknowledgedWrites runs the same schedule with the guard.
func TestPlainEtcdLosesAcknowledgedWrites(t *testing.T) {
	t.Parallel()
	for _, diskKind := range []string{"empty", "old"} {
		t.Run(diskKind, func(t *testing.T) {
			t.Parallel()
			configs := newPlainConfigs(t)
			survivor, damaged, lagging := startPlainEtcd(t, configs[0]), startPlainEtcd(t, configs[1]), startPlainEtcd(t, configs[2])
			client := v3client.New(survivor.Server)
			defer client.Close()
			putKeys(t, client, 0, 100)
			for _, member := range []*embed.Etcd{damaged, lagging} {
				retryRequest(t, member.Server.LinearizableReadNotify)
			}
			stopPlainEtcd(damaged)
			restoreOldDisk := saveDirectory(t, configs[1].Dir)
			damaged = startPlainEtcd(t, configs[1])
			stopPlainEtcd(lagging)
			putKeys(t, client, 100, 100)
			stopPlainEtcd(survivor)
			stopPlainEtcd(damaged)

			if diskKind == "old" {
				restoreOldDisk()
			} else {
				testrequire.NoError(t, os.RemoveAll(configs[1].Dir))
			}
			damaged, lagging = startPlainEtcd(t, configs[1]), startPlainEtcd(t, configs[2])
			defer stopPlainEtcd(damaged)
			defer stopPlainEtcd(lagging)
			laggingClient := v3client.New(lagging.Server)
			defer laggingClient.Close()
			if keyCount := countKeys(t, laggingClient); keyCount != 100 {
				t.Fatalf("a linearizable read returned %d of 200 acknowledged keys, expected plain etcd to keep only 100", keyCount)
			}
		})
	}
}

func newPlainConfigs(t *testing.T) []*embed.Config {
	var configs []*embed.Config
	var pairs []string
	for _, name := range []string{"survivor", "damaged", "lagging"} {
		host := newLoopbackHost()
		config := embed.NewConfig()
		config.Name, config.Dir = name, t.TempDir()
		config.ListenPeerUrls = types.URLs{{Scheme: "http", Host: host + ":7002"}}
		config.ListenClientUrls = types.URLs{{Scheme: "http", Host: host + ":7001"}}
		config.AdvertisePeerUrls, config.AdvertiseClientUrls = config.ListenPeerUrls, config.ListenClientUrls
		config.TickMs, config.ElectionMs = uint(heartbeatInterval.Milliseconds()), uint(electionTimeout.Milliseconds())
		config.EnableGRPCGateway = false
		config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
		configs = append(configs, config)
		pairs = append(pairs, name+"="+config.ListenPeerUrls[0].String())
	}
	for _, config := range configs {
		config.InitialCluster = strings.Join(pairs, ",")
	}
	return configs
}

func startPlainEtcd(t *testing.T, config *embed.Config) *embed.Etcd {
	member, err := embed.StartEtcd(config)
	testrequire.NoError(t, err)
	return member
}

func stopPlainEtcd(member *embed.Etcd) {
	member.Server.HardStop()
	member.Close()
}
