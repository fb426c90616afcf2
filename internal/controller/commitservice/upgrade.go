package commitservice

import (
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// upgradeQuietPeriod stands in for the list of controllers, which an external etcd does not have. It equals the time after
// which a stopped controller loses its vote on the cluster's clock.
const upgradeQuietPeriod = time.Hour

// upgradeProgress follows which controllers still run release 0.3.0. Its times are counted from the start of this controller.
type upgradeProgress struct {
	isUpgraded      map[string]bool
	lastEarlierTime time.Duration
}

func (u *upgradeProgress) addHeartbeat(now time.Duration, heartbeat *pb.ControllerHeartbeat) {
	if u.isUpgraded == nil {
		u.isUpgraded = map[string]bool{}
	}
	if u.isUpgraded[heartbeat.GetName()] = heartbeat.GetIgnoresSwitchAddresses(); !heartbeat.GetIgnoresSwitchAddresses() {
		u.lastEarlierTime = now
	}
}

// isComplete reports whether no controller of release 0.3.0 can return. memberNames is empty with an external etcd.
func (u *upgradeProgress) isComplete(now time.Duration, memberNames []string) bool {
	if len(memberNames) == 0 {
		return now-u.lastEarlierTime >= upgradeQuietPeriod
	}
	return !slices.ContainsFunc(memberNames, func(name string) bool { return !u.isUpgraded[name] })
}

// hasEarlierController reports whether a controller that can archive is known to run release 0.3.0.
func (u *upgradeProgress) hasEarlierController(now time.Duration, memberNames []string) bool {
	for name, isUpgraded := range u.isUpgraded {
		if !isUpgraded && (slices.Contains(memberNames, name) || len(memberNames) == 0 && now-u.lastEarlierTime < upgradeQuietPeriod) {
			return true
		}
	}
	return false
}
