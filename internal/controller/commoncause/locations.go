package commoncause

import (
	"math"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// maxChanceProbability is the most that faults of independent switches may be likely to concentrate so in any rack of a zone, or in any zone.
	maxChanceProbability = 0.01
	// The share of affected switches must exceed that elsewhere by these factors. An outage of two zones of three gives each a
	// factor of 2. Losses need more, because they are found only where traces run.
	minOutageFactor = 1.5
	minLossFactor   = 4
)

type location struct{ zone, rack string }

// Labels has the labels of the inventory's switches, and the number of switches with each. It is immutable.
type Labels struct {
	locations             map[string]location
	rackSizes             map[location]int
	zoneSizes, rackCounts map[string]int
}

// fleet is the state of one inference.
type fleet struct {
	Labels
	// downZones are left out when zones are compared.
	downZones map[string]bool
}

// NewLabels takes the whole inventory.
func NewLabels(switches []*pb.Switch) Labels {
	f := Labels{locations: make(map[string]location, len(switches)), rackSizes: map[location]int{}, zoneSizes: map[string]int{}, rackCounts: map[string]int{}}
	for _, entry := range switches {
		at := location{entry.GetZone(), entry.GetRack()}
		f.locations[entry.GetId()] = at
		f.rackSizes[at]++
		f.zoneSizes[at.zone]++
	}
	for at := range f.rackSizes {
		f.rackCounts[at.zone]++
	}
	return f
}

// mergeByLocation merges the clusters in each rack that stands out in its zone, and then those in each zone that stands out in the
// fleet. Such a rack counts as one fault, so that a few dead racks do not implicate their zone. All clusters have one symptom.
func (f *fleet) mergeByLocation(clusters []cluster) []cluster {
	if len(clusters) < 2 {
		return clusters
	}
	symptom := clusters[0].cause.GetSymptom()
	var switchIDs []string
	for _, found := range clusters {
		switchIDs = append(switchIDs, found.switchIDs...)
	}
	racks := f.findAffectedRacks(switchIDs, symptom)
	zones := f.findAffectedZones(switchIDs, racks, symptom)
	var result []cluster
	mergedIndexes := map[location]int{}
	for _, found := range clusters {
		at, scope := f.locations[found.switchIDs[0]], pb.CauseScope_scope_rack
		if zones[at.zone] {
			at.rack, scope = "", pb.CauseScope_scope_zone
		} else if !racks[at] {
			result = append(result, found)
			continue
		}
		if _, isStarted := mergedIndexes[at]; !isStarted {
			mergedIndexes[at] = len(result)
			result = append(result, cluster{cause: &pb.CommonCause{Scope: scope, Symptom: symptom, Zone: at.zone, Rack: at.rack}})
		}
		merged := &result[mergedIndexes[at]]
		merged.indexes, merged.switchIDs = append(merged.indexes, found.indexes...), append(merged.switchIDs, found.switchIDs...)
	}
	return result
}

// countByRack counts each of switchIDs once, and none that the inventory lacks.
func (f *fleet) countByRack(switchIDs []string) map[location]int {
	counts, isCounted := map[location]int{}, make(map[string]bool, len(switchIDs))
	for _, switchID := range switchIDs {
		if at, isKnown := f.locations[switchID]; isKnown && !isCounted[switchID] {
			isCounted[switchID] = true
			counts[at]++
		}
	}
	return counts
}

// findAffectedRacks returns the racks in which switchIDs are concentrated, compared with the rest of the rack's zone.
func (f *fleet) findAffectedRacks(switchIDs []string, symptom pb.CauseSymptom) map[location]bool {
	countsByRack, countsByZone := f.countByRack(switchIDs), map[string]int{}
	for at, count := range countsByRack {
		countsByZone[at.zone] += count
	}
	racks := map[location]bool{}
	for at, count := range countsByRack {
		racks[at] = at.rack != "" &&
			isConcentrated(sample{count, f.rackSizes[at]}, sample{countsByZone[at.zone], f.zoneSizes[at.zone]}, f.rackCounts[at.zone], symptom)
	}
	return racks
}

func (f *fleet) findAffectedZones(switchIDs []string, affectedRacks map[location]bool, symptom pb.CauseSymptom) map[string]bool {
	faultCounts := map[string]int{}
	for at, count := range f.countByRack(switchIDs) {
		if affectedRacks[at] {
			count = 1
		}
		faultCounts[at.zone] += count
	}
	var whole sample
	for zone, size := range f.zoneSizes {
		if !f.downZones[zone] {
			whole = sample{whole.affectedCount + faultCounts[zone], whole.size + size}
		}
	}
	zones := map[string]bool{}
	for zone, count := range faultCounts {
		zones[zone] = zone != "" && !f.downZones[zone] && isConcentrated(sample{count, f.zoneSizes[zone]}, whole, len(f.zoneSizes), symptom)
	}
	return zones
}

// sample is the number of affected switches among size.
type sample struct{ affectedCount, size int }

// isConcentrated reports whether part, which is one of partCount parts of whole, has clearly more than its share of the affected switches.
func isConcentrated(part, whole sample, partCount int, symptom pb.CauseSymptom) bool {
	factor := float64(minLossFactor)
	if symptom == pb.CauseSymptom_symptom_outage {
		factor = minOutageFactor
	}
	rest := sample{whole.affectedCount - part.affectedCount, whole.size - part.size}
	exceedsRest := float64(part.affectedCount)*float64(rest.size) > factor*float64(rest.affectedCount)*float64(part.size)
	return part.affectedCount > 1 && exceedsRest && float64(partCount)*computeTailProbability(part, whole) < maxChanceProbability
}

// computeTailProbability returns the probability that part has at least its affectedCount, if the affected switches of whole are a
// uniform sample. That is the upper tail of the hypergeometric distribution.
func computeTailProbability(part, whole sample) (probability float64) {
	for count := part.affectedCount; count <= min(part.size, whole.affectedCount); count++ {
		probability += math.Exp(computeLogBinomial(part.size, count) + computeLogBinomial(whole.size-part.size, whole.affectedCount-count) -
			computeLogBinomial(whole.size, whole.affectedCount))
	}
	return probability
}

func computeLogBinomial(n, k int) float64 {
	computeLogFactorial := func(value int) float64 {
		logarithm, _ := math.Lgamma(float64(value + 1))
		return logarithm
	}
	return computeLogFactorial(n) - computeLogFactorial(k) - computeLogFactorial(n-k)
}
