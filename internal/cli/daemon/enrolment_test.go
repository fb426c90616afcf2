package daemon_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/agent/agenttls"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

var enrolledSwitchCount = flag.Int("switch-count", 100, "switches in TestFleetEnrols")

// startEnrolmentCluster has the switches hv-0 to hv-(switchCount - 1) in its inventory.
func startEnrolmentCluster(t *testing.T, controllerCount, switchCount int, arguments ...string) *testCluster {
	cluster := newTestCluster(t)
	cluster.run("certs init-enrolment --ca-directory ca --output-directory enrolment")
	for range controllerCount {
		controller := cluster.defineController()
		controller.arguments = slices.Concat(controller.arguments, []string{"--enrolment-directory", "enrolment"}, arguments)
	}
	for _, controller := range cluster.controllers {
		controller.launchEmbedded()
	}
	cluster.form()
	var inventory strings.Builder
	inventory.WriteString("id,agent_address\n")
	for index := range switchCount {
		fmt.Fprintf(&inventory, "hv-%d,127.0.0.1:1\n", index)
	}
	cluster.writeFile("switches.csv", inventory.String())
	cluster.run("inventory import switches.csv")
	return cluster
}

// provisionSwitch gives a new switch what an operator would: ca.pem and a token.
func (c *testCluster) provisionSwitch(directory, tokenLine string) {
	testrequire.NoError(c.t, os.MkdirAll(c.getPath(directory), 0o700))
	c.writeFile(directory+"/ca.pem", c.readFile("ca/ca.pem"))
	c.writeFile(directory+"/join-token", tokenLine)
}

func (c *testCluster) startSwitch(directory, switchID string) (*agenttls.Server, error) {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer time.AfterFunc(testTimeout, cancel).Stop()
	return agenttls.StartServer(ctx, c.getPath(directory), switchID, agenttls.Enrolment{
		Controllers: strings.Split(c.joinAddresses(7443), ","), JoinTokenFile: c.getPath(directory + "/join-token"), Logger: slog.New(slog.DiscardHandler),
	})
}

func (c *testCluster) mustStartSwitch(directory, switchID string) *agenttls.Server {
	c.t.Helper()
	server, err := c.startSwitch(directory, switchID)
	testrequire.NoError(c.t, err)
	c.t.Cleanup(server.Close)
	return server
}

func (c *testCluster) expectRefusedSwitch(directory, switchID, expectedText string) {
	c.t.Helper()
	_, err := c.startSwitch(directory, switchID)
	c.expectText(fmt.Sprint(err), expectedText)
}

func TestSwitchEnrolsAndRenews(t *testing.T) {
	t.Parallel()
	cluster := startEnrolmentCluster(t, 1, 2, "--switch-certificate-validity", "20s")
	controller := cluster.controllers[0]
	cluster.provisionSwitch("hv-0", cluster.run("enrolment token hv-0 hv-1"))

	// The switch starts while the controller is down, and then not ready.
	controller.terminate()
	var enrolment errgroup.Group
	var server *agenttls.Server
	enrolment.Go(func() (err error) {
		server, err = cluster.startSwitch("hv-0", "hv-0")
		return err
	})
	controller.launchEmbedded()
	testrequire.NoError(t, enrolment.Wait())
	defer server.Close()
	firstExpiry := server.Expiry()
	testrequire.NoError(t, os.Remove(cluster.getPath("hv-0/join-token")))
	listener, err := server.Listen("127.0.0.1:0")
	testrequire.NoError(t, err)
	defer listener.Close()
	testrequire.WaitUntil(t, testTimeout, "the certificate is renewed", func() bool { return server.Expiry().After(firstExpiry) })
	testrequire.WaitUntil(t, testTimeout, "the new expiry is reported", func() bool {
		return strings.Contains(cluster.run("enrolment list hv-0"), server.Expiry().UTC().Format(time.RFC3339))
	})

	cluster.defineNode("collector", "k0")
	collector, err := pki.LoadCredentials(cluster.getPath("k0"), pki.RoleCollector)
	testrequire.NoError(t, err)
	enrolment.Go(func() error {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		defer connection.Close()
		return connection.(*tls.Conn).Handshake()
	})
	connection, err := tls.Dial("tcp", listener.Addr().String(), collector.AgentClientConfig("hv-0"))
	testrequire.NoError(t, err)
	defer connection.Close()
	testrequire.NoError(t, enrolment.Wait())
	if expiry := connection.ConnectionState().PeerCertificates[0].NotAfter; !expiry.After(firstExpiry) {
		t.Errorf("the listener's certificate expires at %s, expected later than %s", expiry, firstExpiry)
	}
	cluster.expectText(cluster.run("enrolment list"), "Enrolled: 1 of 2 switches.", "not enrolled")
	cluster.expectText(controller.getMonitoringPage("/metrics"), "hoptrace_controller_enrolled_switches 1")
	cluster.expectText(cluster.readFile("c0.log"), `"event":"join_tokens_created","caller":"operator"`, `"switch":"hv-0"`, `"is_renewal":true`)
}

