package tracer

import (
	"cmp"
	"math"
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The planner divides packet IDs. It is pure arithmetic; grants.go supplies the estimates.

// share is the estimated state of one sampler.
type share struct {
	isReply bool
	// With keepsShare, the IDs beyond maxUnusedCount stay free instead of going to the other samplers.
	keepsShare bool
	// rate is in marks a second. The sampler holds unusedCount IDs, and gets none beyond maxUnusedCount.
	rate, unusedCount, maxUnusedCount float64
	addedCount                        uint32
}

// computeNextUse returns in how many seconds the sampler would use one more ID.
func (s *share) computeNextUse() float64 { return (s.unusedCount + float64(s.addedCount) + 1) / s.rate }

// divideIDs gives each of packetCount IDs to the sampler that would use it first, so that all run out together. A fixed
// split made the trace wait for the direction that started later or has fewer packets (journal/both-directions.md).
//
// Forward samplers get at most forwardBudget, and replies replyBudget. Beyond the first, replies get what they use in reserveSeconds, because their
// reserve may yet go to the forward sample.
func divideIDs(shares []share, packetCount, forwardBudget, replyBudget uint32, reserveSeconds float64) {
	for range packetCount {
		var next *share
		for index := range shares {
			candidate := &shares[index]
			heldCount := candidate.unusedCount + float64(candidate.addedCount)
			if (heldCount < candidate.maxUnusedCount || candidate.keepsShare) && (forwardBudget > 0 || (candidate.isReply && heldCount <= candidate.rate*reserveSeconds)) &&
				(replyBudget > 0 || !candidate.isReply) && (next == nil || candidate.computeNextUse() < next.computeNextUse()) {
				next = candidate
			}
		}
		if next == nil {
			break
		}
		if next.addedCount++; next.isReply {
			replyBudget--
		} else {
			forwardBudget--
		}
	}
	for index := range shares {
		if s := &shares[index]; s.keepsShare {
			s.addedCount = min(s.addedCount, uint32(max(0, math.Ceil(s.maxUnusedCount-s.unusedCount))))
		}
	}
}

// idRange is the IDs from first to end - 1.
type idRange struct{ first, end uint32 }

// listFreeIDs returns the IDs from minID to packetCap - 1 that no grant holds, in ascending order.
func listFreeIDs(grants []*pb.Grant, minID, packetCap uint32) (free []idRange) {
	var storage [8]idRange
	held := storage[:0]
	for _, grant := range grants {
		if packetIDs := grant.GetPacketIds(); packetIDs.GetCount() > 0 {
			held = append(held, idRange{packetIDs.GetFirst(), packetIDs.GetFirst() + packetIDs.GetCount()})
		}
	}
	slices.SortFunc(held, func(left, right idRange) int { return cmp.Compare(left.first, right.first) })
	for _, next := range append(held, idRange{packetCap, packetCap}) {
		if next.first > minID {
			free = append(free, idRange{minID, next.first})
		}
		minID = max(minID, next.end)
	}
	return free
}

func sumGrants(grants []*pb.Grant, include func(*pb.Grant) bool) (packetCount uint32) {
	for _, grant := range grants {
		if include(grant) {
			packetCount += grant.GetPacketIds().GetCount()
		}
	}
	return packetCount
}

func countFreeIDs(grants []*pb.Grant, packetCap uint32) uint32 {
	return packetCap - min(packetCap, sumGrants(grants, func(*pb.Grant) bool { return true }))
}

// findMinID returns the lowest ID that a sampler accepts. It uses its IDs in ascending order.
func findMinID(grants []*pb.Grant, originIndex uint32, epoch uint64) (minID uint32) {
	for _, grant := range grants {
		if grant.GetOriginIndex() == originIndex && grant.GetEpoch() == epoch {
			minID = max(minID, grant.GetPacketIds().GetFirst()+grant.GetPacketIds().GetCount())
		}
	}
	return minID
}

// countProvisionalIDs returns the lowest ID that is never provisional.
func countProvisionalIDs(packetCap uint32) uint32 {
	return packetCap - uint32(proof.CountFinalPackets(int(packetCap)))
}

// appendGrants grants up to packetCount free IDs of allowed to one sampler. Unless isPathSearch is set, those below
// provisionalCount are provisional.
func appendGrants(grants []*pb.Grant, originIndex uint32, epoch uint64, isPathSearch bool, packetCount uint32, allowed idRange, provisionalCount uint32) []*pb.Grant {
	for _, free := range listFreeIDs(grants, max(allowed.first, findMinID(grants, originIndex, epoch)), allowed.end) {
		for packetCount > 0 && free.first < free.end {
			count, isProvisional := min(packetCount, free.end-free.first), !isPathSearch && free.first < provisionalCount
			if isProvisional {
				count = min(count, provisionalCount-free.first)
			}
			grants = append(grants, &pb.Grant{
				OriginIndex: originIndex, Epoch: epoch, PacketIds: &pb.Range{First: free.first, Count: count},
				IsDiscovery: isPathSearch || isProvisional, IsProvisional: isProvisional,
			})
			packetCount, free.first = packetCount-count, free.first+count
		}
	}
	return grants
}
