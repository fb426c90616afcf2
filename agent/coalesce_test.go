package agent_test

import (
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/agent/wire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// serveTestConnection runs a session of f on connection until the test ends.
func (f *fixture) serveTestConnection(t *testing.T, connection net.Conn) {
	var server sync.WaitGroup
	server.Go(func() { _ = f.ServeConnection(t.Context(), agent.NewConnection(connection)) })
	t.Cleanup(server.Wait)
}

func sendSubscribe(t *testing.T, collector *wire.Conn, tag uint64) {
	if err := collector.Send(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{{Tag: tag, DriverId: 1, Lease: int64(time.Hour)}}}); err != nil {
		t.Error(err)
	}
}

// receiveStatuses returns the number of messages up to the first status of lastTag.
func receiveStatuses(t *testing.T, collector *wire.Conn, lastTag uint64) (messageCount int) {
	for {
		message := &pb.AgentMessage{}
		if err := collector.Receive(message); err != nil {
			t.Fatalf("status of tag %d: %v", lastTag, err)
		}
		messageCount++
		for _, status := range message.GetStatuses() {
			if status.GetTag() == lastTag {
				return messageCount
			}
		}
	}
}

func TestRepliesAreCoalescedOnlyWhileTheyAreFrequent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agentEnd, collectorEnd := net.Pipe()
		newFixture(t, agent.Config{}, &fakeDatapath{}).serveTestConnection(t, agentEnd)
		collector := wire.NewConn(collectorEnd)
		const requestCount = 1000
		go func() {
			for tag := range uint64(requestCount) {
				time.Sleep(time.Millisecond)
				sendSubscribe(t, collector, tag+1)
			}
		}()
		startTime := time.Now()
		// A burst of 40, and then 50 statuses in each of 20 intervals, with at most 32 in a message.
		if messageCount := receiveStatuses(t, collector, requestCount); messageCount > 85 || time.Since(startTime) > 1050*time.Millisecond {
			t.Errorf("%d messages in %s, expected at most 85 in 1.05 s", messageCount, time.Since(startTime))
		}
		time.Sleep(time.Second)
		startTime = time.Now()
		sendSubscribe(t, collector, requestCount+1)
		if receiveStatuses(t, collector, requestCount+1); time.Since(startTime) != 0 {
			t.Errorf("reply after %s on an idle connection, expected no delay", time.Since(startTime))
		}
	})
}

// Each round exceeds the burst, and ends with a request far below SO_RCVLOWAT. The pauses let the coalescing end.
func TestEveryRequestIsAnsweredAcrossCoalescedReads(t *testing.T) {
	agentEnd, collectorEnd := connectOverTCP(t)
	newFixture(t, agent.Config{}, &fakeDatapath{}).serveTestConnection(t, agentEnd)
	collector, tag := wire.NewConn(collectorEnd), uint64(0)
	if err := collector.SetDeadline(time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	for _, requestCount := range []int{45, 1, 10, 1} {
		for range requestCount {
			tag++
			sendSubscribe(t, collector, tag)
			receiveStatuses(t, collector, tag)
		}
		time.Sleep(200 * time.Millisecond)
	}
}
