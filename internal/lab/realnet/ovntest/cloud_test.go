// Package ovntest tests the Linux agent on two OVN hosts, under distribution kernels that have Geneve and Open vSwitch.
package ovntest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
)

const (
	// waitTimeout allows for emulated processors on a busy machine.
	waitTimeout = 5 * time.Minute
	// Open vSwitch may start no handler thread before the kernel has been up for minUptime.
	minUptime = 11 * time.Second
	// agentMetricsAddress is on the loopback interface of each host.
	agentMetricsAddress = "127.0.0.1:7446"
)

var requireSuccess = switchtest.RequireSuccess

// node is a network namespace whose programs keep their sockets, data and logs in directory.
type node struct {
	*netns.Namespace
	name, directory string
	// token is that of the API.
	token string
}

// cloud is OVN with the hosts hv1 and hv2. The databases and hoptrace's own nodes run on hv1.
type cloud struct {
	*testing.T
	hosts  [2]*node
	guests [2]*netns.Namespace
	// controllers are the processes of ovn-controller.
	controllers, agents [2]*netns.Process
	stalls              *stallMonitor
}

func (n *node) getPath(name string) string { return filepath.Join(n.directory, name) }

func (n *node) listEnvironment() (environment []string) {
	for _, name := range []string{"OVS_RUNDIR", "OVS_LOGDIR", "OVS_DBDIR", "OVS_SYSCONFDIR", "OVN_RUNDIR", "OVN_LOGDIR"} {
		environment = append(environment, name+"="+n.directory)
	}
	// The idle threads of Go programs would spin on the emulated processors.
	return append(environment, "GOMAXPROCS=1", "HOPTRACE_SERVER=127.0.0.1:7443", "HOPTRACE_CA_FILE="+n.getPath("ca/ca.pem"), "HOPTRACE_TOKEN="+n.token)
}

// splitCommand splits at spaces outside single quotes. The word hoptrace is the test binary, and DIR is the directory.
func (n *node) splitCommand(command string) (arguments []string) {
	for index, part := range strings.Split(strings.ReplaceAll(command, "DIR", n.directory), "'") {
		if index%2 == 1 {
			arguments = append(arguments, part)
		} else {
			arguments = append(arguments, strings.Fields(part)...)
		}
	}
	if arguments[0] == "hoptrace" {
		return slices.Concat([]string{os.Args[0]}, arguments)
	}
	return arguments
}

// runCommand yields to the services: a command takes seconds to start under emulation, and would stall the controller.
func (n *node) runCommand(command string) (string, error) {
	return n.Run(nil, slices.Concat([]string{"nice", "-n", "19", "env"}, n.listEnvironment(), n.splitCommand(command))...)
}

func (c *cloud) run(n *node, command string) string {
	c.Helper()
	output, err := n.runCommand(command)
	requireSuccess(c, err)
	return strings.TrimSpace(output)
}

func (c *cloud) start(n *node, logName, command string) *netns.Process {
	process, err := n.StartLogged(n.getPath(logName+".out"), n.listEnvironment(), n.splitCommand(command)...)
	requireSuccess(c, err)
	return process
}

func (c *cloud) waitUntil(description string, attempt func() error) {
	c.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(300 * time.Millisecond) {
		if err := attempt(); err == nil {
			c.Logf("%s: %s", time.Now().Format(time.TimeOnly), description)
			return
		} else if time.Now().After(deadline) {
			c.Fatalf("waited in vain until %s: %v", description, err)
		}
	}
}

func (c *cloud) waitForOutput(n *node, command, expectedText string) {
	c.Helper()
	c.waitUntil(command+" prints "+expectedText, func() error {
		output, err := n.runCommand(command)
		if err == nil && !strings.Contains(output, expectedText) {
			return fmt.Errorf("its output is %.300q", output)
		}
		return err
	})
}

func (c *cloud) configureOVN(arguments string) {
	c.Helper()
	c.run(c.hosts[0], "ovn-nbctl --db=unix:DIR/nb.sock --timeout=180 "+arguments)
}

func (c *cloud) printLogs() {
	for _, host := range c.hosts {
		paths, _ := filepath.Glob(host.getPath("*.out")) // The pattern is valid.
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			c.Logf("%s:\n%s", path, content[max(0, len(content)-1500):])
		}
	}
}

