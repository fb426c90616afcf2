package vswitch_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// slowOutput takes 2 ms for each frame, and keeps the sequence numbers of flows 1 and 2.
type slowOutput [2]chan uint64

func (o slowOutput) Deliver(_ string, frame *packet.Frame) {
	// The first packet finds the queue empty, so it is delivered on the sender's goroutine.
	if frame.Sequence() > 0 {
		time.Sleep(2 * time.Millisecond)
	}
	o[frame.Label.FlowID-1] <- frame.Sequence()
}

func TestQueueKeepsItsRateWhenOneThreadCannot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packetCount = 100
		output := slowOutput{make(chan uint64, packetCount), make(chan uint64, packetCount)}
		s := vswitch.New(vswitch.Config{ID: "a", Clock: agent.NewSystemClock(), Output: output, ThreadCount: 2})
		if err := s.Apply(vswitch.Tables{
			Ports:  []vswitch.Port{{Name: clientPort, Network: tenantNetwork}, {Name: serverPort, Network: tenantNetwork}},
			Routes: []vswitch.Route{newRoute("10.0.2.0/24", vswitch.NextHop{Port: serverPort})},
		}); err != nil {
			t.Fatal(err)
		}
		if err := s.InjectFault(vswitch.Fault{
			ID: "queue", Kind: vswitch.FaultExhaustQueue, Queue: pb.Queue_vm_nic, Probability: 1, QueueLimit: vswitch.QueueLimit{Capacity: 2 * packetCount, PacketsPerSecond: 1000},
		}); err != nil {
			t.Fatal(err)
		}
		var expected []uint64
		for sequence := range uint64(packetCount) {
			expected = append(expected, sequence)
			for id := packet.FlowID(1); id <= 2; id++ {
				if err := s.ReceiveFromPort(clientPort, packet.Build(nil, &packet.Template{Flow: testFlow, FlowID: id, Size: 128, Sequence: sequence})); err != nil {
					t.Fatal(err)
				}
			}
		}
		time.Sleep((2*packetCount + 5) * time.Millisecond)
		for index, delivered := range output {
			var sequences []uint64
			for range len(delivered) {
				sequences = append(sequences, <-delivered)
			}
			if !slices.Equal(sequences, expected) {
				t.Errorf("flow %d has delivered %v after the queue's service time, expected 0 to %d", index+1, sequences, packetCount-1)
			}
		}
		time.Sleep(time.Second)
	})
}
