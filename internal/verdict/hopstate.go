package verdict

import (
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// findCurrentEpoch returns the epoch of the hop's latest status, or nil.
func (h *hop) findCurrentEpoch() *epoch {
	if index := slices.IndexFunc(h.epochs, (*epoch).isCurrent); index >= 0 {
		return h.epochs[index]
	}
	return nil
}

// hasRestarted reports whether an epoch of h has ended. makeUnproven tells a restart from an expired lease.
func (h *hop) hasRestarted() bool {
	return slices.ContainsFunc(h.epochs, func(candidate *epoch) bool { return !candidate.isCurrent() && h.GetCurrentEpoch() != 0 })
}

// mayHaveExpired reports whether the running agent of h may have held the trace before its current epoch.
func (h *hop) mayHaveExpired() bool {
	current := h.findCurrentEpoch()
	return current != nil && current.GetUnarmedSince() > current.GetAgentStartTime()
}

// hasExpired reports whether h has ended epochs, and its running agent provably answered in each of them.
func (h *hop) hasExpired() bool {
	current := h.findCurrentEpoch()
	return h.hasRestarted() && h.mayHaveExpired() && !slices.ContainsFunc(h.epochs, func(ended *epoch) bool {
		return ended != current && !slices.ContainsFunc(ended.GetClockSamples(), func(sample *pb.ClockSample) bool {
			return current.clock.Latest(current.GetAgentStartTime()) < sample.GetRequestTime()
		})
	})
}

// explainState returns why a hop that is not confirmed armed gives no evidence.
func (h *hop) explainState() pb.InconclusiveReason {
	switch {
	case h.GetState() == pb.ArmState_unreachable:
		return pb.InconclusiveReason_hop_unreachable
	case h.hasRestarted() && h.GetState() != pb.ArmState_refused:
		return pb.InconclusiveReason_hop_restarted
	}
	return pb.InconclusiveReason_hop_not_armed
}

func (h *hop) makeUnproven(reason pb.InconclusiveReason) Fate {
	if reason == pb.InconclusiveReason_hop_restarted && h.hasExpired() {
		return h.makeExpired()
	}
	doubt := Doubt{Reason: reason, SwitchID: h.GetSwitchId()}
	if reason == pb.InconclusiveReason_hop_not_armed || reason == pb.InconclusiveReason_hop_unreachable {
		doubt.Detail = h.GetError()
	}
	return Fate{Kind: pb.Fate_unproven, Doubt: doubt}
}

// makeExpired returns the fate of packets whose records h discarded, as it does when no collector renews its lease.
func (h *hop) makeExpired() Fate {
	fate := h.makeUnproven(pb.InconclusiveReason_records_incomplete)
	fate.Doubt.Detail = "it no longer had the trace's records when a collector asked for them"
	return fate
}
