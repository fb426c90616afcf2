package linux

import (
	"context"
	"sync"
)

// livenessChecks are the drains with agent.AnyTag, whose delay the agent reports as a stall. They do not wait for a round: that
// takes the kernel's lock for all network interfaces and may run nft, while packets are still forwarded and marked.
type livenessChecks struct {
	wake chan struct{}

	mutex   sync.Mutex // Guards pending.
	pending []func()
}

func (c *livenessChecks) add(done func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pending = append(c.pending, done)
	sendSignal(c.wake)
}

func (c *livenessChecks) takePending() (taken []func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken, c.pending = c.pending, nil
	return taken
}

// runLivenessChecks finishes each check once the events from before it are handled. It returns when ctx ends.
func (d *datapath) runLivenessChecks(ctx, eventContext context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-d.liveness.wake:
		}
		pending := d.liveness.takePending()
		if err := d.flushEvents(eventContext); err != nil {
			return err
		}
		for _, done := range pending {
			done()
		}
	}
}

// flushEvents returns when the events of all programs that had started before the call are handled.
func (d *datapath) flushEvents(eventContext context.Context) error {
	if err := d.hooks.WaitForPrograms(); err != nil {
		return err
	}
	d.flushMutex.Lock()
	defer d.flushMutex.Unlock()
	return d.events.Flush(eventContext)
}
