package commit

import (
	"cmp"
	"fmt"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func getFirstID(grant *pb.Grant) uint64 { return uint64(grant.GetPacketIds().GetFirst()) }

func getEndID(grant *pb.Grant) uint64 {
	return getFirstID(grant) + uint64(grant.GetPacketIds().GetCount())
}

func hasSameHolder(a, b *pb.Grant) bool {
	return a.GetOriginIndex() == b.GetOriginIndex() && a.GetEpoch() == b.GetEpoch() && a.GetIsDiscovery() == b.GetIsDiscovery() &&
		a.GetIsProvisional() == b.GetIsProvisional()
}

// checkStoredGrants requires that grants starts with stored, in which only counts may be lower.
func checkStoredGrants(stored, grants []*pb.Grant) error {
	for index, earlier := range stored {
		if index >= len(grants) || !hasSameHolder(grants[index], earlier) ||
			getFirstID(grants[index]) != getFirstID(earlier) || getEndID(grants[index]) > getEndID(earlier) {
			return fmt.Errorf("the stored grant %d, from packet ID %d, is missing, moved or grown", index, getFirstID(earlier))
		}
	}
	return nil
}

// countReturnedIDs returns by how much grants lowers each of stored, or nil if it lowers none.
func countReturnedIDs(stored, grants []*pb.Grant) (counts []uint32) {
	for index := range min(len(stored), len(grants)) {
		if storedCount, count := stored[index].GetPacketIds().GetCount(), grants[index].GetPacketIds().GetCount(); count < storedCount {
			if counts == nil {
				counts = make([]uint32, len(stored))
			}
			counts[index] = storedCount - count
		}
	}
	return counts
}

func checkGrantChange(previous *pb.TraceState, grants []*pb.Grant) error {
	// After a restore, the IDs that look free may have been granted since the backup.
	isClosed := previous.GetDecided() || previous.GetRequestedEnd() == pb.EndCause_restored_from_backup
	if addedCount := len(grants) - len(previous.GetGrants()); isClosed && addedCount > 0 {
		return fmt.Errorf("%d grants are added after the verdict or a restore", addedCount)
	}
	return checkStoredGrants(previous.GetGrants(), grants)
}

// checkGrantRanges requires that the grants of state are disjoint and below the cap, which bounds their sum.
func checkGrantRanges(plan *pb.TracePlan, state *pb.TraceState) error {
	originCount := len(plan.GetOrigins()) + len(state.GetAddedOrigins())
	usedEnd := uint64(0)
	for _, grant := range slices.SortedFunc(slices.Values(state.GetGrants()), func(a, b *pb.Grant) int { return cmp.Compare(getFirstID(a), getFirstID(b)) }) {
		switch {
		case int(grant.GetOriginIndex()) >= originCount:
			return fmt.Errorf("a grant has origin_index %d, expected less than %d", grant.GetOriginIndex(), originCount)
		case getEndID(grant) == getFirstID(grant):
			continue
		case getEndID(grant) > uint64(plan.GetPacketCap()):
			return fmt.Errorf("a grant has packet ID %d, expected less than packet_cap %d", getEndID(grant)-1, plan.GetPacketCap())
		case getFirstID(grant) < usedEnd:
			return fmt.Errorf("packet ID %d is in two grants", getFirstID(grant))
		}
		usedEnd = getEndID(grant)
	}
	return nil
}
