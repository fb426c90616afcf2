package collector

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A collector that lags may have too much work, which another would fail at too, or too little CPU time. It therefore measures
// the share of a core that it gets. That does not depend on its work, so losing it changes nothing. See journal/slow-collectors.md.
const (
	// maxLag is for how long the event loop may be behind before the share is measured.
	maxLag = 500 * time.Millisecond
	// A measurement lasts until the process has used measuredCPUTime, or for maxMeasurementTime.
	measuredCPUTime, maxMeasurementTime = 100 * time.Millisecond, 600 * time.Millisecond
	measurementInterval                 = 2 * time.Second
	starvedShare, constrainedShare      = 0.15, 0.3
	// The supply falls after fallCount lower measurements in a row, so that one pause does not count. It rises after
	// riseCount that exceed the threshold by riseFactor.
	fallCount, riseCount = 2, 5
	riseFactor           = 1.5
)

var errStarved = fmt.Errorf("the collector gets less than %v%% of a core", 100*starvedShare)

func classifyShare(share float64) pb.CPUSupply {
	switch {
	case share < starvedShare:
		return pb.CPUSupply_cpu_starved
	case share < constrainedShare:
		return pb.CPUSupply_cpu_constrained
	}
	return pb.CPUSupply_cpu_sufficient
}

// supplyEstimate turns measured shares into a supply, with hysteresis. The zero value is cpu_sufficient.
type supplyEstimate struct {
	supply pb.CPUSupply
	// lowerCount and higherCount are the latest measurements in a row that disagree with supply. All of them support next.
	lowerCount, higherCount int
	next                    pb.CPUSupply
}

func (e *supplyEstimate) addShare(share float64) {
	switch lower, higher := classifyShare(share), classifyShare(share/riseFactor); {
	case lower > e.supply:
		if e.lowerCount == 0 || lower < e.next {
			e.next = lower
		}
		e.lowerCount, e.higherCount = e.lowerCount+1, 0
	case higher < e.supply:
		if e.higherCount == 0 || higher > e.next {
			e.next = higher
		}
		e.lowerCount, e.higherCount = 0, e.higherCount+1
	default:
		e.lowerCount, e.higherCount = 0, 0
	}
	if e.lowerCount >= fallCount || e.higherCount >= riseCount {
		*e = supplyEstimate{supply: e.next}
	}
}

// supplyMonitor publishes the collector's pb.CPUSupply.
type supplyMonitor struct {
	// lagSignal starts the measurements.
	lagSignal chan struct{}
	supply    atomic.Int32
}

func (m *supplyMonitor) getSupply() pb.CPUSupply { return pb.CPUSupply(m.supply.Load()) }

// checkLag starts the measurements if the event loop is behind. It is safe for concurrent use.
func (c *Collector) checkLag() {
	if c.loop.measureLag(c.now()) >= maxLag {
		select {
		case c.monitor.lagSignal <- struct{}{}:
		default:
		}
	}
}

// monitorSupply measures from each lag on, until the supply is sufficient. It returns when ctx ends.
func (c *Collector) monitorSupply(ctx context.Context) {
	for estimate := (supplyEstimate{}); ctx.Err() == nil; {
		if estimate == (supplyEstimate{}) {
			select {
			case <-c.monitor.lagSignal:
			case <-ctx.Done():
				return
			}
		}
		share := c.measureShare()
		estimate.addShare(share)
		if previous := c.monitor.supply.Swap(int32(estimate.supply)); previous != int32(estimate.supply) {
			c.config.Logger.Warn("the supply of CPU time has changed", "supply", estimate.supply.String(), "core_share", share)
		}
		if estimate.lowerCount == 0 && estimate.supply != pb.CPUSupply_cpu_sufficient {
			contexttime.Sleep(ctx, measurementInterval)
		} else if estimate.lowerCount == 0 {
			estimate = supplyEstimate{}
		}
	}
}

// measureShare returns the cores that the process gets. It spins only while the event loop has nothing to do.
func (c *Collector) measureShare() float64 {
	startTime, startCPUTime := c.now(), readCPUTime()
	for {
		usedTime, elapsed := readCPUTime()-startCPUTime, c.now()-startTime
		if usedTime >= measuredCPUTime || elapsed >= maxMeasurementTime {
			return usedTime.Seconds() / elapsed.Seconds()
		}
		if c.loop.measureLag(c.now()) > tickInterval {
			time.Sleep(tickInterval)
		} else {
			runtime.Gosched()
		}
	}
}

func readCPUTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // It fails only for an invalid clock.
	return time.Duration(used.Nano())
}
