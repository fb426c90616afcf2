package linux

import (
	"context"
	"maps"
	"sync"
	"time"
)

const (
	// A name is evidence for portNameLifetime after it was read. A marked packet renews it after half of that.
	portNameLifetime = 2 * time.Second
	// portNameTimeout bounds the wait of a record for a name. The record then gets the last known one.
	portNameTimeout = 3 * time.Second
)

// portNameChecks verifies the names of the OVN ports that marked packets reach, because a host is not told of a new name.
// An idle agent thus asks the southbound database nothing.
type portNameChecks struct {
	mutex sync.Mutex // Guards checks.
	// checks is indexed by ovn.Port.LogicalName.
	checks map[string]portNameCheck
	// requests wakes runPortNameChecks, and renames wakes runRefreshes.
	requests, renames chan struct{}
}

type portNameCheck struct {
	requestTime time.Duration
	isRunning   bool
	// name is the result at readTime, or "" if there is none.
	name     string
	readTime time.Duration
}

func newPortNameChecks() *portNameChecks {
	return &portNameChecks{checks: map[string]portNameCheck{}, requests: make(chan struct{}, 1), renames: make(chan struct{}, 1)}
}

// sendSignal does nothing if signals is full.
func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

// isPortNamePending reports whether the record of a packet that reached the interface at eventTime must wait for its name.
func (d *datapath) isPortNamePending(interfaceIndex uint32, eventTime time.Duration) bool {
	port := d.view.Load().interfaces[interfaceIndex]
	if port == nil || port.LogicalName == "" {
		return false
	}
	d.portNames.mutex.Lock()
	defer d.portNames.mutex.Unlock()
	check, now := d.portNames.checks[port.LogicalName], d.clock.Now()
	if !check.isRunning && eventTime-check.readTime > portNameLifetime/2 {
		check.isRunning, check.requestTime = true, now
		d.portNames.checks[port.LogicalName] = check
		sendSignal(d.portNames.requests)
	}
	if check.name != "" && check.name != port.Name && now-eventTime < 2*portNameTimeout && eventTime-check.readTime <= portNameLifetime {
		return true
	}
	return eventTime-check.readTime > portNameLifetime && now-check.requestTime < portNameTimeout
}

// getPortName returns the present name of an OVN port, and otherwise lastName.
func (d *datapath) getPortName(interfaceIndex uint32, lastName string) string {
	if port := d.view.Load().interfaces[interfaceIndex]; port != nil && port.LogicalName != "" {
		return port.Name
	}
	return lastName
}

func (d *datapath) runPortNameChecks(ctx context.Context) error {
	var failure warning
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-d.portNames.requests:
		}
		logicalNames := d.portNames.listRunning(d.clock.Now())
		names, err := d.ovnReader.ReadPortNames(ctx, logicalNames)
		failure.report(ctx, d.logger, "the names of ports could not be verified; using the last known ones", err)
		d.portNames.storeNames(logicalNames, names, d.clock.Now())
		for _, port := range d.view.Load().interfaces {
			if name, found := names[port.LogicalName]; found && name != port.Name {
				d.hasMissedPort.Store(true)
				sendSignal(d.portNames.renames)
			}
		}
	}
}

// listRunning also deletes the checks that no record can wait for.
func (p *portNameChecks) listRunning(now time.Duration) (logicalNames []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.checks, func(_ string, check portNameCheck) bool { return !check.isRunning && now-check.readTime > time.Minute })
	for logicalName, check := range p.checks {
		if check.isRunning {
			logicalNames = append(logicalNames, logicalName)
		}
	}
	return logicalNames
}

func (p *portNameChecks) storeNames(logicalNames []string, names map[string]string, now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, logicalName := range logicalNames {
		p.checks[logicalName] = portNameCheck{name: names[logicalName], readTime: now}
	}
}
