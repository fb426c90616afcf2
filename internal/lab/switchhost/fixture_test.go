package switchhost

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/grantsigner"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/slowtest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	testTimeout = 30 * time.Second
	testTag     = 7
	// roleVariable makes the test binary act as the switch command, or as a parent that starts one.
	roleVariable = "SWITCHHOST_TEST_ROLE"
)

func TestMain(m *testing.M) {
	var err error
	switch os.Getenv(roleVariable) {
	case "switch":
		command := NewCommand()
		command.SetArgs(os.Args[1:])
		err = command.Execute()
	case "parent":
		err = newTestCommand("switch", os.Args[1:]).Run()
	default:
		os.Exit(slowtest.RunPackage(m))
	}
	if err != nil {
		os.Exit(1)
	}
}

func newTestCommand(role string, arguments []string) *exec.Cmd {
	command := exec.Command(os.Args[0], arguments...)
	command.Env, command.Stderr = append(os.Environ(), roleVariable+"="+role), os.Stderr
	return command
}

// testLab is a network of switches in a random block of loopback addresses.
type testLab struct {
	testing.TB
	directory   string
	authority   *pki.Authority
	clock       *ledger.Clock
	addresses   map[string]Address
	lastAddress netip.Addr
	processes   []*testProcess
	// usesTrunks applies to startPair.
	usesTrunks bool
}

type testProcess struct {
	*Client
	config  Config
	command *exec.Cmd
}

func newTestLab(tb testing.TB) *testLab {
	lab := &testLab{
		TB: tb, directory: tb.TempDir(), clock: ledger.NewClock(ledger.ReadMachineTime()), addresses: map[string]Address{},
		lastAddress: netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(253)), byte(rand.IntN(256)), 0}),
	}
	var err error
	lab.authority, err = pki.NewAuthority(0)
	lab.check(err)
	lab.check(lab.authority.WriteDirectory(lab.directory))
	return lab
}

func (l *testLab) check(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

func (l *testLab) allocateAddress(port uint16) netip.AddrPort {
	l.lastAddress = l.lastAddress.Next()
	return netip.AddrPortFrom(l.lastAddress, port)
}

func (l *testLab) addSwitch(id string, tunnelPort uint16) {
	tunnel := l.allocateAddress(tunnelPort)
	l.addresses[id] = Address{Tunnel: tunnel, Agent: netip.AddrPortFrom(tunnel.Addr(), 13471)}
}

func (l *testLab) newProcess() *testProcess {
	name := fmt.Sprintf("process-%d", len(l.processes))
	process := &testProcess{config: Config{
		Name: name, ControlAddress: l.allocateAddress(13470).String(), AuthorityDirectory: l.directory, OutputDirectory: filepath.Join(l.directory, name),
	}}
	var err error
	process.Client, err = NewClient(name, process.config.ControlAddress, l.authority)
	l.check(err)
	l.processes = append(l.processes, process)
	return process
}

// runInProcess serves a new process's control API from a goroutine.
func (l *testLab) runInProcess() *testProcess {
	process, result := l.newProcess(), make(chan error, 1)
	go func() { result <- Run(l.Context(), process.config) }()
	l.Cleanup(func() { l.check(<-result) })
	return process
}

// spawn starts the test binary in role with the flags of process.
func (l *testLab) spawn(process *testProcess, role string) *testProcess {
	command := newTestCommand(role, []string{
		"--name", process.config.Name, "--control-address", process.config.ControlAddress,
		"--authority-directory", process.config.AuthorityDirectory, "--output-directory", process.config.OutputDirectory,
	})
	l.check(command.Start())
	l.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	process.command = command
	return process
}

func (l *testLab) tryStart(process *testProcess, setup Setup) error {
	ctx, cancel := context.WithTimeout(l.Context(), testTimeout)
	defer cancel()
	setup.Addresses = l.addresses
	_, err := process.Start(ctx, l.clock, &setup)
	return err
}

func (l *testLab) update(process *testProcess, update Update) {
	l.Helper()
	_, err := process.Update(l.Context(), &update)
	l.check(err)
}

func (l *testLab) getStats(processes ...*testProcess) (total Stats) {
	l.Helper()
	for _, process := range processes {
		stats, err := process.GetStats(l.Context())
		l.check(err)
		total.Add(stats)
	}
	return total
}

func (l *testLab) waitUntil(description string, condition func() bool) {
	l.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			l.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// countActions returns the number of the ledger's events for each switch and action, as "switch action".
func (l *testLab) countActions(directories ...string) map[string]int {
	loaded, err := eventlog.LoadLedger(directories...)
	l.check(err)
	counts := map[string]int{}
	for _, hop := range loaded.Hops {
		for _, event := range hop.Events {
			counts[hop.SwitchID+" "+string(hop.Details[event.DetailIndex].Action)]++
		}
	}
	return counts
}

var testTuple = flow.Tuple{
	Protocol: flow.UDP, Source: netip.MustParseAddr("10.0.1.5"), SourcePort: 51514, Destination: netip.MustParseAddr("10.0.2.9"), DestinationPort: 443,
}

// buildPath returns a flow from the first of switchIDs to the last, and the tables for it and its replies.
func buildPath(id packet.FlowID, switchIDs []string, links ...pb.Link) (traffic.Flow, []SwitchTables) {
	network, tables := uint32(id), make([]SwitchTables, len(switchIDs))
	addRoute := func(index, nextIndex int, destination netip.Addr) {
		tables[index].Tables.Routes = append(tables[index].Tables.Routes, vswitch.Route{
			Network: network, Match: vswitch.Match{Destination: netip.PrefixFrom(destination, 32)},
			NextHops: []vswitch.NextHop{{Peer: switchIDs[nextIndex], Link: links[min(index, nextIndex)%len(links)]}},
		})
	}
	for index, switchID := range switchIDs {
		if tables[index].Switch = switchID; index > 0 {
			addRoute(index-1, index, testTuple.Destination)
			addRoute(index, index-1, testTuple.Source)
		}
	}
	sourcePort := fmt.Sprintf("client-%d/eth0", id)
	tables[0].Tables.Ports = []vswitch.Port{{Name: sourcePort, Network: network, Addresses: []netip.Addr{testTuple.Source}}}
	tables[len(tables)-1].Tables.Ports = []vswitch.Port{{Name: fmt.Sprintf("server-%d/eth0", id), Network: network, Addresses: []netip.Addr{testTuple.Destination}}}
	return traffic.Flow{ID: id, Switch: switchIDs[0], Port: sourcePort, Tuple: testTuple, Pattern: traffic.Steady, PacketsPerSecond: 500}, tables
}

// agentClient is a collector's connection to one agent.
type agentClient struct {
	lab *testLab
	*wire.Conn
}

func (l *testLab) dialAgent(switchID string, role pki.Role) (*agentClient, error) {
	credentials, err := l.authority.Issue(pki.Request{Identity: pki.Identity{Role: role, Name: "collector-1"}})
	l.check(err)
	connection, err := tls.Dial("tcp", l.addresses[switchID].Agent.String(), credentials.AgentClientConfig(switchID))
	if err != nil {
		return nil, err
	}
	l.Cleanup(func() { _ = connection.Close() })
	controller, err := l.authority.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleController, Name: "controller-1"}})
	l.check(err)
	signing := grantsigner.Connection{Conn: connection, SwitchID: switchID, Controller: controller}
	return &agentClient{lab: l, Conn: wire.NewConn(signing)}, connection.SetDeadline(time.Now().Add(testTimeout))
}

