package simulation

import (
	"strings"
	"testing"
)

// Without failover groups, the 6 routers of the network are standbys of each other.
func TestLinkIntoALargeGroupIsNamedBesideAMemberThatIsDown(t *testing.T) {
	script := "settings arm_ahead omits_failover_groups\nflow packets_per_second=50\n stage switch_ids=a\n stage switch_ids=b\n stage switch_ids=c\n" +
		strings.Replace(defaultTraceLine, "\n", " hint_switch_ids=b,c,r1,r2,r3,r4,r5\n", 1) + "tracer-fault switches=r3 id=dead kind=stop_switch\n"
	for _, fault := range faultsOfTheLinkToB {
		checkLinkIsNamed(t, script+"network-fault id=link "+fault, "b")
	}
}
