package daemon_test

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// startExternalEtcd starts an etcd on port 7001 of host. It has its own authority, and accepts the clients of trustedFile, or all if that is empty.
func (c *testCluster) startExternalEtcd(host, trustedFile string, options ...grpc.ServerOption) *embed.Etcd {
	c.run("certs init --ca-directory etcd-ca")
	return c.startEtcdOfAuthority("etcd-ca", host, trustedFile, options...)
}

func (c *testCluster) startEtcdOfAuthority(authorityDirectory, host, trustedFile string, options ...grpc.ServerOption) *embed.Etcd {
	c.run("certs issue --ca-directory " + authorityDirectory + " --role controller --name etcd --output-directory etcd --host " + host)
	config := embed.NewConfig()
	config.Dir, config.EnableGRPCGateway, config.GRPCAdditionalServerOptions = c.t.TempDir(), false, options
	config.ListenPeerUrls = types.URLs{{Scheme: "http", Host: host + ":7002"}}
	config.ListenClientUrls = types.URLs{{Scheme: "https", Host: host + ":7001"}}
	config.AdvertisePeerUrls, config.AdvertiseClientUrls = config.ListenPeerUrls, config.ListenClientUrls
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	config.ClientTLSInfo = transport.TLSInfo{CertFile: c.getPath("etcd/node.pem"), KeyFile: c.getPath("etcd/node-key.pem")}
	if trustedFile != "" {
		config.ClientTLSInfo.TrustedCAFile = c.getPath(trustedFile)
	}
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	etcd, err := embed.StartEtcd(config)
	testrequire.NoError(c.t, err)
	c.t.Cleanup(etcd.Close)
	return etcd
}

func (n *testNode) listExternalEtcdArguments() []string {
	return []string{
		"--store-endpoints", n.host + ":7001", "--store-ca-file", "etcd-ca/ca.pem", "--store-address", n.host + ":7003",
		"--data-directory", n.getDataDirectory(), "--initial-cluster", "c0=" + n.host + ":7004",
	}
}

func TestEtcdThatAdmitsCollectorsIsRefused(t *testing.T) {
	t.Parallel()
	for trustedFile, expectedMessage := range map[string]string{"": "asks for no client certificate", "c0/ca.pem": "which certifies collectors"} {
		cluster := newTestCluster(t)
		controller := cluster.defineController()
		cluster.startExternalEtcd(controller.host, trustedFile)
		cluster.expectFailure(fmt.Sprintf("controller --certificate-directory c0 --token-file tokens --api-address %s:7443 %s",
			controller.host, strings.Join(controller.listExternalEtcdArguments(), " ")), expectedMessage)
	}
}

func TestSpaceAlarmOfExternalEtcdIsExported(t *testing.T) {
	t.Parallel()
	checkSizeAndSpaceAlarm(t)
}

// etcd 3.6 answers so to an account without the role root. The metrics of etcd are global, so the test is not parallel.
func TestSizeOfAnExternalEtcdThatDeniesItsStatusIsExported(t *testing.T) {
	checkSizeAndSpaceAlarm(t, grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if info.FullMethod == etcdserverpb.Maintenance_Status_FullMethodName {
			return nil, rpctypes.ErrGRPCPermissionDenied
		}
		return handle(ctx, request)
	}))
}

func checkSizeAndSpaceAlarm(t *testing.T, options ...grpc.ServerOption) {
	cluster := newTestCluster(t)
	controller := cluster.defineController()
	etcd := cluster.startExternalEtcd(controller.host, "ca/ca.pem", options...).Server
	controller.launch(controller.listExternalEtcdArguments()...)
	waitUntilReady(controller)
	sizePattern := regexp.MustCompile(`\nhoptrace_controller_store_used_bytes [1-9]`)
	testrequire.WaitUntil(t, testTimeout, "the metrics have the store's size", func() bool { return sizePattern.MatchString(controller.getMonitoringPage("/metrics")) })
	for index, action := range []etcdserverpb.AlarmRequest_AlarmAction{etcdserverpb.AlarmRequest_ACTIVATE, etcdserverpb.AlarmRequest_DEACTIVATE} {
		for range 2 - index { // Concurrent writes each raise the alarm, and one request disarms it.
			_, err := etcd.Alarm(t.Context(), &etcdserverpb.AlarmRequest{Action: action, MemberID: uint64(etcd.MemberID()), Alarm: etcdserverpb.AlarmType_NOSPACE})
			testrequire.NoError(t, err)
		}
		expected := fmt.Sprintf("\nhoptrace_store_out_of_space %d\n", 1-index)
		testrequire.WaitUntil(t, testTimeout, "the metrics have"+expected, func() bool { return strings.Contains(controller.getMonitoringPage("/metrics"), expected) })
	}
}

func TestEtcdWithAControllersCertificateIsChecked(t *testing.T) {
	t.Parallel()
	for trustedFile, expectedMessage := range map[string]string{"": "asks for no client certificate", "c0/ca.pem": "which certifies collectors", "ca/ca.pem": ""} {
		cluster := newTestCluster(t)
		controller := cluster.defineController()
		cluster.startEtcdOfAuthority("ca", controller.host, trustedFile)
		arguments := strings.Replace(strings.Join(controller.listExternalEtcdArguments(), " "), "--store-ca-file etcd-ca/ca.pem", "", 1)
		if expectedMessage == "" {
			controller.launch(strings.Fields(arguments)...)
			waitUntilReady(controller)
			controller.kill()
		} else {
			cluster.expectFailure(fmt.Sprintf("controller --certificate-directory c0 --token-file tokens --api-address %s:7443 %s", controller.host, arguments), expectedMessage)
		}
	}
}