func TestEnrolmentAdmitsOneKeyForEachSwitch(t *testing.T) {
	t.Parallel()
	cluster := startEnrolmentCluster(t, 1, 3)
	waitForRefusal := func(directory, switchID, expectedText string) {
		t.Helper()
		server := cluster.mustStartSwitch(directory, switchID) // Its certificate is still valid.
		defer server.Close()
		testrequire.WaitUntil(t, testTimeout, "the log has "+expectedText, func() bool { return strings.Contains(cluster.readFile("c0.log"), expectedText) })
	}
	cluster.expectFailure("enrolment token hv-0 hv-9", `switch "hv-9" is not in the inventory`)
	cluster.expectFailure("enrolment token hv-0 --validity 8d", "at most 168h")
	token := strings.Fields(cluster.run("enrolment token hv-0"))[1]
	cluster.provisionSwitch("first", token)
	cluster.expectRefusedSwitch("first", "hv-1", `not valid for switch "hv-1"`)
	cluster.mustStartSwitch("first", "hv-0").Close()
	// The answer may have been lost, so the same key may use the token again.
	testrequire.NoError(t, os.Remove(cluster.getPath("first/node.pem")))
	cluster.mustStartSwitch("first", "hv-0").Close()

	// A reinstalled host takes the switch over with a later token, and the earlier key cannot take it back.
	cluster.provisionSwitch("second", cluster.run("enrolment token hv-0"))
	cluster.mustStartSwitch("second", "hv-0").Close()
	waitForRefusal("first", "hv-0", "has had another key")
	cluster.provisionSwitch("copy", cluster.readFile("second/join-token"))
	cluster.expectRefusedSwitch("copy", "hv-0", "has had another key")

	cluster.revokeKey(regexp.MustCompile(`sha256:\w+`).FindString(cluster.run("enrolment list hv-0")), cluster.controllers[0])
	testrequire.WaitUntil(t, testTimeout, "the revoked key is refused", func() bool {
		cluster.writeFile("second/node.pem", "")
		server, err := cluster.startSwitch("second", "hv-0")
		if err == nil {
			server.Close()
		}
		return strings.Contains(fmt.Sprint(err), "its key is revoked")
	})

	// A certificate that was issued by hand needs no token.
	cluster.run("certs issue --ca-directory ca --role agent --name hv-1 --output-directory hv-1")
	server := cluster.mustStartSwitch("hv-1", "hv-1")
	cluster.waitForOutput("enrolment list hv-1", server.Expiry().UTC().Format(time.RFC3339))
	cluster.run("inventory remove switch hv-1")
	waitForRefusal("hv-1", "hv-1", `switch \"hv-1\" is not in the inventory`)

	cluster.token = strings.TrimSpace(cluster.run("token create --token-file tokens --name support --role tracer --validity 1d"))
	testrequire.WaitUntil(t, testTimeout, "a tracer is refused for its role", func() bool {
		output, _ := cluster.tryCommand("enrolment token hv-2")
		return strings.Contains(output, "has role tracer")
	})
}

