package vswitch_test

import (
	"bytes"
	"cmp"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	tenantNetwork = 7
	clientPort    = "client/eth0"
	serverPort    = "server/eth0"
	testFlowID    = packet.FlowID(11)
	testTag       = mark.Tag(0x0102030405)
	// packetInterval is long enough for the sampler of startTrace to mark every packet.
	packetInterval = 10 * time.Millisecond
)

var (
	parseAddress = netip.MustParseAddr
	parsePrefix  = netip.MustParsePrefix
	testFlow     = flow.Tuple{
		Protocol: flow.TCP, Source: parseAddress("10.0.1.5"), SourcePort: 51514, Destination: parseAddress("10.0.2.9"), DestinationPort: 443,
	}
)

// network is the switches a, b and c with real agents, on virtual time. Its underlay delivers synchronously.
//
//	client/eth0 - a -Geneve- b -VXLAN-GPE- c - server/eth0
type network struct {
	t        *testing.T
	switches map[string]*vswitch.Switch
	agents   map[string]*testAgent
	sequence uint64
	// hasCompactMarks applies to the agents that start afterwards.
	hasCompactMarks bool

	mutex      sync.Mutex // Guards the fields below.
	events     []vswitch.Event
	deliveries []delivery
	datagrams  []capturedDatagram
	sendError  error
}

type testAgent struct {
	datapath agent.Datapath
	session  *agent.Session
	// records are those that the session has returned, in the form of formatRecord.
	records []string
}

type delivery struct {
	portName string
	frame    packet.Frame
}

type capturedDatagram struct {
	link  pb.Link
	bytes []byte
}

// testUnderlay is the vswitch.Underlay of the switch id.
type testUnderlay struct {
	network *network
	id      string
}

func (u testUnderlay) Send(peer string, link pb.Link, datagram []byte) error {
	u.network.mutex.Lock()
	err := u.network.sendError
	u.network.datagrams = append(u.network.datagrams, capturedDatagram{link, bytes.Clone(datagram)})
	u.network.mutex.Unlock()
	if err == nil {
		u.network.switches[peer].ReceiveFromTunnel(u.id, datagram, 0)
	}
	return err
}

func (testUnderlay) DrainReceiveQueue(done func()) { done() }

func (*network) CountPacket(vswitch.FlowPoint, uint32) {} // TestLedgerCountsEveryPacketOfAFlow has its own ledger.

func (n *network) Record(event vswitch.Event) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.events = append(n.events, event)
}

func (n *network) Deliver(portName string, frame *packet.Frame) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delivered := *frame
	delivered.Bytes = bytes.Clone(frame.Bytes)
	n.deliveries = append(n.deliveries, delivery{portName, delivered})
}

func newRoute(destination string, nextHops ...vswitch.NextHop) vswitch.Route {
	return vswitch.Route{Network: tenantNetwork, Match: vswitch.Match{Destination: parsePrefix(destination)}, NextHops: nextHops}
}

func newGeneveHop(peer string) vswitch.NextHop {
	return vswitch.NextHop{Peer: peer, Link: pb.Link_geneve}
}

func newPort(name string, addresses ...string) vswitch.Port {
	port := vswitch.Port{Name: name, Network: tenantNetwork}
	for _, address := range addresses {
		port.Addresses = append(port.Addresses, parseAddress(address))
	}
	return port
}

func newClientPort() vswitch.Port {
	port := newPort(clientPort, "10.0.1.5", "2001:db8:1::5")
	port.Flows = []vswitch.PortFlow{{ID: testFlowID}}
	return port
}

func newServerPort() vswitch.Port { return newPort(serverPort, "10.0.2.9", "2001:db8:2::9") }

// runNetwork calls scenario, and then checks the invariants that hold for every network.
func runNetwork(t *testing.T, scenario func(n *network)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		n := &network{t: t, switches: map[string]*vswitch.Switch{}, agents: map[string]*testAgent{}}
		clock := agent.NewSystemClock()
		for _, id := range []string{"a", "b", "c"} {
			n.switches[id] = vswitch.New(vswitch.Config{ID: id, Seed: 1, Clock: clock, Underlay: testUnderlay{n, id}, Output: n, Ledger: n})
			n.startAgent(id)
			defer n.switches[id].StopAgent()
		}
		toC := vswitch.NextHop{Peer: "c", Link: pb.Link_vxlan_gpe}
		n.apply("a", vswitch.Tables{
			Ports:  []vswitch.Port{newClientPort()},
			Routes: []vswitch.Route{newRoute("0.0.0.0/0", newGeneveHop("b")), newRoute("::/0", newGeneveHop("b"))},
		})
		n.apply("b", vswitch.Tables{Routes: []vswitch.Route{
			newRoute("10.0.1.0/24", newGeneveHop("a")), newRoute("10.0.2.0/24", toC),
			newRoute("2001:db8:1::/48", newGeneveHop("a")), newRoute("2001:db8:2::/48", toC),
		}})
		n.apply("c", vswitch.Tables{
			Ports:  []vswitch.Port{newServerPort()},
			Routes: []vswitch.Route{newRoute("0.0.0.0/0", newGeneveHop("b")), newRoute("::/0", newGeneveHop("b"))},
		})
		scenario(n)
		n.waitUntilIdle()
		for id, s := range n.switches {
			checkCounters(t, id, s.Counters())
		}
		if count := n.sumCounters().Altered; count != 0 {
			t.Errorf("%d packets were altered, expected 0", count)
		}
		n.checkLedgerTree()
		n.checkAgentRecords()
	})
}

