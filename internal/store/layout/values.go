package layout

import (
	"slices"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// KeyValue is one entry of the store.
type KeyValue struct{ Key, Value string }

// ListTraceValues returns what is stored for a trace from submission until retention removes it.
func ListTraceValues(tag mark.Tag, trace *pb.StoredTrace) []KeyValue {
	values := []KeyValue{{FormatTagKey(TracePrefix, tag), EncodeMessage(trace)}}
	if hash := trace.GetIdempotencyHash(); hash != nil {
		values = append(values, KeyValue{IdempotencyPrefix + string(hash), EncodeUint64(uint64(tag))})
	}
	return values
}

// ListVerdictValues returns what is stored for a verdict. stored holds verdict in compressed form.
func ListVerdictValues(tag mark.Tag, tenant string, stored *pb.StoredVerdict, verdict *pb.Verdict) []KeyValue {
	sites := ListLossSites(verdict)
	values := []KeyValue{
		{FormatTagKey(VerdictPrefix, tag), EncodeMessage(stored)},
		{FormatTagKey(OutcomePrefix, tag), EncodeMessage(NewStoredOutcome(verdict.GetOutcome(), sites))},
	}
	if len(sites) == 0 {
		return values
	}
	lossKey := FormatTagKey(FormatLossPrefix(stored.GetVerdictTime().AsTime()), tag)
	return append(values, KeyValue{lossKey, EncodeMessage(&pb.StoredLoss{Tenant: tenant, Sites: sites})})
}

// ListLossSites returns the sites of verdict without packet IDs and sizes, the largest first.
func ListLossSites(verdict *pb.Verdict) (sites []*pb.LossSite) {
	for _, direction := range verdict.GetDirections() {
		for _, site := range direction.GetLossSites() {
			sites = append(sites, &pb.LossSite{
				Kind: site.GetKind(), SwitchId: site.GetSwitchId(), PreviousSwitchId: site.GetPreviousSwitchId(),
				Drop: site.GetDrop(), PacketCount: site.GetPacketCount(), ReceiverNicDropped: site.GetReceiverNicDropped(),
			})
		}
	}
	slices.SortStableFunc(sites, func(a, b *pb.LossSite) int { return int(b.GetPacketCount()) - int(a.GetPacketCount()) })
	return sites
}

// NewStoredOutcome returns what the filters of a list need of a verdict with outcome and sites.
func NewStoredOutcome(outcome pb.Outcome, sites []*pb.LossSite) *pb.StoredOutcome {
	stored := &pb.StoredOutcome{Outcome: outcome}
	addSwitch := func(switchID string) {
		if len(stored.SwitchIds) < maxIndexedSwitchCount && !slices.Contains(stored.SwitchIds, switchID) {
			stored.SwitchIds = append(stored.SwitchIds, switchID)
		}
	}
	for _, site := range sites {
		addSwitch(site.GetSwitchId())
		if site.GetKind() == pb.SiteKind_before_hop {
			addSwitch(site.GetPreviousSwitchId())
		}
	}
	return stored
}
