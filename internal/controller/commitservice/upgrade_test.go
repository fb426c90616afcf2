package commitservice

import (
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestUpgradeIsCompleteOnlyWhenNoEarlierControllerCanReturn(t *testing.T) {
	var progress upgradeProgress
	members := []string{"a", "b", "c"}
	for index, step := range []struct {
		name                 string
		isUpgraded, expected bool
	}{{"a", true, false}, {"b", true, false}, {"c", false, false}, {"b", false, false}, {"c", true, false}, {"b", true, true}} {
		progress.addHeartbeat(time.Minute, &pb.ControllerHeartbeat{Name: step.name, IgnoresSwitchAddresses: step.isUpgraded})
		if actual := progress.isComplete(2*upgradeQuietPeriod, members); actual != step.expected {
			t.Errorf("step %d: isComplete = %t, expected %t", index, actual, step.expected)
		}
	}
	if progress.isComplete(upgradeQuietPeriod, nil) || !progress.isComplete(upgradeQuietPeriod+time.Minute, nil) {
		t.Error("without members, expected the upgrade to be complete exactly upgradeQuietPeriod after the last earlier heartbeat")
	}
}

func TestEarlierControllerCountsOnlyWhileItCanArchive(t *testing.T) {
	var progress upgradeProgress
	progress.addHeartbeat(time.Minute, &pb.ControllerHeartbeat{Name: "a"})
	if !progress.hasEarlierController(2*upgradeQuietPeriod, []string{"a", "b"}) || !progress.hasEarlierController(2*time.Minute, nil) {
		t.Error("expected a member, or a recent controller of an external etcd, to count")
	}
	if progress.hasEarlierController(time.Minute, []string{"b"}) || progress.hasEarlierController(2*upgradeQuietPeriod, nil) {
		t.Error("expected a removed or long silent controller not to count")
	}
	if progress.addHeartbeat(time.Minute, &pb.ControllerHeartbeat{Name: "a", IgnoresSwitchAddresses: true}); progress.hasEarlierController(time.Minute, nil) {
		t.Error("expected an upgraded controller not to count")
	}
}
