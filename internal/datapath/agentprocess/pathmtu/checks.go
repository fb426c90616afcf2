package pathmtu

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// pathCheckTimeout bounds one check of the paths. A sampler waits for the running check and the next.
	pathCheckTimeout = 2 * time.Second
	// maxCheckedPathCount bounds the echo requests of one check.
	maxCheckedPathCount = 256
	// checkInterval separates the checks that the marked packets on one path cause.
	checkInterval = 500 * time.Millisecond
	// updateDelay covers the update of a datapath and the packets in its queues, after the MTU of a path has fallen.
	updateDelay = time.Second
)

// LargeFrameSize is less than that of any tenant's frame that, with IPv6, UDP, Geneve and all options, exceeds MinMTU.
const LargeFrameSize = MinMTU - 40 - 8 - 8 - 252

// checkHistory is what the checks of a path have shown.
type checkHistory struct {
	// checkedTime is the start of the latest finished check. Marked packets cause the next from nextCheckTime on.
	checkedTime, nextCheckTime time.Duration
	// A packet that was sent before uncertainUntil may have got its mark under an MTU that the path no longer had.
	uncertainUntil time.Duration
}

// SendState says whether a mark can have taken a packet above the MTU of its path.
type SendState int

// The states.
const (
	// SendPending waits for a check of the path.
	SendPending SendState = iota
	// SendConfirmed means that the path has not been found to lose its MTU.
	SendConfirmed
	// SendUncertain means that the MTU has fallen, so a loss of the packet is no fault of the link.
	SendUncertain
)

// ConfirmSend returns the state of a tenant's IP packet of size bytes that was sent to address with a mark. The caller
// repeats the call while that is SendPending.
func (t *Table) ConfirmSend(address netip.Addr, size uint16, sendTime time.Duration) SendState {
	const maxLinkHeaderSize = 18
	if int(size)+maxLinkHeaderSize < LargeFrameSize {
		return SendConfirmed
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch measured := t.measurements[address]; {
	case sendTime < measured.uncertainUntil:
		return SendUncertain
	case !measured.hasAnswer || measured.isSilent || sendTime < measured.checkedTime:
		return SendConfirmed
	}
	t.largePacketTimes[address] = t.config.Now()
	t.requestDueCheckLocked(address)
	return SendPending
}

func (t *Table) requestDueCheckLocked(address netip.Addr) {
	if measured, now := t.measurements[address], t.config.Now(); now >= measured.nextCheckTime && t.requestCheckLocked(address, now) {
		measured.nextCheckTime = now + checkInterval
		t.measurements[address] = measured
	}
}

// pathCheck asks whether paths with large packets still carry their measured MTU. That takes one round trip if they do.
type pathCheck struct {
	// mtus has the measured MTU toward each peer.
	mtus map[netip.Addr]int
	// callbacks are called after the check.
	callbacks []func()
}

// requestCheckLocked reports whether the path to address needs a check, which then starts after the call.
func (t *Table) requestCheckLocked(address netip.Addr, now time.Duration) bool {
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

// CheckPaths calls done when each path that needs a check has had one. A sampler does not know which its flow takes.
func (t *Table) CheckPaths(done func()) {
	isWaiting := false
	t.mutex.Lock()
	for address := range t.largePacketTimes {
		isWaiting = t.requestCheckLocked(address, t.config.Now()) || isWaiting
	}
	if isWaiting {
		t.nextCheck.callbacks = append(t.nextCheck.callbacks, done)
	}
	if t.mutex.Unlock(); !isWaiting {
		done()
	}
}

func (t *Table) runPathChecks(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-t.checkDue:
		}
		t.mutex.Lock()
		check, startTime := t.nextCheck, t.config.Now()
		t.nextCheck = pathCheck{}
		t.mutex.Unlock()
		checkContext, cancel := context.WithTimeout(ctx, pathCheckTimeout)
		var group errgroup.Group
		group.SetLimit(maxMeasurementCount)
		for address, mtu := range check.mtus {
			group.Go(func() error {
				// A link that is down or congested keeps its MTU, because only marks can show that.
				if fits, err := TestSize(checkContext, address, mtu); err == nil && !fits {
					t.invalidatePath(ctx, address)
				} else if errors.Is(err, ErrNoReply) {
					t.markSilent(address)
				}
				t.finishCheck(address, startTime)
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

func (t *Table) finishCheck(address netip.Addr, startTime time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	measured := t.measurements[address]
	measured.checkedTime = startTime
	t.measurements[address] = measured
}

// markSilent suspends the checks of the path to address, and makes its next use request a measurement.
func (t *Table) markSilent(address netip.Addr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	measured := t.measurements[address]
	measured.isSilent, measured.expiryTime = true, 0
	t.measurements[address] = measured
}

// invalidatePath withholds the marks of large packets to address until its path has been measured again.
func (t *Table) invalidatePath(ctx context.Context, address netip.Addr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.storeMeasurementLocked(ctx, address, measurement{})
	t.requestMeasurement(address)
}
