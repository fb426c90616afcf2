package faults

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// fixture is an injector on virtual time, with a switch that has no queues.
type fixture struct {
	*Injector
	agent.Datapath
	t       *testing.T
	clock   agent.Clock
	builder eventlog.Builder

	isStopped, isStalled atomic.Bool

	mutex                 sync.Mutex // Guards the fields below.
	agent                 *agent.Agent
	ruleCount, nextPacket int
}

func runFixture(t *testing.T, config Config, initialFaults []Fault, test func(*fixture)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, clock: agent.NewSystemClock()}
		config.SwitchID, config.Clock, config.Ledger = "a", f.clock, &f.builder
		config.SetReceiving = func(isReceiving bool) { f.isStalled.Store(!isReceiving) }
		f.Injector = NewInjector(config)
		for index := range initialFaults {
			f.Inject(&initialFaults[index])
		}
		f.Start(f)
		defer f.Close()
		test(f)
	})
}

func (f *fixture) runLocked(function func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	function()
}

func (f *fixture) StartAgent(newAgent func(agent.Datapath) *agent.Agent) *agent.Agent {
	started := newAgent(f)
	f.runLocked(func() { f.agent = started })
	return started
}

func (f *fixture) StartOffloadingAgent(config agent.Config, newAgent func(agent.Config) *agent.Agent) *agent.Agent {
	return f.StartAgent(func(datapath agent.Datapath) *agent.Agent {
		config.Datapath = datapath
		return newAgent(config)
	})
}

func (f *fixture) CloseAgent() { f.getAgent().Close() }
func (*fixture) StopAgent()    {}
func (f *fixture) SetForwarding(isForwarding bool) {
	f.isStopped.Store(!isForwarding)
}
func (f *fixture) RemoveRule(agent.Rule)         { f.runLocked(func() { f.ruleCount-- }) }
func (f *fixture) Drain(_ mark.Tag, done func()) { done() }

func (f *fixture) InstallRule(_ agent.Rule, done func(error)) {
	f.runLocked(func() { f.ruleCount++ })
	done(nil)
}

func (f *fixture) RuleCount() (count int) {
	f.runLocked(func() { count = f.ruleCount })
	return count
}

func (f *fixture) getAgent() (current *agent.Agent) {
	f.runLocked(func() { current = f.agent })
	return current
}

// logPackets makes the agent log count arrivals for tag.
func (f *fixture) logPackets(tag mark.Tag, count int) {
	for range count {
		f.nextPacket++
		encoded := mark.Mark{Tag: tag, PacketID: mark.PacketID(f.nextPacket), HopIndex: 1}.Append(nil)
		f.getAgent().ArriveFromTunnel("b", pb.Link_geneve, encoded, &agent.Packet{Size: 100})
	}
}

// sleepUntil returns when all that is due at labTime has happened.
func (f *fixture) sleepUntil(labTime time.Duration) {
	time.Sleep(labTime - f.clock.Now())
	synctest.Wait()
}

type received[Message taggedMessage] struct {
	time    time.Duration
	message Message
}

// testCollector reads a link as soon as it has a message. Read its fields after sleepUntil.
type testCollector struct {
	*Link
	fixture  *fixture
	context  context.Context
	statuses []received[*pb.HopStatus]
	batches  []received[*pb.RecordBatch]
}

func (f *fixture) connect(name string) *testCollector {
	ctx, disconnect := context.WithCancel(f.t.Context())
	wake := make(chan struct{}, 1)
	c := &testCollector{fixture: f, context: ctx}
	c.Link = f.OpenLink(name, func() {
		select {
		case wake <- struct{}{}:
		default:
		}
	}, disconnect)
	go func() {
		for ctx.Err() == nil {
			for message := c.Next(); message != nil; message = c.Next() {
				for _, status := range message.GetStatuses() {
					c.statuses = append(c.statuses, received[*pb.HopStatus]{f.clock.Now(), status})
				}
				for _, batch := range message.GetBatches() {
					c.batches = append(c.batches, received[*pb.RecordBatch]{f.clock.Now(), batch})
				}
			}
			select {
			case <-wake:
			case <-ctx.Done():
			}
		}
	}()
	return c
}

func (c *testCollector) subscribe(tag mark.Tag) {
	c.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{{
		Tag: uint64(tag), DriverId: 1, RequestTime: int64(c.fixture.clock.Now()), Lease: int64(time.Hour), FlushInterval: int64(time.Hour),
	}}})
	synctest.Wait()
}

func (c *testCollector) fetch(tag mark.Tag) {
	c.Handle(&pb.CollectorMessage{Fetches: []*pb.Fetch{{Tag: uint64(tag)}}})
	synctest.Wait()
}

// findStatus returns the first status of tag with state, and its time; -1 if there is none.
func (c *testCollector) findStatus(tag mark.Tag, state pb.ArmState) (*pb.HopStatus, time.Duration) {
	for _, status := range c.statuses {
		if status.message.GetTag() == uint64(tag) && status.message.GetState() == state {
			return status.message, status.time
		}
	}
	return nil, -1
}

// listRecordTimes returns the times of the batches of tag that hold records.
func (c *testCollector) listRecordTimes(tag mark.Tag) (times []time.Duration) {
	for _, batch := range c.batches {
		if batch.message.GetTag() == uint64(tag) && len(batch.message.GetPacketIds()) > 0 {
			times = append(times, batch.time)
		}
	}
	return times
}