func startCloud(t *testing.T) *cloud {
	c := &cloud{T: t, stalls: startStallMonitor(t)}
	for index := range c.hosts {
		name := fmt.Sprint("hv", index+1)
		c.hosts[index], c.guests[index] = &node{Namespace: switchtest.CreateNamespace(t), name: name, directory: filepath.Join(os.TempDir(), name)}, switchtest.CreateNamespace(t)
		requireSuccess(t, os.Mkdir(c.hosts[index].directory, 0o700))
	}
	t.Cleanup(func() {
		if t.Failed() {
			c.printLogs()
		}
	})
	central := c.hosts[0]
	c.connectHosts()
	for _, name := range []string{"nb", "sb"} {
		c.run(central, fmt.Sprintf("ovsdb-tool create DIR/%[1]s.db /usr/share/ovn/ovn-%[1]s.ovsschema", name))
		c.start(central, name, fmt.Sprintf("ovsdb-server DIR/%[1]s.db --remote=punix:DIR/%[1]s.sock -vsyslog:off", name))
	}
	c.start(central, "northd", "ovn-northd --ovnnb-db=unix:DIR/nb.sock --ovnsb-db=unix:DIR/sb.sock -vsyslog:off")
	c.startHoptrace()
	c.waitForOutput(central, fmt.Sprintf("awk '$1 > %v { print \"ready\" }' /proc/uptime", minUptime.Seconds()), "ready")
	for index := range c.hosts {
		c.startHost(index)
	}
	return c
}

func (c *cloud) startController(index int) {
	c.controllers[index] = c.start(c.hosts[index], "ovn-controller", "ovn-controller unix:DIR/db.sock -vsyslog:off")
}

// startHost gives host number N the tunnel address 192.0.2.N, and the guest vmN with the addresses 10.0.0.N and fd00::N.
func (c *cloud) startHost(index int) {
	host, guest, number := c.hosts[index], c.guests[index], index+1
	requireSuccess(c, host.RunIP(fmt.Sprintf("address add 192.0.2.%d/24 dev eth0", number)), guest.SetParameter("ipv6/conf/default/disable_ipv6", "0"),
		host.ConnectWithOffloads("tap0", guest, "eth0", guestMTU), guest.RunIP(fmt.Sprintf("link set eth0 address 02:00:00:00:00:0%d", number),
			fmt.Sprintf("address add 10.0.0.%d/24 dev eth0", number), fmt.Sprintf("address add fd00::%d/64 dev eth0 nodad", number)))
	c.run(host, "ovsdb-tool create DIR/conf.db")
	c.start(host, "ovsdb-server", "ovsdb-server DIR/conf.db --remote=punix:DIR/db.sock -vsyslog:off")
	c.start(host, "ovs-vswitchd", "ovs-vswitchd --pidfile -vsyslog:off")
	c.run(host, fmt.Sprintf("ovs-vsctl --retry --timeout=180 init -- set open . external_ids:system-id=%s external_ids:ovn-remote=unix:%s "+
		"external_ids:ovn-encap-type=geneve external_ids:ovn-encap-ip=192.0.2.%d -- add-br br-int -- set bridge br-int fail_mode=secure "+
		"-- add-port br-int tap0 -- set interface tap0 external_ids:iface-id=vm%[3]d", host.name, c.hosts[0].getPath("sb.sock"), number))
	c.startController(index)
	c.configureOVN(fmt.Sprintf("--may-exist ls-add blue -- lsp-add blue vm%[1]d -- lsp-set-addresses vm%[1]d '%[2]s' -- lsp-set-port-security vm%[1]d '%[2]s'",
		number, fmt.Sprintf("02:00:00:00:00:0%[1]d 10.0.0.%[1]d fd00::%[1]d", number)))
	c.startAgent(index)
}

// startRoutedGuest adds vm3 to hv2, with the address 10.1.0.3 in the network red. A logical router joins that to blue.
func (c *cloud) startRoutedGuest() *netns.Namespace {
	host, guest := c.hosts[1], switchtest.CreateNamespace(c)
	requireSuccess(c, host.ConnectWithOffloads("tap1", guest, "eth0", guestMTU), c.guests[0].RunIP("route add 10.1.0.0/24 via 10.0.0.254"),
		guest.RunIP("link set eth0 address 02:00:00:00:00:03", "address add 10.1.0.3/24 dev eth0", "route add default via 10.1.0.254"))
	c.run(host, "ovs-vsctl --timeout=180 add-port br-int tap1 -- set interface tap1 external_ids:iface-id=vm3")
	arguments := "lr-add router -- ls-add red -- lsp-add red vm3 -- lsp-set-addresses vm3 '02:00:00:00:00:03 10.1.0.3'"
	for index, network := range []string{"blue", "red"} {
		arguments += fmt.Sprintf(" -- lrp-add router to-%[1]s 02:00:00:00:01:0%[2]d 10.%[2]d.0.254/24 -- lsp-add %[1]s from-%[1]s -- lsp-set-type from-%[1]s router "+
			"-- lsp-set-addresses from-%[1]s router -- lsp-set-options from-%[1]s router-port=to-%[1]s", network, index)
	}
	c.configureOVN(arguments)
	return guest
}

