package switchhost

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestSwitchWithoutPowerIsSilentUntilItReturns(t *testing.T) {
	lab := newTestLab(t)
	receiver := lab.runInProcess()
	startPair(lab, receiver, Setup{})
	client, firstEpoch := lab.armAgent("b")
	readResult := make(chan error, 1)
	go func() {
		var err error
		for err == nil {
			err = client.Receive(&pb.AgentMessage{})
		}
		readResult <- err
	}()
	lab.update(receiver, Update{TracerFaults: []faults.Fault{{ID: "power", Kind: faults.StopSwitch, IsPowerLoss: true, Switches: []string{"b"}}}})
	lab.waitUntil("a dial times out", func() bool {
		connection, err := net.DialTimeout("tcp", lab.addresses["b"].Agent.String(), 200*time.Millisecond)
		if err == nil {
			lab.check(connection.Close())
		}
		failure, found := errors.AsType[net.Error](err)
		return found && failure.Timeout()
	})
	select {
	case err := <-readResult:
		t.Fatalf("the connection ended with %v, expected it to stay open without power", err)
	default:
	}
	lab.update(receiver, Update{ClearFaults: []string{"power"}})
	if err := <-readResult; errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the old connection gave %v, expected it to close when the power returns", err)
	}
	if _, secondEpoch := lab.armAgent("b"); secondEpoch == firstEpoch {
		t.Errorf("epoch %d survived the power loss", firstEpoch)
	}
}