// TestFleetEnrols logs its timings. journal/enrolment.md has those for -switch-count 40600.
func TestFleetEnrols(t *testing.T) {
	t.Parallel()
	const concurrentCount = 256
	cluster := startEnrolmentCluster(t, 3, *enrolledSwitchCount)
	startTime := time.Now()
	tokenLines := slices.Collect(strings.Lines(cluster.run("enrolment token --unenrolled")))
	t.Logf("%d tokens: %s", len(tokenLines), time.Since(startTime))
	for _, line := range tokenLines {
		cluster.provisionSwitch(strings.Fields(line)[0], line)
	}
	startTime = time.Now()
	var switches errgroup.Group
	switches.SetLimit(concurrentCount)
	for index, line := range tokenLines {
		if index == len(tokenLines)/2 {
			cluster.controllers[0].kill()
		}
		switches.Go(func() error {
			switchID := strings.Fields(line)[0]
			server, err := cluster.startSwitch(switchID, switchID)
			if err == nil {
				server.Close()
			}
			return err
		})
	}
	testrequire.NoError(t, switches.Wait())
	t.Logf("enrolment, with a controller killed halfway: %s", time.Since(startTime))
	startTime = time.Now()
	cluster.expectText(cluster.run("enrolment list"), fmt.Sprintf("Enrolled: %d of %[1]d switches.", *enrolledSwitchCount))
	t.Logf("list: %s", time.Since(startTime))
	for _, controller := range cluster.controllers[1:] {
		t.Log(regexp.MustCompile(`(?m)^process_(cpu_seconds_total|resident_memory_bytes) .*`).FindAllString(controller.getMonitoringPage("/metrics"), -1))
	}
}

func TestEnrolledSwitchRefusesARevokedCollector(t *testing.T) {
	t.Parallel()
	cluster := startEnrolmentCluster(t, 1, 1)
	controller := cluster.controllers[0]
	cluster.provisionSwitch("hv-0", cluster.run("enrolment token hv-0"))
	cluster.defineNode("collector", "k0")
	collector, err := pki.LoadCredentials(cluster.getPath("k0"), pki.RoleCollector)
	testrequire.NoError(t, err)
	// The controller has read the revocation before the switch first calls it.
	controller.terminate()
	cluster.revokeKey("k0", controller)
	controller.launchEmbedded()
	waitUntilReady(controller)
	listener, err := cluster.mustStartSwitch("hv-0", "hv-0").Listen("127.0.0.1:0")
	testrequire.NoError(t, err)
	defer listener.Close()
	go func() {
		if connection, err := tls.Dial("tcp", listener.Addr().String(), collector.AgentClientConfig("hv-0")); err == nil {
			_, _ = connection.Read(make([]byte, 1)) // It ends when the switch closes the connection.
			_ = connection.Close()
		}
	}()
	connection, err := listener.Accept()
	testrequire.NoError(t, err)
	defer connection.Close()
	if err = connection.(*tls.Conn).Handshake(); err != nil && !strings.Contains(err.Error(), "revoked") {
		t.Fatal(err)
	}
	if err == nil {
		t.Error("the handshake of the revoked collector succeeded")
	}
}

func TestUnenrolledIncludesSwitchesOfAReplacedAuthority(t *testing.T) {
	t.Parallel()
	cluster := startEnrolmentCluster(t, 1, 2)
	controller := cluster.controllers[0]
	cluster.provisionSwitch("hv-0", cluster.run("enrolment token hv-0"))
	cluster.mustStartSwitch("hv-0", "hv-0").Close()
	controller.terminate()
	// The first certificate of the bundle is the cluster's authority, and the second the enrolment authority.
	authority, _ := pem.Decode([]byte(cluster.readFile("ca/ca.pem")))
	cluster.writeFile("ca/ca.pem", string(pem.EncodeToMemory(authority)))
	testrequire.NoError(t, os.RemoveAll(cluster.getPath("enrolment")))
	cluster.run("certs init-enrolment --ca-directory ca --output-directory enrolment")
	cluster.writeFile("c0/ca.pem", cluster.readFile("ca/ca.pem"))
	controller.launchEmbedded()
	waitUntilReady(controller)
	tokens := cluster.run("enrolment token --unenrolled")
	cluster.expectText(tokens, "hv-1 ")
	if !strings.Contains(tokens, "hv-0 ") {
		t.Error("there is no token for hv-0, expected one")
	}
}

func TestRunningSwitchFetchesAndKeepsARevocation(t *testing.T) {
	t.Parallel()
	cluster := startEnrolmentCluster(t, 1, 1)
	cluster.provisionSwitch("hv-0", cluster.run("enrolment token hv-0"))
	cluster.defineNode("collector", "k0")
	collector, err := tls.LoadX509KeyPair(cluster.getPath("k0/node.pem"), cluster.getPath("k0/node-key.pem"))
	testrequire.NoError(t, err)
	verifyCollector := func() error {
		credentials, err := pki.LoadCredentials(cluster.getPath("hv-0"), pki.RoleAgent)
		testrequire.NoError(t, err)
		return credentials.AgentServerConfig().VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{collector.Leaf}})
	}
	server, earlierBundle := cluster.mustStartSwitch("hv-0", "hv-0"), cluster.readFile("ca/ca.pem")
	testrequire.NoError(t, verifyCollector())
	cluster.revokeKey("k0", cluster.controllers[0])
	testrequire.WaitUntil(t, testTimeout, "the switch refuses the collector", func() bool { return verifyCollector() != nil })
	server.Close()
	cluster.writeFile("hv-0/ca.pem", earlierBundle)
	cluster.expectText(fmt.Sprint(verifyCollector()), "revoked")
}

