package collector

import (
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestSupplyChangesOnlyAfterSeveralMeasurements(t *testing.T) {
	for name, test := range map[string]struct {
		shares   []float64
		expected pb.CPUSupply
	}{
		"pauses":                   {[]float64{0.01, 1, 0.01, 1}, pb.CPUSupply_cpu_sufficient},
		"2% of a core":             {[]float64{0.02, 0.02}, pb.CPUSupply_cpu_starved},
		"a pause on a busy host":   {[]float64{0.01, 0.25}, pb.CPUSupply_cpu_constrained},
		"noise at the threshold":   {[]float64{0.14, 0.14, 0.2, 0.2, 0.2, 0.2, 0.2, 0.2}, pb.CPUSupply_cpu_starved},
		"an interrupted recovery":  {[]float64{0.02, 0.02, 1, 1, 1, 1, 0.02, 1, 1, 1, 1}, pb.CPUSupply_cpu_starved},
		"a recovery":               {[]float64{0.02, 0.02, 1, 1, 1, 1, 1}, pb.CPUSupply_cpu_sufficient},
		"a recovery to 25% at one": {[]float64{0.02, 0.02, 1, 0.25, 1, 1, 1}, pb.CPUSupply_cpu_constrained},
	} {
		var estimate supplyEstimate
		for _, share := range test.shares {
			estimate.addShare(share)
		}
		if estimate.supply != test.expected {
			t.Errorf("%s: supply = %s, expected %s", name, estimate.supply, test.expected)
		}
	}
}
