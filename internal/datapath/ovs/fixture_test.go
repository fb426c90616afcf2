package ovs_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/internal/datapath/ovs"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/ovshost"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
)

func TestMain(m *testing.M) { switchtest.RunMain(m, ovs.NewCommand()) }

var (
	requireSuccess = switchtest.RequireSuccess
	nextAddress    = switchtest.NextAddress
)

func formatTunnelOutput(destination string) string {
	return "set_field:" + destination + "->tun_dst,load:1->reg15,resubmit(,241),in_port"
}

// operatorFlows pass every packet through connection tracking, and then apply the conformance routes.
var operatorFlows = []string{
	"table=0,ip,actions=load:0x1234->reg0,resubmit(,240),ct(commit,table=1)",
	fmt.Sprintf("table=1,reg0=0x1234,udp,tp_dst=%d,actions=%s", conformance.ToTunnel, formatTunnelOutput(nextAddress.String())),
	fmt.Sprintf("table=1,udp,tp_dst=%d,actions=load:2->reg15,resubmit(,241),output:2", conformance.ToPort),
	fmt.Sprintf("table=1,cookie=0x78,priority=120,udp,tp_dst=%d,actions=load:0x78->reg15,resubmit(,242)", conformance.Denied),
	fmt.Sprintf("table=1,udp,tp_dst=%d,actions=drop", conformance.SilentDrop),
	fmt.Sprintf("table=1,udp,tp_dst=%d,actions=%s", conformance.FailedSend, formatTunnelOutput("192.0.2.99")),
	fmt.Sprintf("table=1,udp,tp_dst=%d,actions=load:3->reg15,resubmit(,241),output:3", conformance.FailedDelivery),
}

// fixture is Open vSwitch and its agent in one namespace, with its peers and its guests in another.
type fixture struct {
	*switchtest.Rig
	*ovshost.Host
	// loseLogs implements SetLosingLogs.
	loseLogs func(isLosing bool) error
	// The proxy to the agent discards packet-in message n if bit n modulo 2 of lossMask is set.
	lossMask, packetInCount atomic.Uint64
	// replyDelay holds each other message back, while the switch goes on forwarding.
	replyDelay time.Duration
}

// Each packet of the conformance routes makes two packet-in messages.
const (
	arrivalMessage = 1 << iota
	outcomeMessage
)

// startSwitch starts the fixture without its agent.
func startSwitch(t testing.TB) *fixture {
	if err := netns.CheckRequirements(append(ovshost.Programs, "ping")...); err != nil {
		t.Skipf("cannot run Open vSwitch: %v", err)
	}
	f := &fixture{Rig: switchtest.NewRig(t)}
	var err error
	f.Host, err = ovshost.Start(ovshost.Config{
		Namespace: f.SwitchNamespace, Directory: f.Directory, Address: netip.PrefixFrom(switchtest.SwitchAddress, 24),
		Gateway: switchtest.NextAddress, GatewayHardwareAddress: switchtest.PeerHardwareAddress, Flows: operatorFlows,
	})
	requireSuccess(t, err)
	requireSuccess(t, f.Configure("add-port br-int vm2 -- set interface vm2 ofport_request=2 external_ids:hoptrace-port="+conformance.DestinationPortName+
		" -- add-port br-int vm3 -- set interface vm3 ofport_request=3"))
	// The peer of FailedSend is on the link and answers no ARP request.
	_, err = f.Run("", "ovs-appctl", "ovs/route/add", "192.0.2.99/32", "br-phy")
	requireSuccess(t, err)
	// The kernel resolves the switch's address at the first packet, which must not be one of a check.
	retryError := f.Peers.SetParameter("ipv4/neigh/underlay/retrans_time_ms", "50")
	waitUntil(t, "the switch answers a ping", func() bool {
		_, err = f.Peers.Run(nil, "ping", "-c", "1", "-W", "0.1", switchtest.SwitchAddress.String())
		return err == nil
	})
	requireSuccess(t, retryError)
	f.CompareCountsAtEnd(t)
	return f
}

func startFixture(t testing.TB, agentFlags ...string) *fixture {
	f := startSwitch(t)
	f.startAgent(t, agentFlags...)
	return f
}

func (f *fixture) startAgent(t testing.TB, flags ...string) {
	proxyDirectory := filepath.Join(f.Directory, "proxy")
	arguments, err := f.BuildAgentArguments(switchtest.SwitchID, f.CertificateDirectory, switchtest.AgentAddress, switchtest.PeerAddresses)
	requireSuccess(t, err, os.Mkdir(proxyDirectory, 0o700), os.Symlink("../db.sock", filepath.Join(proxyDirectory, "db.sock")))
	f.loseInProxy(arrivalMessage | outcomeMessage)
	listener, err := net.Listen("unix", filepath.Join(proxyDirectory, "br-int.mgmt"))
	requireSuccess(t, err)
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go f.relayOpenFlow(client)
		}
	}()
	t.Cleanup(func() { _ = listener.Close() })
	requireSuccess(t, f.StartAgent(slices.Concat(arguments, []string{"--run-directory", proxyDirectory}, flags)...))
}

// relayOpenFlow connects client to the bridge, and discards packet-in messages as lossMask says.
func (f *fixture) relayOpenFlow(client net.Conn) {
	const packetIn2 = 0x00002320_0000001E
	defer client.Close()
	server, err := net.Dial("unix", filepath.Join(f.Directory, "br-int.mgmt"))
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(server, client)
		_ = server.Close()
	}()
	for message := make([]byte, 1<<16); err == nil; {
		if _, err = io.ReadFull(server, message[:8]); err != nil {
			return
		}
		size := binary.BigEndian.Uint16(message[2:])
		_, err = io.ReadFull(server, message[8:size])
		isPacketIn := size >= 16 && message[1] == 4 && binary.BigEndian.Uint64(message[8:]) == packetIn2
		if !isPacketIn {
			time.Sleep(f.replyDelay)
		}
		if err == nil && (!isPacketIn || f.lossMask.Load()>>((f.packetInCount.Add(1)-1)%2)&1 == 0) {
			_, err = client.Write(message[:size])
		}
	}
}

func (*fixture) SendFromPort([]byte) error { return errors.ErrUnsupported }

func (f *fixture) Restart() error {
	f.KillSwitch()
	return f.StartSwitch()
}

func (f *fixture) SetLosingLogs(isLosing bool) error { return f.loseLogs(isLosing) }

// loseInProxy makes SetLosingLogs discard the packet-in messages of lossMask.
func (f *fixture) loseInProxy(lossMask uint64) {
	f.loseLogs = func(isLosing bool) error {
		f.packetInCount.Store(0)
		if f.lossMask.Store(0); isLosing {
			f.lossMask.Store(lossMask)
		}
		return nil
	}
}

func TestOpenVSwitchConforms(t *testing.T) {
	for _, armAhead := range []string{"--arm-ahead=true", "--arm-ahead=false"} {
		t.Run(armAhead, func(t *testing.T) {
			t.Parallel()
			conformance.Run(t, conformance.Features{LossyLogs: true, TunnelHeaders: true, Fingerprints: true}, func(t *testing.T) conformance.Switch {
				f := startFixture(t, armAhead)
				if strings.HasSuffix(t.Name(), "/Burst") {
					f.AllowLoss() // An unpaced burst overflows the switch's socket.
				}
				return f
			})
		})
	}
}