func TestKeyOfABackupWaitsForItsSuccessor(t *testing.T) {
	t.Parallel()
	cluster := startEnrolmentCluster(t, 1, 1)
	controller := cluster.controllers[0]
	cluster.provisionSwitch("replaced", cluster.run("enrolment token hv-0"))
	cluster.mustStartSwitch("replaced", "hv-0").Close()
	cluster.run("backup saved")
	cluster.provisionSwitch("current", cluster.run("enrolment token hv-0"))
	cluster.mustStartSwitch("current", "hv-0").Close()
	currentList := cluster.run("enrolment list")
	controller.terminate()
	testrequire.NoError(t, os.RemoveAll(controller.getDataDirectory()))
	controller.launchEmbedded()
	waitUntilReady(controller)
	cluster.run("restore saved")

	testrequire.NoError(t, os.Remove(cluster.getPath("replaced/node.pem")))
	cluster.expectRefusedSwitch("replaced", "hv-0", "before a restore")
	cluster.mustStartSwitch("current", "hv-0")
	cluster.waitForOutput("enrolment list", regexp.MustCompile(`sha256:\w+`).FindString(currentList))
}

func TestRestoreCanRequireANewJoinTokenOfEverySwitch(t *testing.T) {
	t.Parallel()
	cluster := startEnrolmentCluster(t, 1, 1, "--require-join-after-restore")
	controller := cluster.controllers[0]
	cluster.provisionSwitch("replaced", cluster.run("enrolment token hv-0"))
	cluster.mustStartSwitch("replaced", "hv-0").Close()
	cluster.run("backup saved")
	cluster.provisionSwitch("late", cluster.run("enrolment token hv-0"))
	cluster.provisionSwitch("current", cluster.run("enrolment token hv-0"))
	cluster.mustStartSwitch("current", "hv-0").Close()
	currentList := cluster.run("enrolment list")
	controller.terminate()
	testrequire.NoError(t, os.RemoveAll(controller.getDataDirectory()))
	controller.launchEmbedded()
	waitUntilReady(controller)
	cluster.run("restore saved")

	cluster.expectRefusedSwitch("late", "hv-0", "not valid")
	cluster.mustStartSwitch("replaced", "hv-0")
	testrequire.WaitUntil(t, testTimeout, "the certificate of the replaced key is refused", func() bool {
		return strings.Contains(cluster.readFile(controller.name+".log"), "has not joined since the restore")
	})
	cluster.writeFile("current/join-token", cluster.run("enrolment token --unenrolled"))
	cluster.mustStartSwitch("current", "hv-0")
	cluster.waitForOutput("enrolment list", regexp.MustCompile(`sha256:\w+`).FindString(currentList))
}

func TestRenewalDropsAndReportsAnEnrolmentAuthorityThatTheNewAuthorityLacks(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	oldRoot := cluster.readFile("ca/ca.pem")
	cluster.run("certs init-enrolment --ca-directory ca --output-directory enrolment")
	cluster.run("certs init --ca-directory new-ca")
	newRoot, enrolment := cluster.readFile("new-ca/ca.pem"), cluster.readFile("enrolment/ca.pem")
	cluster.writeFile("ca/ca.pem", cluster.readFile("ca/ca.pem")+newRoot)
	for name, isCopied := range map[string]bool{"copied": true, "removed": false} {
		cluster.run("certs issue --ca-directory ca --role controller --host 127.0.0.1 --name c1 --output-directory " + name)
		cluster.writeFile("new-ca/ca.pem", newRoot+oldRoot+map[bool]string{true: enrolment}[isCopied])
		output := cluster.run("certs renew --ca-directory new-ca " + name)
		if isTrusted := strings.Contains(cluster.readFile(name+"/ca.pem"), enrolment); isTrusted != isCopied || strings.Contains(output, "no longer trusts") == isCopied {
			t.Errorf("%s: isTrusted = %t after the output %q, expected %t, and a warning otherwise", name, isTrusted, output, isCopied)
		}
	}
}
