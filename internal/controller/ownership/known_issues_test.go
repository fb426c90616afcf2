package ownership

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
)

// A controller that starts takes a running trace's age from the cluster's clock, and its deadline from that age.
func TestAgeOfATraceIsTrueAlthoughMostWallClocksStep(t *testing.T) {
	const now, expectedAge = time.Second, 10 * time.Second
	submitTime := time.Unix(1_800_000_000, 0)
	trueTime := submitTime.Add(expectedAge)
	var clock ClusterClock
	clock.AddReading("controller-2", now, trueTime.Add(time.Hour))
	clock.AddReading("controller-3", now, trueTime.Add(time.Hour))
	clusterTime, _ := clock.GetTime(now, trueTime)
	expectedfailure.Run(t, "wrong wall clocks on most controllers move deadlines", func(t testing.TB) {
		if age := clusterTime.Sub(submitTime); age != expectedAge {
			t.Errorf("age = %s, expected %s", age, expectedAge)
		}
	})
}
