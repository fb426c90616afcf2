package engine

import (
	"fmt"
	"time"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
)

// Each connection and each dial has a socket. A trace that finds none is inconclusive, so new ones wait instead.
// See journal/bugs/collector-runs-out-of-descriptors.md.
const (
	// These are percentages of Config.MaxSocketCount. From evictionPercent on, the connections that no trace needs are closed. New traces
	// wait from the percentage of their class, which leaves the rest to the hops that running traces have yet to find.
	evictionPercent, batchSocketPercent, interactiveSocketPercent = 50, 90, 95
	// socketsPerStart stands for the dials of a trace that has started in the current period.
	socketsPerStart = 2
	// The dials to failed switches, each of which may last for DialTimeout, have at most redialSocketPercent.
	redialSocketPercent = 15
)

// hasSocketsFor reports whether a new trace of the given class will probably get its connections.
func (e *Engine) hasSocketsFor(isBatch bool) bool {
	percent := interactiveSocketPercent
	if isBatch {
		percent = batchSocketPercent
	}
	return e.config.MaxSocketCount == 0 || 100*(e.socketCount+socketsPerStart*e.startQueue.startedCount) < percent*e.config.MaxSocketCount
}

// computeMinRedialInterval returns the time between two dials to failed switches that keeps them within redialSocketPercent.
func (e *Engine) computeMinRedialInterval() time.Duration {
	if e.config.MaxSocketCount == 0 {
		return 0
	}
	return 100 * DialTimeout / time.Duration(redialSocketPercent*e.config.MaxSocketCount)
}

// checkSocketCount returns a tracer.LocalError if a dial would exceed Config.MaxSocketCount.
func (e *Engine) checkSocketCount() error {
	if maxCount := e.config.MaxSocketCount; maxCount > 0 && e.socketCount > maxCount {
		return tracer.NewLocalError(fmt.Errorf("the collector has %d sockets to switches, which is all that its limit of open files allows", maxCount))
	}
	return nil
}

// evictConnections closes, while sockets are scarce, each connection that is idle or whose switch all its traces have released.
// A trace that waits for the late records of a dead switch would otherwise keep those of its other hops for the attachment period.
func (e *Engine) evictConnections() {
	if e.config.MaxSocketCount == 0 || 100*e.socketCount < evictionPercent*e.config.MaxSocketCount {
		return
	}
	for _, l := range e.links {
		if l.connection != nil && l.failure == nil && l.queue.Len()+l.unansweredCount == 0 && !l.connection.HasOutput() &&
			!l.hasDriver(func(d *driver) bool { return !d.tracer.HasReleased(l.switchID) }) {
			l.disconnect()
			l.isArmedAhead = false
		}
	}
}
