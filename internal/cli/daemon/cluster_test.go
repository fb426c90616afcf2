package daemon_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/cli"
	"github.com/curiocloud/hoptrace/internal/testutil/slowtest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

const (
	runMainVariable = "HOPTRACE_TEST_RUN_MAIN"
	testTimeout     = 60 * time.Second
	// balancerHost is in the certificate of every controller.
	balancerHost = "127.0.0.1"
)

// TestMain lets the test binary act as the hoptrace program, so that nodes are real processes.
func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		os.Exit(cli.Main())
	}
	os.Exit(slowtest.RunPackage(m))
}

// testCluster is a working directory with an authority, a token file and the nodes' directories.
type testCluster struct {
	collectorCount int
	t              *testing.T
	directory      string
	token          string
	controllers    []*testNode
	// program is the hoptrace that commands and nodes run.
	program string
}

type testNode struct {
	cluster   *testCluster
	name      string
	host      string
	arguments []string
	process   *exec.Cmd
}

func newTestCluster(t *testing.T) *testCluster {
	cluster := &testCluster{t: t, directory: t.TempDir(), program: os.Args[0]}
	cluster.run("certs init --ca-directory ca")
	cluster.token = strings.TrimSpace(cluster.run("token create --token-file tokens --name operator --role admin"))
	return cluster
}

func startTestCluster(t *testing.T, controllerCount int) *testCluster {
	cluster := newTestCluster(t)
	for range controllerCount {
		cluster.defineController()
	}
	for _, controller := range cluster.controllers {
		controller.launchEmbedded()
	}
	cluster.form()
	return cluster
}

// form initializes the cluster of the launched controllers, and waits until they are ready.
func (c *testCluster) form() {
	c.t.Helper()
	c.run("cluster init --certificate-directory c0 " + c.controllers[0].host + ":7002")
	waitUntilReady(c.controllers...)
}

func (c *testCluster) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.program, arguments...)
	command.Dir = c.directory
	command.Env = append(os.Environ(), runMainVariable+"=1", "HOPTRACE_SERVER="+c.joinAddresses(7443), "HOPTRACE_CA_FILE=ca/ca.pem", "HOPTRACE_TOKEN="+c.token)
	return command
}

// tryCommand runs a command line that is split at spaces, followed by arguments.
func (c *testCluster) tryCommand(commandLine string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	output, err := c.newCommand(ctx, append(strings.Fields(commandLine), arguments...)...).CombinedOutput()
	return string(output), err
}

func (c *testCluster) run(commandLine string, arguments ...string) string {
	c.t.Helper()
	output, err := c.tryCommand(commandLine, arguments...)
	if err != nil {
		c.t.Fatalf("hoptrace %s: %v\n%s", commandLine, err, output)
	}
	return output
}

func (c *testCluster) expectFailure(commandLine, expectedMessage string) {
	c.t.Helper()
	if output, err := c.tryCommand(commandLine); err == nil || !strings.Contains(output, expectedMessage) {
		c.t.Errorf("hoptrace %s: error is %v with output %q, expected a failure with %q", commandLine, err, output, expectedMessage)
	}
}

func (c *testCluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *testCluster) writeFile(name, content string) {
	testrequire.NoError(c.t, os.WriteFile(c.getPath(name), []byte(content), 0o600))
}

func (c *testCluster) joinAddresses(port int) string {
	var addresses []string
	for _, controller := range c.controllers {
		addresses = append(addresses, fmt.Sprintf("%s:%d", controller.host, port))
	}
	return strings.Join(addresses, ",")
}

// hostCount counts the addresses that allocateHost has returned. firstHostIndex is random, for concurrent test processes.
var (
	hostCount      atomic.Int64
	firstHostIndex = rand.Int64N(254 * 254 * 254)
)

// allocateHost returns a loopback address that no other node of this process has, so that concurrent tests can use equal ports.
func allocateHost() string {
	index := firstHostIndex + hostCount.Add(1)
	return fmt.Sprintf("127.%d.%d.%d", 1+index/(254*254)%254, 1+index/254%254, 1+index%254)
}

func (c *testCluster) defineNode(role, name string) *testNode {
	node := &testNode{cluster: c, name: name, host: allocateHost()}
	issueCommand := fmt.Sprintf("certs issue --ca-directory ca --role %s --name %s --output-directory %s", role, name, name)
	if role == "controller" {
		issueCommand += " --host " + node.host + "," + balancerHost
	}
	c.run(issueCommand)
	node.arguments = []string{role, "--certificate-directory", name, "--metrics-address", node.host + ":7080", "--source-address", node.host}
	c.t.Cleanup(func() {
		node.kill()
		if log, err := os.ReadFile(c.getPath(name + ".log")); err == nil && c.t.Failed() {
			c.t.Logf("end of the log of %s:\n%s", name, log[max(0, len(log)-6000):])
		}
	})
	return node
}

func (c *testCluster) defineController() *testNode {
	node := c.defineNode("controller", fmt.Sprintf("c%d", len(c.controllers)))
	node.arguments = append(node.arguments, "--api-address", node.host+":7443", "--token-file", "tokens")
	c.controllers = append(c.controllers, node)
	return node
}

func (n *testNode) getDataDirectory() string { return n.cluster.getPath(n.name + "-data") }

func (n *testNode) launchEmbedded() {
	var pairs []string
	for _, controller := range n.cluster.controllers {
		pairs = append(pairs, controller.name+"="+controller.host+":7002")
	}
	n.launch("--data-directory", n.getDataDirectory(), "--store-address", n.host+":7001", "--initial-cluster", strings.Join(pairs, ","))
}

func (n *testNode) launch(arguments ...string) {
	log, err := os.OpenFile(n.cluster.getPath(n.name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	testrequire.NoError(n.cluster.t, err)
	defer log.Close()
	n.process = n.cluster.newCommand(context.Background(), append(n.arguments, arguments...)...)
	n.process.Stderr = log
	testrequire.NoError(n.cluster.t, n.process.Start())
}

func (n *testNode) kill() {
	if n.process != nil {
		_, _ = n.process.Process.Kill(), n.process.Wait()
		n.process = nil
	}
}

// terminate checks that SIGTERM ends the node with exit code 0.
func (n *testNode) terminate() {
	testrequire.NoError(n.cluster.t, n.process.Process.Signal(syscall.SIGTERM))
	process := n.process
	defer time.AfterFunc(testTimeout, func() { _ = process.Process.Kill() }).Stop()
	if err := process.Wait(); err != nil {
		n.cluster.t.Fatalf("%s after SIGTERM: %v", n.name, err)
	}
	n.process = nil
}

// getMonitoringPage returns the body of path on the metrics address, or the error as text.
func (n *testNode) getMonitoringPage(path string) string {
	response, err := http.Get("http://" + n.host + ":7080" + path)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(bytes.TrimSpace(body))
}

func waitUntilReady(nodes ...*testNode) {
	for _, node := range nodes {
		node.cluster.t.Helper()
		testrequire.WaitUntil(node.cluster.t, testTimeout, node.name+" is ready", func() bool { return node.getMonitoringPage("/readyz") == "ok" })
	}
}
