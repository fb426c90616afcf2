package proof

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Group is a set of packets with one conclusion.
type Group struct {
	Conclusion
	PacketIDs packetset.Set
	Count     int
	// Steps are the records of the packets. It is nil if they have none.
	Steps       []*pb.Step
	OriginIndex int
	// MayBeUnused is set on granted IDs that are not known to have been used.
	MayBeUnused bool
}

// Sample is one direction of a trace.
type Sample struct {
	Direction pb.Direction
	Groups    []Group
	// Origins has the order of the evidence.
	Origins []fact.Sampling
	// MarkedCount counts the packets that are known to have been marked, and MatchedCount those that matched.
	MarkedCount  int
	MatchedCount uint64
	// IsCapUsed is set if every packet ID of the trace, in either direction, has a record.
	IsCapUsed bool
	// HasNoTraffic is set if the claim noTraffic holds.
	HasNoTraffic bool
	// Missing is the first missing premise of noLoss, or of noTraffic if no packet matched.
	Missing Missing
	// Restart, unless it is nil, is the event after which the sample began again.
	Restart *SampleRestart
	// End, unless it is nil, is the migration with which the sample ended.
	End *SampleRestart
	// earlierStart, unless it is nil, is taken for the start of the period when its coverage is estimated.
	earlierStart *fact.Time
}

// Analysis is the conclusions about every granted packet ID and both directions.
type Analysis struct {
	*Prover
	// Samples has the forward direction, and then the reply direction if it has an origin.
	Samples []Sample
	// UnusedCounts has, for each grant, how many of its last IDs are proven unused.
	UnusedCounts []uint32
}

// Analyze concludes about every step group and grant of evidence, which must be well formed.
func Analyze(evidence *pb.Evidence) *Analysis { return NewProver(evidence).Analyze() }

// Analyze is the function Analyze for the evidence of p, whose facts it does not derive again.
func (p *Prover) Analyze() *Analysis {
	evidence := p.Evidence
	a := &Analysis{Prover: p, UnusedCounts: make([]uint32, len(evidence.GetGrants()))}
	a.firstVanishTimes = map[vanishKey]fact.Time{}
	recordedCount := 0
	for _, stepGroup := range evidence.GetTrails() {
		recordedCount += packetset.Set(stepGroup.GetPacketIds()).Count()
	}
	for _, direction := range []pb.Direction{pb.Direction_forward, pb.Direction_reply} {
		sample := Sample{Direction: direction, IsCapUsed: recordedCount == int(evidence.GetPacketCap())}
		for index, origin := range evidence.GetOrigins() {
			if origin.GetDirection() == direction && !a.isUnusedPrediction(index) {
				sample.Origins = append(sample.Origins, a.GetSampling(index))
				sample.MatchedCount += sample.Origins[len(sample.Origins)-1].MatchedCount
			}
		}
		if len(sample.Origins) > 0 {
			a.addGroups(&sample)
			a.Samples = append(a.Samples, sample)
			added := &a.Samples[len(a.Samples)-1]
			if !a.IsRestored() {
				a.startSampleAtArming(added)
				a.replaceProvisionalPackets(added)
			}
			a.concludeDirection(added)
			a.endSampleAtMigration(added)
			a.restartSample(added)
		}
	}
	return a
}

func (a *Analysis) addGroups(sample *Sample) {
	var recorded packetset.Set
	for _, stepGroup := range a.Evidence.GetTrails() {
		packetIDs := packetset.Set(stepGroup.GetPacketIds())
		if grant := fact.FindGrant(a.Evidence.GetGrants(), packetIDs.First()); a.Evidence.Origins[grant.GetOriginIndex()].GetDirection() == sample.Direction {
			recorded = recorded.Union(packetIDs)
			sample.Groups = append(sample.Groups, Group{
				PacketIDs: packetIDs, Count: packetIDs.Count(), Steps: stepGroup.GetSteps(), OriginIndex: int(grant.GetOriginIndex()), Conclusion: a.Conclude(stepGroup.GetSteps()),
			})
		}
	}
	for index := range sample.Groups {
		// The margin may have run from a packet of a later group.
		if group := &sample.Groups[index]; group.Missing.Premise == marginPassed.name {
			group.Conclusion = a.Conclude(group.Steps)
		}
		a.withholdBypassedLoss(&sample.Groups[index])
	}
	a.withholdFloodedEntries(sample)
	a.addUnrecordedIDs(sample, recorded)
	for index := range sample.Groups {
		group := &sample.Groups[index]
		if fact.IsPathSearch(fact.FindGrant(a.Evidence.GetGrants(), group.PacketIDs.First())) && a.mayHaveMetUnarmedHop(group) && !a.IsRestored() {
			group.State = pb.Fate_discovery
		}
		if !group.MayBeUnused {
			sample.MarkedCount += group.Count
		}
	}
	sample.MatchedCount = max(sample.MatchedCount, uint64(sample.MarkedCount))
}

