package faults

import (
	"cmp"
	"time"

	"github.com/curiocloud/hoptrace/mark"
)

// ComputeRelease returns when no hold, partition or pause stops a message that is ready at readyTime any longer, or
// Forever. A fault that loses messages acts at that time.
func (p *Plan) ComputeRelease(class Class, tag mark.Tag, readyTime time.Duration) time.Duration {
	if blocker := cmp.Or(p.findHold(class, tag, "", readyTime), p.findPartition(class, "", readyTime)); blocker != nil {
		return p.ComputeRelease(class, tag, blocker.EndTime())
	}
	return readyTime
}

// GetLossKind returns the kind of fault that discards the messages of c.
func (c Class) GetLossKind() Kind { return kindsByClass[c].lose }
