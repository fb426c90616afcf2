package ledger

import (
	"math"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// SamplerLimits is how many marks a request allows a sampler.
type SamplerLimits struct {
	SamplerID    uint64 `json:"sampler_id"`
	GrantedCount uint64 `json:"granted_count,omitempty"`
	// MarkLimitNumber is 1 plus the mark limit, or 0 if the request does not set it.
	MarkLimitNumber uint64 `json:"mark_limit_number,omitempty"`
}

// NewSamplerLimits returns the limits of request.
func NewSamplerLimits(request *pb.Sampler) SamplerLimits {
	limits := SamplerLimits{SamplerID: request.GetSamplerId()}
	for _, grant := range request.GetGrants() {
		limits.GrantedCount += uint64(grant.GetCount())
	}
	if request.MarkLimit != nil {
		limits.MarkLimitNumber = 1 + uint64(request.GetMarkLimit())
	}
	return limits
}

// SamplerRequest is a request that reached the agent at Time. Its grants are bound to Epoch.
type SamplerRequest struct {
	Time  Time   `json:"time"`
	Epoch uint64 `json:"epoch,omitempty"`
	SamplerLimits
}

// AddSamplerRequest records added, unless it repeats the previous request for its sampler.
func (h *Hop) AddSamplerRequest(added SamplerRequest) {
	for _, previous := range slices.Backward(h.SamplerRequests) {
		if previous.SamplerID == added.SamplerID {
			if previous.Epoch == added.Epoch && previous.SamplerLimits == added.SamplerLimits {
				return
			}
			break
		}
	}
	h.SamplerRequests = append(h.SamplerRequests, added)
}

// CountAllowedMarks returns how many marks the requests until endTime allow the sampler with samplerID in epoch.
func (h *Hop) CountAllowedMarks(samplerID, epoch uint64, endTime Time) int {
	grantedCount, markLimit := uint64(0), uint64(math.MaxUint32)
	for _, request := range h.SamplerRequests {
		if request.SamplerID != samplerID || request.Time > endTime {
			continue
		}
		if request.Epoch == epoch {
			grantedCount = max(grantedCount, request.GrantedCount)
		}
		if request.MarkLimitNumber != 0 {
			markLimit = request.MarkLimitNumber - 1
		}
	}
	return int(min(grantedCount, markLimit))
}
