package linux_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/internal/datapath/linux"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	requireSuccess(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestCommandRejectsInvalidInput(t *testing.T) {
	for flag, expectedText := range map[string]string{
		"--skb-mark-mask=0xf0f000": "--skb-mark-mask is 0xf0f000, expected 8 to 16 consecutive bits", "--skb-mark-mask=0x7f": "is 0x7f", "--skb-mark-mask=0": "is 0x0",
		"--ring-kib=100": "--ring-kib is 100", "--refresh-interval=1ms": "--refresh-interval is 1ms", "--ports-file=missing": "read --ports-file",
		"--ports-file=" + writeFile(t, "tap0 vm-1 7"):                        `line 1 is "tap0 vm-1 7", expected an interface, VM/NIC or external`,
		"--ports-file=" + writeFile(t, "tap0 vm-1/eth0 16777216"):            "below 2^24",
		"--ports-file=" + writeFile(t, "tap0 vm-1/eth0 7\ntap0 vm-2/eth0 7"): "line 2 describes tap0",
		"--ports-file=" + writeFile(t, "tap0 vm-1/eth0 7\ntap1 vm-1/eth0 7"): "an earlier line gives it to tap0",
		// This file is valid, so the next check fails.
		"--ports-file=" + writeFile(t, "\uFEFF# ports\r\ntap0;vm-1/eth0;7\r\n\r\neth1,external,0"): "node.pem",
	} {
		command := linux.NewCommand()
		command.SilenceErrors, command.SilenceUsage = true, true
		command.SetArgs([]string{"--switch-id=s", "--certificate-directory=d", "--listen-address=127.0.0.1:0", "--underlay-interface=eth0", "--peers-file=" + os.DevNull, flag})
		if err := command.Execute(); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("%s: the error is %v, expected %q in it", flag, err, expectedText)
		}
	}
}

func (f *fixture) attachXDP() error {
	const pass = 2
	program, err := bpf.LoadProgram(ebpf.ProgramSpec{Name: "test", Type: ebpf.XDP}, func(b *bpf.Builder) { b.Return(pass) })
	if err != nil {
		return err
	}
	defer program.Close()
	return f.host.Do(func() error {
		link, err := netlink.LinkByName("eth0")
		if err != nil {
			return err
		}
		return netlink.LinkSetXdpFd(link, program.FD())
	})
}

// TestAgentRefusesAHostThatBypassesItsHooks changes the host while the agent runs, and then starts another.
func TestAgentRefusesAHostThatBypassesItsHooks(t *testing.T) {
	for expectedText, change := range map[string]func(*fixture) error{
		"eth0 has an XDP program":     (*fixture).attachXDP,
		"overlaps --skb-mark-mask":    func(f *fixture) error { return f.host.RunIP("rule add fwmark 1 lookup 9") },
		"is a VXLAN-GPE interface":    func(f *fixture) error { return f.host.RunIP("link add gpe0 type vxlan external gpe dstport 4790") },
		"geneve0 has the qdisc pfifo": func(f *fixture) error { return f.runTC("qdisc add dev geneve0 root pfifo") },
		"vm2 is a port of a user-space datapath": func(f *fixture) error {
			return f.host.RunIP("link add ovs-netdev type veth", "link set vm2 promisc on")
		},
		"vm2 has the type macvtap": func(f *fixture) error { return f.host.RunIP("link delete vm2", "link add vm2 link vm3 type macvtap") },
		"interface eth0":           func(f *fixture) error { return f.host.RunIP("link delete eth0") },
	} {
		t.Run(expectedText, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, "--refresh-interval=100ms")
			connectCollector(t, f.Dial)
			requireSuccess(t, change(f))
			runningError := f.Agent.Wait()
			requireSuccess(t, f.Restart())
			startError := f.Agent.Wait()
			if log := f.ReadAgentLog(); runningError == nil || startError == nil || strings.Count(log, expectedText) < 2 || strings.Count(log, "serving collectors") != 1 {
				t.Errorf("the agents ended with %v and %v, expected two failures with %q", runningError, startError, expectedText)
			}
		})
	}
}

