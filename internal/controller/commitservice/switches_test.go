package commitservice_test

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestOldFailureIsListedOnlyAfterOtherCollectorsCouldReport(t *testing.T) {
	t.Parallel()
	controller := startController(t, storetest.Start(t), "c0", 0)
	reporter := controller.connectCollector("a", nil)
	controller.connectCollector("b", nil)
	tag := controller.createTrace(0).GetTag()
	controller.waitForCollectors("a", "b")
	startTime := time.Now()
	storetest.WaitUntil(t, "the switch is listed", func() bool {
		reporter.send(&pb.CollectorReport{Switches: &pb.SwitchReport{Failed: []*pb.FailedSwitch{{SwitchId: "router-1", FirstAttemptAge: 6e9, WaitingTags: []uint64{tag}}}}})
		return len(controller.ListWaitedSwitches(func(string) bool { return true })) > 0
	})
	if delay := time.Since(startTime); delay < 3*time.Second {
		t.Errorf("the switch was listed %s after the first report, expected at least 3s", delay)
	}
}
