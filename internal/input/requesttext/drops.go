package requesttext

import (
	"strings"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// DropsFieldNames are the fields of ParseDrops.
var DropsFieldNames = []string{"vm", "nic", "switch", "since", "until"}

// ParseDrops returns the request with the texts that getField gives for DropsFieldNames.
func ParseDrops(getField func(name string) string, now time.Time) (*pb.ListDropsRequest, error) {
	getText, period := func(name string) string { return strings.TrimSpace(getField(name)) }, &pb.ListTracesRequest{}
	err := SetTimeRange(period, getText("since"), getText("until"), now)
	return &pb.ListDropsRequest{Vm: getText("vm"), Nic: getText("nic"), SwitchId: getText("switch"), Since: period.GetSince(), Until: period.GetUntil()}, err
}
