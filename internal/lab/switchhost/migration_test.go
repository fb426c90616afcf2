package switchhost

import (
	"path/filepath"
	"testing"

	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestDepartingGuestSendsNothingToItsRemovedPort(t *testing.T) {
	const departureCount = 50
	lab := newTestLab(t)
	lab.addSwitch("a", 0)
	lab.addSwitch("b", 0)
	busyFlow, tables := buildPath(1, []string{"a", "b"}, pb.Link_geneve)
	busyFlow.PacketsPerSecond = 100_000
	process := lab.runInProcess()
	lab.check(lab.tryStart(process, Setup{Switches: []string{"a", "b"}, Capture: true, Initial: Update{ApplyTables: tables}}))
	ports := []SwitchTables{{Switch: "a", Tables: vswitch.Tables{Ports: tables[0].Tables.Ports}}}
	for range departureCount {
		sentCount := lab.getStats(process).Guests.SentCount
		lab.update(process, Update{ApplyTables: ports, StartFlows: []traffic.Flow{busyFlow}})
		lab.waitUntil("the guest sends", func() bool { return lab.getStats(process).Guests.SentCount > sentCount })
		lab.update(process, Update{StopFlows: []packet.FlowID{busyFlow.ID}, RemoveTables: ports})
	}
	acceptedCount := int(lab.getStats(process).Guests.SentCount)
	frameCount := len(readCapture(lab, filepath.Join(process.config.OutputDirectory, SentCaptureFileName)))
	if acceptedCount != frameCount {
		t.Errorf("the port accepted %d of the guest's %d frames, expected all", acceptedCount, frameCount)
	}
}
