package linux

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/linux/pathmtu"
)

const (
	// pathCheckTimeout bounds one check of the paths. A sampler waits for the running check and the next.
	pathCheckTimeout = 2 * time.Second
	// maxCheckedPathCount bounds the echo requests of one check.
	maxCheckedPathCount = 256
)

// pathCheck asks whether paths with large packets still carry their measured MTU. That takes one round trip if they do.
type pathCheck struct {
	// mtus has the measured MTU toward each peer.
	mtus map[netip.Addr]int
	// callbacks are called after the check.
	callbacks []func()
}

// requestCheckLocked reports whether the path to address needs a check, which then starts after the call.
func (t *pathTable) requestCheckLocked(address netip.Addr, now time.Duration) bool {
	measured := t.measurements[address]
	if largeTime, found := t.largePacketTimes[address]; !found || now > largeTime+pathLifetime || !measured.hasAnswer || measured.isSilent {
		return false
	}
	if t.nextCheck.mtus == nil {
		t.nextCheck.mtus = map[netip.Addr]int{}
		t.checkDue <- struct{}{}
	}
	if len(t.nextCheck.mtus) < maxCheckedPathCount {
		t.nextCheck.mtus[address] = measured.mtu
	}
	return true
}

// checkPaths calls done when each path that needs a check has had one. A sampler does not know which its flow takes.
func (d *datapath) checkPaths(done func()) {
	t, isWaiting := &d.paths, false
	t.mutex.Lock()
	for address := range t.largePacketTimes {
		isWaiting = t.requestCheckLocked(address, d.clock.Now()) || isWaiting
	}
	if isWaiting {
		t.nextCheck.callbacks = append(t.nextCheck.callbacks, done)
	}
	if t.mutex.Unlock(); !isWaiting {
		done()
	}
}

func (d *datapath) runPathChecks(ctx context.Context) error {
	t := &d.paths
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-t.checkDue:
		}
		t.mutex.Lock()
		check := t.nextCheck
		t.nextCheck = pathCheck{}
		t.mutex.Unlock()
		checkContext, cancel := context.WithTimeout(ctx, pathCheckTimeout)
		var group errgroup.Group
		group.SetLimit(maxMeasurementCount)
		for address, mtu := range check.mtus {
			group.Go(func() error {
				// A link that is down or congested keeps its MTU, because only marks can show that.
				if fits, err := pathmtu.TestSize(checkContext, address, mtu); err == nil && !fits {
					d.invalidatePath(ctx, address)
				} else if errors.Is(err, pathmtu.ErrNoReply) {
					t.markSilent(address)
				}
				return nil
			})
		}
		_ = group.Wait() // No task fails.
		cancel()
		for _, done := range check.callbacks {
			done()
		}
	}
}

// markSilent suspends the checks of the path to address, and makes its next use request a measurement.
func (t *pathTable) markSilent(address netip.Addr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	measured := t.measurements[address]
	measured.isSilent, measured.expiryTime = true, 0
	t.measurements[address] = measured
}

// invalidatePath withholds the marks of large packets to address until its path has been measured again.
func (d *datapath) invalidatePath(ctx context.Context, address netip.Addr) {
	t := &d.paths
	t.mutex.Lock()
	defer t.mutex.Unlock()
	d.storeMeasurementLocked(ctx, address, measurement{})
	t.requestMeasurement(address)
}