// mayHaveMetUnarmedHop reports whether group is not proven lost, and lacks the records of a hop that may not have been
// armed. Any other discovery packet is as good as one of the sample: its loss would be proven.
func (a *Analysis) mayHaveMetUnarmedHop(group *Group) bool {
	if group.State != pb.Fate_delivered {
		return slices.Contains([]PremiseName{hopArmed.name, receiverArmed.name, predecessorSent.name, idsAccounted}, group.Missing.Premise) ||
			group.Missing.HasCause(fact.Restarted)
	}
	nextHopIndex := uint32(0)
	for _, step := range group.Steps {
		hopIndex := a.GetEvent(step).GetHopIndex()
		if hopIndex > nextHopIndex {
			return true
		}
		nextHopIndex = hopIndex + 1
	}
	return false
}

// idsAccounted is the premise of noLoss that each granted ID has a record or is proven unused.
const idsAccounted PremiseName = "IDsAccounted"

// addUnrecordedIDs adds the granted IDs of sample that have no record and are not proven unused.
func (a *Analysis) addUnrecordedIDs(sample *Sample, recorded packetset.Set) {
	type samplerKey struct {
		originIndex uint32
		epoch       uint64
	}
	grantedCounts := map[samplerKey]uint32{}
	for grantIndex, grant := range a.Evidence.GetGrants() {
		originIndex := int(grant.GetOriginIndex())
		if a.Evidence.Origins[originIndex].GetDirection() != sample.Direction || a.isUnusedPrediction(originIndex) {
			continue
		}
		epoch, key := a.GetGrantedEpoch(grant), samplerKey{grant.GetOriginIndex(), grant.GetEpoch()}
		sampler := fact.FindSampler(epoch.GetWatermark().GetSamplers(), originIndex)
		used, undecided := Group{OriginIndex: originIndex}, Group{OriginIndex: originIndex, MayBeUnused: true}
		for offset := range grant.GetPacketIds().GetCount() {
			switch packetID := int(grant.GetPacketIds().GetFirst() + offset); {
			case recorded.Contains(packetID):
				a.UnusedCounts[grantIndex] = 0
			case grantedCounts[key]+offset < sampler.GetMarkedCount() || packetset.Set(a.Evidence.GetReplyCoverage().GetForeignPacketIds()).Contains(packetID):
				used.add(packetID)
			case !fact.IsClosed(sampler.GetState()) && !epoch.GetIsComplete():
				undecided.add(packetID)
			default:
				a.UnusedCounts[grantIndex]++
			}
		}
		grantedCounts[key] += grant.GetPacketIds().GetCount()
		used.setUnaccounted(epoch.Hop.Fail(nil))
		a.explainForeignReplies(&used)
		undecided.setUnaccounted(a.CheckProcessed(epoch, fact.Always))
		sample.Groups = append(sample.Groups, slices.DeleteFunc([]Group{used, undecided}, func(group Group) bool { return group.Count == 0 })...)
	}
}

func (g *Group) add(packetID int) {
	g.PacketIDs = g.PacketIDs.Add(packetID)
	g.Count++
}

func (g *Group) setUnaccounted(result fact.Result) {
	g.Conclusion = Conclusion{State: pb.Fate_unproven, Missing: Missing{idsAccounted, result, pb.InconclusiveReason_records_incomplete}}
}

// CountPackets returns the packets of s whose state is state.
func (s *Sample) CountPackets(state pb.Fate) (count int) {
	for index := range s.Groups {
		if s.Groups[index].State == state {
			count += s.Groups[index].Count
		}
	}
	return count
}