// armAgent arms testTag at switchID, and returns the connection and the epoch.
func (l *testLab) armAgent(switchID string) (client *agentClient, epoch uint64) {
	l.Helper()
	client, err := l.dialAgent(switchID, pki.RoleCollector)
	l.check(err)
	client.subscribe()
	for {
		for _, status := range client.receiveMessage().GetStatuses() {
			if status.GetState() == pb.ArmState_armed {
				return client, status.GetEpoch()
			}
		}
	}
}

func (c *agentClient) subscribe(samplers ...*pb.Sampler) {
	c.lab.check(c.Send(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{{
		Tag: testTag, DriverId: 1, RequestTime: int64(c.lab.clock.Now()), Lease: int64(time.Hour), FlushInterval: int64(time.Hour), Samplers: samplers,
	}}}))
}

func (c *agentClient) receiveMessage() *pb.AgentMessage {
	c.lab.Helper()
	message := &pb.AgentMessage{}
	c.lab.check(c.Receive(message))
	return message
}

func (c *agentClient) fetch() {
	c.lab.check(c.Send(&pb.CollectorMessage{Fetches: []*pb.Fetch{{Tag: testTag}}}))
}

func (c *agentClient) receiveWatermark() *pb.Watermark {
	for {
		for _, batch := range c.receiveMessage().GetBatches() {
			if batch.GetWatermark() != nil {
				return batch.GetWatermark()
			}
		}
	}
}

// markPackets marks markCount packets of sampled, which must be running, and returns when they have left its switch.
func (l *testLab) markPackets(sampled traffic.Flow, markCount uint32) {
	client, epoch := l.armAgent(sampled.Switch)
	client.subscribe(&pb.Sampler{
		SamplerId: 1, Port: sampled.Port, Selector: sampled.Tuple.Selector().Proto(), MarksPerSecond: 1000, Window: int64(time.Hour),
		Lease: int64(time.Hour), GrantEpoch: epoch, Grants: []*pb.Range{{Count: markCount}}, IsFinalGrant: true, MarkLimit: &markCount,
	})
	l.waitUntil("the sample is complete", func() bool {
		client.fetch()
		return client.receiveWatermark().GetRecordCount() == 2*markCount
	})
}
