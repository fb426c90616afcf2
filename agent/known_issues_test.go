package agent_test

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
)

func TestStalledPortIsReportedBesideABusyOne(t *testing.T) {
	listStalls := func(hasBusyFlow bool) string {
		f, stalledFlow := newStallFixture(t), testPacket.Flow
		stalledFlow.SourcePort++
		f.startSampler(testTag+1, stalledFlow, 1, 300)
		// The packets of stalledFlow wait in a queue until resumeTime, so no drain finishes before it.
		if f.resumeTime = 20 * time.Second; hasBusyFlow {
			f.sendUntil(f.resumeTime)
		}
		f.advanceTo(21 * time.Second)
		f.subscribe(testTag + 1)
		return formatStalls(f.getSampler(testTag + 1))
	}
	if listStalls(false) == "" {
		t.Fatal("without a busy flow the sampler has no stall, expected one")
	}
	stalls := listStalls(true)
	expectedfailure.Run(t, "a stalled port is not detected while another traced flow of its switch has packets", func(t testing.TB) {
		if stalls == "" {
			t.Error("the sampler has no stall, expected one of about 20 s")
		}
	})
}
