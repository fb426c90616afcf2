// Package verdict turns evidence into a verdict. It is a pure function: no I/O, clock or goroutine.
//
// Every granted packet ID gets a Fate. A hop is named only on positive evidence; whatever cannot be shown is unproven.
package verdict

import (
	"cmp"
	"slices"

	"github.com/curiocloud/hoptrace/internal/packetset"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// FormatVersion identifies the rules of this package. Stored evidence carries it.
const FormatVersion = 2

// A sample supports no_loss only if its discovery packets number at most maxDiscoveryCount, or at most one in
// maxDiscoveryRatio of all marked packets.
const (
	maxDiscoveryCount = 16
	maxDiscoveryRatio = 5
)

// Group is a set of packets with one fate.
type Group struct {
	PacketIDs packetset.Set
	Count     int
	// Trail is nil for packets that have no record.
	Trail *pb.Trail
	Fate  Fate
	// MayBeUnused is set on granted IDs that are not known to have been used.
	MayBeUnused bool
}

// Sample is the packets of one direction.
type Sample struct {
	Direction pb.Direction
	Groups    []Group
}

// Analysis is the fate of every granted packet ID.
type Analysis struct {
	*Judge
	// Samples has the forward direction, and then the reply direction if it has an origin.
	Samples []Sample
}

// Analyze judges every trail and grant of evidence, which must be well formed (see Verify).
func Analyze(evidence *pb.Evidence) *Analysis {
	analysis := &Analysis{Judge: NewJudge(evidence)}
	for _, direction := range []pb.Direction{pb.Direction_forward, pb.Direction_reply} {
		if slices.ContainsFunc(evidence.GetOrigins(), func(origin *pb.Origin) bool { return origin.GetDirection() == direction }) {
			analysis.Samples = append(analysis.Samples, analysis.analyzeDirection(direction))
		}
	}
	return analysis
}

// FindGrant returns the grant that holds packetID, or nil.
func FindGrant(grants []*pb.Grant, packetID int) *pb.Grant {
	for _, grant := range grants {
		if uint32(packetID)-grant.GetPacketIds().GetFirst() < grant.GetPacketIds().GetCount() {
			return grant
		}
	}
	return nil
}

// IsClosed reports whether a sampler in state never marks again in its epoch.
func IsClosed(state pb.SamplerState) bool { return state >= pb.SamplerState_sampler_cap_reached }

// FindSampler returns the status of the origin with originIndex, or nil.
func FindSampler(samplers []*pb.SamplerStatus, originIndex int) *pb.SamplerStatus {
	for _, sampler := range samplers {
		if sampler.GetSamplerId() == uint64(originIndex) {
			return sampler
		}
	}
	return nil
}

func (j *Judge) getDirection(grant *pb.Grant) pb.Direction {
	return j.evidence.Origins[grant.GetOriginIndex()].GetDirection()
}

func (j *Judge) analyzeDirection(direction pb.Direction) Sample {
	sample := Sample{Direction: direction}
	var recorded packetset.Set
	for _, trail := range j.evidence.GetTrails() {
		packetIDs := packetset.Set(trail.GetPacketIds())
		if j.getDirection(FindGrant(j.evidence.GetGrants(), packetIDs.First())) == direction {
			recorded = recorded.Union(packetIDs)
			sample.Groups = append(sample.Groups,
				Group{PacketIDs: packetIDs, Count: packetIDs.Count(), Trail: trail, Fate: j.JudgePackets(trail.GetSteps())})
		}
	}
	j.checkLostMarks(direction, sample.Groups)
	j.settleDiscovery(sample.Groups)
	sample.Groups = append(sample.Groups, j.judgeUnrecordedIDs(direction, recorded)...)
	return sample
}

// settleDiscovery decides which packets leave the sample. Excluding only the packets that vanished at an unarmed hop
// would bias the sample toward no_loss, so those that passed that hop leave too. Packets do not leave if that would hide
// a logged drop or too large a part of the sample.
func (j *Judge) settleDiscovery(groups []Group) {
	totalCount, excludedCount := 0, 0
	hasLoss, hidesError := false, false
	var unarmedIDs []string
	for _, group := range groups {
		totalCount += group.Count
		hasLoss = hasLoss || group.Fate.Kind == pb.Fate_lost
		if group.Fate.Kind == pb.Fate_discovery {
			excludedCount, unarmedIDs = excludedCount+group.Count, append(unarmedIDs, group.Fate.Doubt.SwitchID)
			hidesError = hidesError || slices.ContainsFunc(group.Trail.GetSteps(), func(step *pb.Step) bool {
				return j.getEvent(step).GetKind() == pb.EventKind_error
			})
		}
	}
	if excludedCount == 0 {
		return
	}
	for index := range groups {
		group := &groups[index]
		if group.Fate.CrossedUnarmedHop = group.Fate.CrossedUnarmedHop && j.crossesUnarmedHop(group.Trail.GetSteps(), unarmedIDs); group.Fate.CrossedUnarmedHop {
			excludedCount += group.Count
		}
	}
	isTooLarge := excludedCount == totalCount || excludedCount > max(maxDiscoveryCount, totalCount/maxDiscoveryRatio)
	for index := range groups {
		fate := &groups[index].Fate
		if !hasLoss && (hidesError || isTooLarge) {
			if fate.Kind == pb.Fate_discovery {
				fate.Kind = pb.Fate_unproven
			}
		} else if fate.CrossedUnarmedHop {
			fate.Kind = pb.Fate_discovery
		}
	}
}

// judgeUnrecordedIDs returns the granted IDs of direction that have no record and are not proven unused.
func (j *Judge) judgeUnrecordedIDs(direction pb.Direction, recorded packetset.Set) []Group {
	type samplerKey struct {
		originIndex uint32
		epoch       uint64
	}
	var groups []Group
	grantedCounts := map[samplerKey]uint32{}
	for _, grant := range j.evidence.GetGrants() {
		if j.getDirection(grant) != direction {
			continue
		}
		origin := j.findEpoch(j.evidence.Origins[grant.GetOriginIndex()].GetSwitchId(), grant.GetEpoch())
		sampler := FindSampler(origin.GetWatermark().GetSamplers(), int(grant.GetOriginIndex()))
		used := Group{Fate: origin.hop.makeUnproven(pb.InconclusiveReason_records_incomplete)}
		undecided := Group{Fate: origin.awaitWatermark(DistantFuture, DistantFuture), MayBeUnused: true}
		undecided.Fate.Doubt.Detail = cmp.Or(undecided.Fate.Doubt.Detail, "it has not reported which of its granted packet IDs it used")
		key := samplerKey{grant.GetOriginIndex(), grant.GetEpoch()}
		for offset := range grant.GetPacketIds().GetCount() {
			packetID := int(grant.GetPacketIds().GetFirst() + offset)
			switch {
			case recorded.Contains(packetID):
			case grantedCounts[key]+offset < sampler.GetMarkedCount():
				used.add(packetID)
			case !IsClosed(sampler.GetState()) && !origin.GetIsComplete():
				undecided.add(packetID)
			}
		}
		grantedCounts[key] += grant.GetPacketIds().GetCount()
		groups = append(groups, used, undecided)
	}
	return slices.DeleteFunc(groups, func(group Group) bool { return group.Count == 0 })
}

func (g *Group) add(packetID int) {
	g.PacketIDs = g.PacketIDs.Add(packetID)
	g.Count++
}

// findEpoch returns the epoch of switchID, or an empty one if the collector has heard nothing of it.
func (j *Judge) findEpoch(switchID string, epochID uint64) *epoch {
	target := j.findHop(switchID)
	for _, candidate := range target.epochs {
		if candidate.GetEpoch() == epochID {
			return candidate
		}
	}
	return &epoch{EpochEvidence: &pb.EpochEvidence{SwitchId: switchID, Epoch: epochID}, hop: target}
}
