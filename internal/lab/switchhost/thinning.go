package switchhost

import (
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
)

// thinningFactor is the number of scheduled packets of a thinned flow for each one that it sends.
const thinningFactor = 8

// markObserver is the ledger of a switch. It notes the flow of the last marked packet, for traffic.Flow.ThinAfter.
type markObserver struct {
	*eventlog.Writer
	owner *hostedSwitch
}

// Record implements vswitch.Ledger.
func (o markObserver) Record(event vswitch.Event) {
	if event.Kind == vswitch.EventMarked {
		o.owner.lastMarkedFlow.Store(uint32(event.FlowID))
	}
	o.Writer.Record(event)
}

// noteMark updates the time of the last mark of f, after its switch has taken the packet scheduled for sendTime.
func (f *runningFlow) noteMark(sendTime time.Duration) {
	if f.ThinAfter != 0 && f.source.lastMarkedFlow.CompareAndSwap(uint32(f.ID), 0) {
		f.lastMarkTime = sendTime
	}
}

// isThinnedOut reports whether emission is left out, because the last mark of f is older than f.ThinAfter.
func (f *runningFlow) isThinnedOut(emission *traffic.Emission) bool {
	return f.lastMarkTime != 0 && emission.Time-f.lastMarkTime > f.ThinAfter && emission.Sequence%thinningFactor != 0
}
