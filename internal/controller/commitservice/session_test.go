package commitservice_test

import (
	"net"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/internal/controller/ownership"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestSessionEndsIfNoReportArrives(t *testing.T) {
	t.Parallel()
	controller := startController(t, storetest.Start(t), "c0", 0)
	// This session keeps the collector live, as one with another controller would.
	controller.connectCollector("a", nil)
	controller.waitForCollectors("a")
	near, far := net.Pipe()
	defer near.Close()
	go controller.ServeCollector(far, "a")
	testrequire.NoError(t, near.SetDeadline(time.Now().Add(time.Minute)))
	connection, preferredCount := wire.NewConn(near), 0
	for message := new(pb.ControllerMessage); connection.Receive(message) == nil; message = new(pb.ControllerMessage) {
		if message.GetTick().GetIsPreferred() {
			preferredCount++
		}
	}
	// Only a pipe that either end has closed refuses a deadline.
	if near.SetDeadline(time.Time{}) == nil {
		t.Error("the session is open after a minute without a report, expected its end")
	}
	if preferredCount > ownership.MaxUnansweredTickCount {
		t.Errorf("%d unanswered ticks were preferred, expected at most %d", preferredCount, ownership.MaxUnansweredTickCount)
	}
}
