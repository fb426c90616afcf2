package agent_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// blockedMemory does not return from Grow until release is closed.
type blockedMemory struct {
	agent.HeapMemory
	entered, release chan struct{}
	enterOnce        sync.Once
}

func (m *blockedMemory) Grow(size int) ([]byte, error) {
	m.enterOnce.Do(func() { close(m.entered) })
	<-m.release
	return m.HeapMemory.Grow(size)
}

func TestHooksDoNotWaitForTheRecordMemory(t *testing.T) {
	memory := &blockedMemory{entered: make(chan struct{}), release: make(chan struct{})}
	f := restart(t, memory)
	<-memory.entered
	f.logVariedPackets(1000)
	close(memory.release)
	f.Close()
	if ended := restart(t, memory).status.GetEndedEpochs(); len(ended) != 1 || !ended[0].GetIsComplete() || ended[0].GetRecordCount() != 2000 {
		t.Errorf("ended epochs = %v, expected a complete one with 2,000 records", ended)
	}
}

// removalObserver calls observe for each removed rule, which the agent reports only after it has released its mutex.
type removalObserver struct {
	immediateDatapath
	observe func()
}

func (d *removalObserver) RemoveRule(agent.Rule) { d.observe() }

func TestRemovePortLetsHooksRunBetweenItsTraces(t *testing.T) {
	const traceCount = 1000
	datapath := &removalObserver{observe: func() {}}
	f := &fixture{Agent: agent.New(agent.Config{Datapath: datapath, ArmPerTrace: true, Clock: &manualClock{}})}
	f.session = f.OpenSession(func() {})
	for tag := range uint64(traceCount) {
		f.startSampler(tag+1, testPacket.Flow, 10, 300)
	}
	markCount := 0
	datapath.observe = func() {
		if f.ArriveFromPort(testPort, &testPacket).IsMarked() {
			markCount++
		}
	}
	f.RemovePort(testPort)
	if state := f.getSampler(traceCount).GetState(); markCount < traceCount/2 || state != pb.SamplerState_sampler_port_removed {
		t.Errorf("%d marks during the removal, and the last sampler is %s; expected over %d and a removed port", markCount, state, traceCount/2)
	}
}

// BenchmarkHookDelay reports the delays of marked packets while the agent does work for each of 65,000 traces.
func BenchmarkHookDelay(b *testing.B) {
	const traceCount = 65000
	for name, work := range map[string]func(f *fixture){
		"RemovePort":         func(f *fixture) { f.RemovePort(testPort) },
		"DeclareLostRecords": func(f *fixture) { f.DeclareLostRecords(agent.AnyTag, 0, 0) },
		"Session.Close":      func(f *fixture) { f.session.Close() },
	} {
		b.Run(name, func(b *testing.B) {
			var longestDelays []time.Duration
			for b.Loop() {
				f, tuple := newFixture(b, agent.Config{ArmPerTrace: true}, &fakeDatapath{}), testPacket.Flow
				for tag := range uint64(traceCount) {
					tuple.SourcePort = uint16(tag + 1)
					f.startSampler(tag+1, tuple, 10, 300)
				}
				var isDone atomic.Bool
				var longest time.Duration
				go func() { work(f); isDone.Store(true) }()
				for encoded := (mark.Mark{Tag: testTag}).Append(nil); !isDone.Load(); time.Sleep(20 * time.Microsecond) {
					start := time.Now()
					f.ArriveFromTunnel("peer", pb.Link_geneve, encoded, &testPacket)
					longest = max(longest, time.Since(start))
				}
				f.Close()
				longestDelays = append(longestDelays, longest)
			}
			slices.Sort(longestDelays)
			b.ReportMetric(float64(longestDelays[len(longestDelays)/2].Microseconds()), "µs-longest-delay")
		})
	}
}
