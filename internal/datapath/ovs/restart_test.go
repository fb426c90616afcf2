package ovs_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/agent/wire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// listEndedEpochs returns those of tag 1, or nil if the agent does not answer.
func (f *fixture) listEndedEpochs() []*pb.EndedEpoch {
	connection, err := f.Dial()
	if err != nil {
		return nil
	}
	defer connection.Close()
	session, reply := wire.NewConn(connection), &pb.AgentMessage{}
	request := &pb.CollectorMessage{Subscribes: []*pb.Subscribe{{Tag: 1, DriverId: 2, Lease: int64(time.Hour)}}}
	if session.Send(request) != nil || session.Receive(reply) != nil || len(reply.GetStatuses()) == 0 {
		return nil
	}
	return reply.GetStatuses()[0].GetEndedEpochs()
}

func TestRecordsOutliveRestarts(t *testing.T) {
	for _, process := range []string{"switch", "agent"} {
		t.Run(process, func(t *testing.T) {
			t.Parallel()
			var flags []string
			if process == "agent" {
				flags = []string{"--record-file", filepath.Join(t.TempDir(), "records")}
			}
			f := startFixture(t, flags...)
			observed := f.observeFrames(t, conformance.ToTunnel.BuildFrame(1))
			if process == "agent" {
				f.Agent.Kill()
				requireSuccess(t, os.RemoveAll(filepath.Join(f.Directory, "proxy")))
				f.startAgent(t, flags...)
			} else {
				requireSuccess(t, f.Restart())
			}
			waitUntil(t, "the agent offers the records of the ended epoch", func() bool {
				ended := f.listEndedEpochs()
				return len(ended) == 1 && ended[0].GetRecordCount() > 0 && int(ended[0].GetRecordCount()) == len(observed.Events)
			})
		})
	}
}