func (n *network) startAgent(id string) {
	next := &testAgent{}
	if previous := n.agents[id]; previous != nil {
		n.readRecords(id)
		next.records = previous.records
	}
	next.session = n.switches[id].StartAgent(func(datapath agent.Datapath) *agent.Agent {
		next.datapath = datapath
		return agent.New(agent.Config{Datapath: datapath, ArmPerTrace: true, HooksAllPackets: true, HasFingerprints: n.hasCompactMarks, HasCompactMarks: n.hasCompactMarks})
	}).OpenSession(func() {})
	n.agents[id] = next
}

func (n *network) apply(id string, tables vswitch.Tables) {
	n.t.Helper()
	if err := n.switches[id].Apply(tables); err != nil {
		n.t.Fatal(err)
	}
}

// inject supplies the ID "fault" and the probability 1 unless fault has its own.
func (n *network) inject(id string, fault vswitch.Fault) {
	n.t.Helper()
	fault.ID, fault.Probability = cmp.Or(fault.ID, "fault"), cmp.Or(fault.Probability, 1)
	if err := n.switches[id].InjectFault(fault); err != nil {
		n.t.Fatal(err)
	}
}

func newSubscribe(tag mark.Tag) *pb.Subscribe {
	return &pb.Subscribe{Tag: uint64(tag), DriverId: 1, Lease: int64(time.Hour), FlushInterval: int64(time.Second)}
}

// subscribe sends request and returns the last status of the reply.
func subscribe(session *agent.Session, request *pb.Subscribe) *pb.HopStatus {
	session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{request}})
	var status *pb.HopStatus
	for message := session.NextStatuses(); message != nil; message = session.NextStatuses() {
		status = message.GetStatuses()[len(message.GetStatuses())-1]
	}
	return status
}

func newSampler(portName string, selector flow.Selector, epoch uint64, packetCount uint32) *pb.Sampler {
	return &pb.Sampler{
		SamplerId: 1, Port: portName, Selector: selector.Proto(), MarksPerSecond: 1000, Window: int64(time.Hour), Lease: int64(time.Hour),
		GrantEpoch: epoch, Grants: []*pb.Range{{Count: packetCount}}, IsFinalGrant: true, MarkLimit: &packetCount,
	}
}

// startTrace arms every switch, and lets the client's port mark packetCount packets or probes of tuple.
func (n *network) startTrace(tuple flow.Tuple, packetCount uint32, isProbe bool) {
	subscribe(n.agents["b"].session, newSubscribe(testTag))
	subscribe(n.agents["c"].session, newSubscribe(testTag))
	request := newSubscribe(testTag)
	sampler := newSampler(clientPort, tuple.Selector(), subscribe(n.agents["a"].session, request).GetEpoch(), packetCount)
	sampler.Probe, request.Samplers = isProbe, []*pb.Sampler{sampler}
	subscribe(n.agents["a"].session, request)
	time.Sleep(packetInterval)
	synctest.Wait()
}

func (n *network) sendFrame(id, portName string, frame []byte) {
	n.t.Helper()
	if err := n.switches[id].ReceiveFromPort(portName, frame); err != nil {
		n.t.Fatal(err)
	}
}

// send sends packetCount packets of template from the client, with increasing sequence numbers.
func (n *network) send(template packet.Template, packetCount int) {
	n.t.Helper()
	template.FlowID = cmp.Or(template.FlowID, testFlowID)
	for range packetCount {
		n.sequence++
		template.Sequence = n.sequence
		n.sendFrame("a", clientPort, packet.Build(nil, &template))
		time.Sleep(packetInterval)
		synctest.Wait()
	}
}

// sendReply answers the last delivery from its port at the switch id, and returns the last delivery after that.
func (n *network) sendReply(id string) delivery {
	n.t.Helper()
	request := n.deliveries[len(n.deliveries)-1]
	n.sendFrame(id, request.portName, packet.Build(nil, &packet.Template{Flow: request.frame.Flow.Reverse(), FlowID: request.frame.Label.FlowID.Reply()}))
	return n.deliveries[len(n.deliveries)-1]
}

func (n *network) waitUntilIdle() {
	time.Sleep(time.Minute)
	synctest.Wait()
}
