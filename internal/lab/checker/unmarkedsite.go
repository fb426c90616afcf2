package checker

import (
	"errors"
	"fmt"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// checkUnmarkedSite checks that site lost at least unmarked_packet_count packets of the flow, for its reason, and that they had
// entered early enough for a watermark that the site's switch had handed over before the verdict was readable.
func (c *traceCheck) checkUnmarkedSite(site *pb.LossSite, reply bool) error {
	switch {
	case site.GetPacketCount() != 0 || len(site.GetPacketIds()) != 0:
		return errors.New("it has both marked and unmarked packets")
	case !c.isFlowCounted():
		return errors.New("it has unmarked packets, but the ledger counts none of the traced packets")
	}
	flows, switchID, senderID := c.index.ListFlowCounts(c.trace, reply).ExcludeFiltered(), site.GetSwitchId(), site.GetPreviousSwitchId()
	watermarkTime := c.findLastWatermarkTime(switchID)
	if watermarkTime == 0 {
		return errors.New("the switch had not confirmed its rule, or no watermark of it had passed")
	}
	var lostCount int
	if startTime := c.submitTime.Add(-countLeadTime); site.GetKind() == pb.SiteKind_before_hop {
		if site.GetDrop().GetReason() != pb.DropReason_unknown || senderID == "" {
			return errors.New("a link has a reason, or no sender")
		}
		lostCount = flows.CountLostOnLink(history.CoverPeriods(startTime, watermarkTime.Add(c.run.ClockTolerance-c.run.TransitBound)), senderID, switchID)
	} else {
		span := history.CoverPeriods(startTime, watermarkTime.Add(c.run.ClockTolerance))
		if lostCount = flows.CountDiscards(span, switchID, site.GetDrop().GetReason()); senderID != "" && flows.Sum(span, ledger.Arrived, switchID, senderID) == 0 {
			return fmt.Errorf("no packet came from %s", senderID)
		}
	}
	return checkCount("unmarked_packet_count", site.GetUnmarkedPacketCount(), max(0, lostCount))
}

// findLastWatermarkTime returns the time of the latest watermark of a confirmed epoch of switchID that the verdict can rest on, or 0.
func (c *traceCheck) findLastWatermarkTime(switchID string) (lastTime ledger.Time) {
	byTime := c.getLatestEvidenceTime()
	for _, epoch := range c.getHop(switchID).epochs {
		for _, handover := range epoch.Handovers {
			if handover.WatermarkTime > lastTime && epoch.isConfirmed(byTime) && epoch.findPassedWatermark(handover.WatermarkTime, 0, byTime) != nil {
				lastTime = handover.WatermarkTime
			}
		}
	}
	return lastTime
}