func (c *cloud) startAgent(index int) {
	host := c.hosts[index]
	c.agents[index] = c.start(host, "agent", fmt.Sprintf("hoptrace agent linux --ovn --run-directory DIR --underlay-interface eth0 --switch-id %s "+
		"--certificate-directory %s --listen-address :7444 --metrics-address %s --ovn-northbound unix:%s",
		host.name, c.hosts[0].getPath("certificates-"+host.name), agentMetricsAddress, c.hosts[0].getPath("nb.sock")))
}

// waitForAgent returns when the agent of host serves, and knows its peer and portCount ports. It finds those that were
// added after its start only at its next refresh, and until then cannot show the fate of their packets.
func (c *cloud) waitForAgent(host *node, portCount int) {
	c.Helper()
	c.waitForOutput(host, "cat DIR/agent.out", "serving collectors")
	client := http.Client{Timeout: waitTimeout, Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(_ context.Context, _, address string) (net.Conn, error) { return host.DialTCP(address) },
	}}
	c.waitUntil(fmt.Sprintf("the agent of %s has 1 peer and %d ports", host.name, portCount), func() error {
		response, err := client.Get("http://" + agentMetricsAddress + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		for _, line := range []string{"peers 1", fmt.Sprint("ports ", portCount)} {
			if line = agentprocess.MetricPrefix + line + "\n"; !strings.Contains(string(metrics), line) {
				err = errors.Join(err, fmt.Errorf("its metrics lack the line %q", line))
			}
		}
		return err
	})
}

// moveTunnelsToIPv6 gives host number N the tunnel address 2001:db8::N.
func (c *cloud) moveTunnelsToIPv6() {
	for index, host := range c.hosts {
		requireSuccess(c, host.SetParameter("ipv6/conf/eth0/disable_ipv6", "0"), host.RunIP(fmt.Sprintf("address add 2001:db8::%d/64 dev eth0 nodad", index+1)))
		c.run(host, fmt.Sprintf("ovs-vsctl --timeout=180 set open . external_ids:ovn-encap-ip=2001:db8::%d", index+1))
	}
	for index, host := range c.hosts {
		c.waitForOutput(host, "ovs-vsctl show", fmt.Sprintf(`remote_ip="2001:db8::%d"`, 2-index))
	}
}

func (c *cloud) waitForForwarding() {
	c.Helper()
	c.waitUntil("vm1 reaches vm2", func() error {
		_, err := c.guests[0].Run(nil, "ping", "-c", "1", "-W", "1", "10.0.0.2")
		return err
	})
}

func (c *cloud) startHoptrace() {
	central := c.hosts[0]
	c.run(central, "hoptrace certs init --ca-directory DIR/ca")
	var group errgroup.Group
	for name, role := range map[string]string{"ctl": "controller --host 127.0.0.1", "col": "collector", "hv1": "agent", "hv2": "agent"} {
		group.Go(func() error {
			_, err := central.runCommand(fmt.Sprintf("hoptrace certs issue --ca-directory DIR/ca --name %s --output-directory DIR/certificates-%[1]s --role %s", name, role))
			return err
		})
	}
	token := c.run(central, "hoptrace token create --token-file DIR/tokens --name operator --role admin")
	requireSuccess(c, group.Wait())
	central.token = token
	c.start(central, "controller", "hoptrace controller --certificate-directory DIR/certificates-ctl --data-directory DIR/data --token-file DIR/tokens "+
		"--api-address 127.0.0.1:7443 --store-address 127.0.0.1:7379 --peer-listen-address 127.0.0.1:7380 --initial-cluster ctl=127.0.0.1:7380")
	c.start(central, "collector", "hoptrace collector --certificate-directory DIR/certificates-col --store-endpoints 127.0.0.1:7379 "+
		"--listen-address 127.0.0.1:7445 --advertise-address 127.0.0.1:7445")
}
