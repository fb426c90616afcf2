package daemon_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/curiocloud/hoptrace/agent/agenttls"
	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

// revokeKey revokes the key in directory, and gives the new ca.pem to node.
func (c *testCluster) revokeKey(directory string, node *testNode) {
	c.run("certs revoke --ca-directory ca " + directory)
	bundle, err := os.ReadFile(c.getPath("ca/ca.pem"))
	testrequire.NoError(c.t, err)
	c.writeFile(node.name+"/ca.pem", string(bundle))
}

func (n *testNode) waitForLog(expectedText string) {
	testrequire.WaitUntil(n.cluster.t, testTimeout, n.name+" logs "+expectedText, func() bool {
		log, err := os.ReadFile(n.cluster.getPath(n.name + ".log"))
		return err == nil && strings.Contains(string(log), expectedText)
	})
}

func TestCollectorHasNoAccessToEtcdAndNoSessionOnceRevoked(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	controller := cluster.controllers[0]
	cluster.importInventory()
	cluster.defineNode("collector", "k0")
	credentials, err := pki.LoadCredentials(cluster.getPath("k0"), pki.RoleCollector)
	testrequire.NoError(t, err)
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{"https://" + controller.host + ":7001"}, TLS: credentials.ClientConfig(pki.Identity{Role: pki.RoleController}), Logger: zap.NewNop(),
	})
	testrequire.NoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithCancel(t.Context())
	readResult := make(chan error, 1)
	go func() {
		_, err := client.Get(ctx, "hoptrace/format")
		readResult <- err
	}()
	controller.waitForLog("refused a collector that asks for direct access to the store")
	if cancel(); <-readResult == nil {
		t.Error("a collector has read a key of the store")
	}

	config := credentials.ClientConfig(pki.Identity{Role: pki.RoleController})
	config.NextProtos = []string{commit.ProtocolName}
	session, err := tls.Dial("tcp", controller.host+":7001", config)
	testrequire.NoError(t, err)
	defer session.Close()
	testrequire.NoError(t, session.SetDeadline(time.Now().Add(testTimeout)))
	testrequire.NoError(t, wire.NewConn(session).Receive(&pb.ControllerMessage{}))
	cluster.revokeKey("k0", controller)
	cluster.expectFailure("certs renew --ca-directory ca k0", "its key is revoked")
	if _, err := io.Copy(io.Discard, session); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the session of a revoked collector stayed open")
	}
	controller.waitForLog("its key is revoked") // client keeps dialling.

	// etcd and the command line also read ca.pem, and the name gets a new key.
	controller.terminate()
	controller.launchEmbedded()
	testrequire.NoError(t, os.RemoveAll(cluster.getPath("k0")))
	cluster.startCollector("--store-endpoints", cluster.joinAddresses(7001))
	cluster.waitForOutput("get -o json "+cluster.submitTrace(), "hop_unreachable")
}

func TestCollectorClosesTheConnectionsOfRevokedKeys(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	collector := cluster.startCollector("--store-endpoints", cluster.joinAddresses(7001))
	cluster.importInventory()

	cluster.defineNode("controller", "stolen")
	credentials, err := pki.LoadCredentials(cluster.getPath("stolen"), pki.RoleController)
	testrequire.NoError(t, err)
	connection, err := tls.Dial("tcp", collector.host+":7444", credentials.ClientConfig(pki.Identity{Role: pki.RoleCollector}))
	testrequire.NoError(t, err)
	defer connection.Close()
	// After a request, the server keeps an idle connection for longer than testTimeout.
	_, err = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: collector\r\n\r\n")
	testrequire.NoError(t, errors.Join(err, connection.SetDeadline(time.Now().Add(testTimeout))))
	_, err = connection.Read(make([]byte, 1))
	testrequire.NoError(t, err)
	cluster.revokeKey("stolen", collector)
	if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the idle connection of a revoked controller stayed open")
	}

	cluster.run("certs issue --ca-directory ca --role agent --name hv-1 --output-directory hv-1")
	server, err := agenttls.LoadServer(cluster.getPath("hv-1"), "hv-1")
	testrequire.NoError(t, err)
	listener, err := server.Listen(cluster.controllers[0].host + ":7009")
	testrequire.NoError(t, err)
	defer listener.Close()
	cluster.run("trace --vm vm-1 --deadline 10m --no-wait --flow", "tcp 10.0.1.5:51514 -> 10.0.2.9:443")
	connectionToAgent, err := listener.Accept()
	testrequire.NoError(t, err)
	defer connectionToAgent.Close()
	agentEnd := wire.NewConn(connectionToAgent)
	testrequire.NoError(t, agentEnd.Receive(&pb.CollectorMessage{}))
	cluster.revokeKey("hv-1", collector)
	// The messages keep the collector from ending the connection for its silence.
	testrequire.WaitUntil(t, testTimeout, "the collector has closed its connection to the revoked agent", func() bool { return agentEnd.Send(&pb.AgentMessage{}) != nil })

	cluster.revokeKey("c0", collector)
	collector.waitForLog("the key of the controller is revoked")
	testrequire.WaitUntil(t, testTimeout, "the collector is not ready", func() bool { return strings.Contains(collector.getMonitoringPage("/readyz"), "not ready") })
}

func TestEndlessRequestBodyIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	authority, err := pki.LoadAuthority(cluster.getPath("ca"))
	testrequire.NoError(t, err)
	body := rand.NewChaCha8([32]byte{})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+cluster.joinAddresses(7443)+hoptracev1connect.TraceServiceCreateTraceProcedure, body)
	testrequire.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + cluster.token}, "Content-Type": {"application/proto"}}
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authority.Pool()}, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	testrequire.NoError(t, err)
	defer response.Body.Close()
	if message, _ := io.ReadAll(response.Body); !strings.Contains(string(message), "request body too large") {
		t.Errorf("the response is %s: %s, expected a refusal for the size of the body", response.Status, message)
	}
}
