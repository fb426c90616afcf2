package linux

import (
	"sync"
	"sync/atomic"

	"github.com/curiocloud/hoptrace/agent"
)

// tracepointUse keeps the tracepoints attached only while the agent has a rule, because they are most of the cost of an idle
// host. That matters with --arm-ahead=false, which has no standing rule. It is not the default, because each trace then
// waits for its hops to be armed; use it where the packet rate matters more. See journal/linux-agent.md.
type tracepointUse struct {
	// attachTime is that of the latest attachment, on the datapath's clock. The send of an earlier packet may have had no event.
	attachTime atomic.Int64

	mutex     sync.Mutex // Guards the fields below, and the attachment.
	ruleCount int
	// isObserving is set while they are attached and each event from before that has been handled.
	isObserving bool
}

// acquireTracepoints calls done once the kernel shows the fate of every marked packet whose arrival is still to be handled.
// Unless that call has an error, releaseTracepoints must follow.
func (d *datapath) acquireTracepoints(done func(error)) {
	use := &d.tracepoints
	use.mutex.Lock()
	err, isObserving := d.hooks.AttachTracepoints(), use.isObserving
	if err == nil {
		use.ruleCount++
	}
	if !isObserving {
		use.attachTime.Store(int64(d.clock.Now()))
	}
	if use.mutex.Unlock(); err != nil || isObserving {
		done(err)
		return
	}
	d.Drain(agent.AnyTag, func() {
		use.mutex.Lock()
		use.isObserving = true
		use.mutex.Unlock()
		done(nil)
	})
}

func (d *datapath) releaseTracepoints() {
	d.tracepoints.mutex.Lock()
	defer d.tracepoints.mutex.Unlock()
	d.tracepoints.ruleCount--
}

// detachUnusedTracepoints waits for the flow counters to be deleted, because they would miss packets.
func (d *datapath) detachUnusedTracepoints() error {
	use := &d.tracepoints
	use.mutex.Lock()
	defer use.mutex.Unlock()
	if use.ruleCount > 0 || d.hooks.CountFlowCounters() > 0 {
		return nil
	}
	use.isObserving = false
	return d.hooks.DetachTracepoints()
}

func (d *datapath) isObserving() bool {
	d.tracepoints.mutex.Lock()
	defer d.tracepoints.mutex.Unlock()
	return d.tracepoints.isObserving
}
