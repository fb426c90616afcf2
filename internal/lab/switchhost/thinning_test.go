package switchhost

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/traffic"
)

func TestFlowIsThinnedOnlyAfterItsLastMark(t *testing.T) {
	lab := newTestLab(t)
	sender, pairFlow, _ := startPair(lab, lab.runInProcess(), Setup{})
	pairFlow.ThinAfter = time.Millisecond
	lab.update(sender, Update{StartFlows: []traffic.Flow{pairFlow}})
	lab.waitUntil("the guest has sent 20 packets", func() bool { return lab.getStats(sender).Guests.SentCount >= 20 })
	if thinnedCount := lab.getStats(sender).ThinnedPacketCount; thinnedCount != 0 {
		t.Errorf("%d packets were left out before any mark, expected none", thinnedCount)
	}
	lab.markPackets(pairFlow, 2)
	marked := lab.getStats(sender)
	lab.waitUntil("the guest sends some packets and leaves out most", func() bool {
		stats := lab.getStats(sender)
		sentCount := stats.Guests.SentCount - marked.Guests.SentCount
		return sentCount > 2 && stats.ThinnedPacketCount > 4*sentCount
	})
}
