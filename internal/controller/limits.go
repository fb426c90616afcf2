package controller

import (
	"fmt"
	"math"
	"time"

	"github.com/curiocloud/hoptrace/mark"
)

// minSwitchMarksPerSecond leaves each of many collectors a share at which a sample is not sparse.
const minSwitchMarksPerSecond = 100

// Limits are the operator's settings for traces.
type Limits struct {
	MaxPacketCap      uint32
	MaxMarksPerSecond float64
	MaxWindow         time.Duration
	MaxDeadline       time.Duration
	// TransitBound is the time within which the underlay delivers a packet, if it ever does.
	TransitBound time.Duration
	// AttachmentPeriod is how long after a verdict late records are attached.
	AttachmentPeriod time.Duration
	// The most traces without a verdict, in all and of one tenant.
	MaxRunningTraces          int
	MaxRunningTracesPerTenant int
	// MaxSwitchMarksPerSecond is the budget of each switch, for which batch traces are paused.
	MaxSwitchMarksPerSecond int
}

// DefaultLimits returns the limits that apply unless the operator sets others.
func DefaultLimits() Limits {
	return Limits{
		MaxPacketCap: 1000, MaxMarksPerSecond: 1000, MaxWindow: time.Hour, MaxDeadline: 65 * time.Minute,
		TransitBound: time.Second, AttachmentPeriod: 10 * time.Minute,
		MaxRunningTraces: 100000, MaxRunningTracesPerTenant: 5000, MaxSwitchMarksPerSecond: 20000,
	}
}

// Validate returns an error that names the first limit that is out of range.
func (l Limits) Validate() error {
	switch {
	case l.MaxPacketCap == 0 || l.MaxPacketCap > uint32(mark.MaxPacketID)+1:
		return fmt.Errorf("the maximum packet cap is %d, expected 1 to %d", l.MaxPacketCap, uint32(mark.MaxPacketID)+1)
	case !(l.MaxMarksPerSecond >= minMarksPerSecond) || math.IsInf(l.MaxMarksPerSecond, 0):
		return fmt.Errorf("the maximum marks per second is %v, expected a finite number from %v", l.MaxMarksPerSecond, minMarksPerSecond)
	case l.MaxWindow < minWindow:
		return fmt.Errorf("the maximum window is %s, expected at least %s", l.MaxWindow, minWindow)
	case l.MaxDeadline < minDeadline:
		return fmt.Errorf("the maximum deadline is %s, expected at least %s", l.MaxDeadline, minDeadline)
	case l.TransitBound <= 0:
		return fmt.Errorf("the transit bound is %s, expected a positive duration", l.TransitBound)
	case l.AttachmentPeriod < 0:
		return fmt.Errorf("the attachment period is %s, expected 0 or more", l.AttachmentPeriod)
	case l.MaxRunningTraces <= 0:
		return fmt.Errorf("the maximum of running traces is %d, expected 1 or more", l.MaxRunningTraces)
	case l.MaxRunningTracesPerTenant <= 0:
		return fmt.Errorf("the maximum of running traces per tenant is %d, expected 1 or more", l.MaxRunningTracesPerTenant)
	case l.MaxSwitchMarksPerSecond < minSwitchMarksPerSecond:
		return fmt.Errorf("the maximum marks per second of a switch is %d, expected %d or more", l.MaxSwitchMarksPerSecond, minSwitchMarksPerSecond)
	}
	return nil
}
