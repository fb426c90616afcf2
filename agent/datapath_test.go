package agent_test

import (
	"math"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	testTag  = 77
	testPort = agent.PortID(5)
)

var testPacket = agent.Packet{Size: 100, Flow: flow.Tuple{
	Protocol: flow.TCP, Network: 9,
	Source: netip.MustParseAddr("10.0.1.5"), SourcePort: 51514, Destination: netip.MustParseAddr("10.0.2.9"), DestinationPort: 443,
}}

// fakeDatapath installs rules after installDelay and drains after drainDelay.
type fakeDatapath struct {
	installDelay, drainDelay time.Duration
	installError             error
	sendProbe                func(agent.Probe)
	// drain, if set, replaces drainDelay.
	drain     func(done func())
	mutex     sync.Mutex
	ruleCount int
}

func (*fakeDatapath) LookupPort(name string) (agent.PortID, bool) {
	return testPort, name == "vm-1/eth0"
}

func (d *fakeDatapath) InstallRule(_ agent.Rule, done func(error)) {
	err := d.installError
	runAfter(d.installDelay, func() {
		if err == nil {
			d.addRules(1)
		}
		done(err)
	})
}

func (d *fakeDatapath) RemoveRule(agent.Rule)       { d.addRules(-1) }
func (d *fakeDatapath) SendProbe(probe agent.Probe) { d.sendProbe(probe) }

func (d *fakeDatapath) Drain(_ mark.Tag, done func()) {
	if d.drain != nil {
		d.drain(done)
	} else {
		runAfter(d.drainDelay, done)
	}
}

func (d *fakeDatapath) addRules(count int) int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.ruleCount += count
	return d.ruleCount
}

func runAfter(delay time.Duration, callback func()) {
	if delay == 0 {
		callback()
	} else {
		time.AfterFunc(delay, callback)
	}
}

// fixture is an agent and a collector's session with it.
type fixture struct {
	*agent.Agent
	datapath     *fakeDatapath
	session      *agent.Session
	requestCount int64
	status       *pb.HopStatus
	batches      []*pb.RecordBatch
}

func newFixture(tb testing.TB, config agent.Config, datapath *fakeDatapath) *fixture {
	config.Datapath = datapath
	f := &fixture{Agent: agent.New(config), datapath: datapath}
	f.session = f.OpenSession(func() {})
	tb.Cleanup(f.Close)
	return f
}

// advance lets virtual time pass, and reads what the agent has to send.
func (f *fixture) advance(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
	f.read()
}

func (f *fixture) read() {
	for message := f.session.Next(); message != nil; message = f.session.Next() {
		for _, status := range message.GetStatuses() {
			f.status = status
		}
		f.batches = append(f.batches, message.GetBatches()...)
	}
}

func (f *fixture) subscribe(tag uint64, samplers ...*pb.Sampler) {
	f.requestCount++
	f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{{
		Tag: tag, DriverId: 1, RequestTime: f.requestCount, Lease: int64(time.Hour), FlushInterval: int64(time.Second), Samplers: samplers,
		IsBatch: tag >= firstBatchTag && tag < 2*firstBatchTag,
	}}})
	f.read()
}

func (f *fixture) fetch() {
	f.session.Handle(&pb.CollectorMessage{Fetches: []*pb.Fetch{{Tag: testTag}}})
}

func makeSampler(tuple flow.Tuple, rate float64) *pb.Sampler {
	return &pb.Sampler{
		Port: "vm-1/eth0", Selector: tuple.Selector().Proto(), MarksPerSecond: rate,
		Window: int64(time.Minute), Lease: int64(time.Hour), MarkLimit: new(uint32(math.MaxUint32)),
	}
}

func (f *fixture) startSampler(tag uint64, tuple flow.Tuple, rate float64, packetCount uint32) *pb.Sampler {
	return f.grant(tag, makeSampler(tuple, rate), packetCount)
}

// grant arms tag, and grants packetCount IDs to sampler.
func (f *fixture) grant(tag uint64, sampler *pb.Sampler, packetCount uint32) *pb.Sampler {
	f.subscribe(tag, sampler)
	sampler.GrantEpoch, sampler.Grants = f.status.GetEpoch(), []*pb.Range{{Count: packetCount}}
	f.subscribe(tag, sampler)
	return sampler
}

func (f *fixture) receiveMarked(packetID mark.PacketID) agent.Visit {
	return f.ArriveFromTunnel("peer", pb.Link_geneve, mark.Mark{Tag: testTag, PacketID: packetID, HopIndex: 1}.Append(nil), &testPacket)
}

func (f *fixture) listRecords() (records []wire.Record) {
	for _, batch := range f.batches {
		for record := range wire.Records(batch) {
			records = append(records, record)
		}
	}
	return records
}

func (f *fixture) findWatermark() (watermark *pb.Watermark) {
	for _, batch := range f.batches {
		if batch.GetWatermark() != nil {
			watermark = batch.GetWatermark()
		}
	}
	return watermark
}