func TestSecondAgentIsRefusedAndDisturbsNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	observed := conformance.Observe(t, f, 1, func() {
		requireSuccess(t, f.StartAgent(append(f.agentArguments, "--listen-address=127.0.0.1:7445")...))
		if err := f.Agent.Wait(); err == nil || !strings.Contains(f.ReadAgentLog(), "another Linux agent") {
			t.Errorf("the second agent ended with %v, expected a refusal", err)
		}
		requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: 1, HopIndex: 1}.Append(nil), conformance.Denied.BuildFrame(0)))
	})
	if actual := describeEvents(observed); !strings.HasPrefix(actual, "acl_deny "+conformance.DenyRuleID) {
		t.Errorf("the first agent's records are %q, expected the named denial", actual)
	}
}

func (f *fixture) readMetrics(t *testing.T) string {
	transport := &http.Transport{DialContext: func(_ context.Context, _, address string) (net.Conn, error) { return f.host.DialTCP(address) }, DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport}).Get("http://127.0.0.1:7482/metrics")
	requireSuccess(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireSuccess(t, err)
	return string(content)
}

func (f *fixture) waitForMetrics(t *testing.T, lines ...string) {
	t.Helper()
	for _, line := range lines {
		waitUntil(t, "the metrics have "+line, func() bool { return strings.Contains(f.readMetrics(t), "\nhoptrace_agent_"+line+"\n") })
	}
}

func TestTracepointsRunOnlyWhileARuleIsInstalled(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "--arm-ahead=false", "--metrics-address=127.0.0.1:7482")
	c := connectCollector(t, f.Dial)
	for round := range 2 {
		f.waitForMetrics(t, "tracepoints_attached 1")
		requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: mark.Tag(c.tag), PacketID: 1, HopIndex: 1}.Append(nil), conformance.ToPort.BuildFrame(0)))
		<-f.Outputs()
		if c.fetch(); len(c.records) != 2 || c.gapCount > 0 || c.getLeaveCount(1) == 0 {
			t.Errorf("round %d has %d records and %d gaps, expected an arrival and a counted leave", round, len(c.records), c.gapCount)
		}
		requireSuccess(t, c.connection.Send(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: c.tag}}}))
		f.waitForMetrics(t, "tracepoints_attached 0")

		// The fate of this packet is never shown, and the next round's watermark must not wait for it.
		c.tag, c.records, c.watermark = c.tag+1, map[uint32]record{}, nil
		requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: mark.Tag(c.tag), HopIndex: 1}.Append(nil), conformance.ToTunnel.BuildFrame(0)))
		if output := <-f.Outputs(); output.Mark == nil {
			t.Error("without the tracepoints a packet left without its mark")
		}
		c.subscribe()
		c.receiveUntil(func() bool { return c.status.GetState() == pb.ArmState_armed })
	}
}

func TestPortsAndCountersEndAndMetricsShowIt(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "--refresh-interval=100ms", "--metrics-address=127.0.0.1:7482")
	c := connectCollector(t, f.Dial)
	c.openSampler(conformance.ToTunnel.GetFlow().Selector(), 9, 0.01)
	requireSuccess(t, f.SendFromPort(conformance.ToTunnel.BuildFrame(0)))
	f.waitForMetrics(t, "serving 1", "ports 3", "peers 2", "marked_packets_total 1", "records_total 2", "flow_counters 2", "unproven_packets_total 0")

	requireSuccess(t, f.host.RunIP("link delete vm1"))
	c.receiveUntil(func() bool { return c.getSampler().GetState() == pb.SamplerState_sampler_port_removed })
	requireSuccess(t, c.connection.Send(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: c.tag}}}))
	f.waitForMetrics(t, "ports 2", "traces 0", "flow_counters 0")

	requireSuccess(t, f.host.Connect("vm1", f.Peers, "guest1", 1500))
	f.waitForMetrics(t, "ports 3")
}

func TestAgentDoesNotStartBesideAnUnreadableOpenVSwitch(t *testing.T) {
	t.Parallel()
	f := startSwitch(t)
	requireSuccess(t, f.host.RunIP("link add ovs-system type veth"))
	f.startAgent(t, "--run-directory="+t.TempDir())
	const expectedText = "for hardware offload: connect to the database of Open vSwitch"
	if err := f.Agent.Wait(); err == nil || !strings.Contains(f.ReadAgentLog(), expectedText) {
		t.Errorf("the agent ended with %v, expected a failure with %q", err, expectedText)
	}
}
