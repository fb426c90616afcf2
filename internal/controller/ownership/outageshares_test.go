package ownership

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestListsOfOutagesDoNotGrowWithTheCollectors(t *testing.T) {
	const deadCount = 3000
	for _, collectorCount := range []int{3, 12} {
		var names []string
		for index := range collectorCount {
			names = append(names, fmt.Sprint("collector-", index))
		}
		health, probers := NewSwitchHealth(time.Minute), map[string]bool{}
		for period := range collectorCount {
			now := time.Duration(period) * proberPeriod
			health.AddReport(now, names[0], &pb.SwitchReport{Failed: []*pb.FailedSwitch{{SwitchId: "gateway", WaitingTags: make([]uint64, commonWaitingCount)}}})
			for index := range deadCount {
				health.AddReport(now, names[index%collectorCount], &pb.SwitchReport{Failed: []*pb.FailedSwitch{{SwitchId: fmt.Sprint("host-", index)}}})
			}
			shares, counts := health.ShareOutages(now, names), map[string]int{}
			for _, name := range names {
				for _, outage := range shares.GetList(name).GetOutages() {
					counts[outage.GetSwitchId()]++
					probers[name] = probers[name] || outage.GetSwitchId() == "host-0"
				}
			}
			for switchID, count := range counts {
				if isCommon := switchID == "gateway"; isCommon && count != collectorCount || !isCommon && count != 2 || len(counts) != deadCount+1 {
					t.Fatalf("%d of %d collectors get %s, of %d outages; expected all for the gateway, and 2 for each host", count, collectorCount, switchID, len(counts))
				}
			}
		}
		for _, name := range names {
			if !probers[name] {
				t.Errorf("%s of %d collectors never had its turn for host-0", name, collectorCount)
			}
		}
	}
}
