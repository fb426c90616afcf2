package switchhost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/curiocloud/hoptrace/agent/recordfile"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/security/pki"
)

const (
	switchesPerWorker = 1024
	maxWorkerCount    = 256
	recordFileSuffix  = ".records"
)

// fleet is the running switches of one process.
type fleet struct {
	config       Config
	authority    *pki.Authority
	clock        *ledger.Clock
	seed         uint64
	pollInterval time.Duration
	// maxProcessorCount is 0 unless GOMAXPROCS follows the load.
	maxProcessorCount int
	measuresWorkers   bool
	addresses         map[string]Address
	// peers maps the address of every tunnel socket to its switch.
	peers    map[netip.AddrPort]string
	switches map[string]*hostedSwitch
	workers  []*worker
	// trunks is nil if each switch has tunnel sockets of its own.
	trunks *trunkSet
	// The captures are nil without Setup.Capture.
	capture, sentCapture, receivedCapture *capture
	recordFiles                           []*recordfile.File

	// context ends when the process stops or a worker fails.
	context       context.Context
	cancel        context.CancelFunc
	workerGroup   *errgroup.Group
	connections   sync.WaitGroup
	closers       []func() error
	errorLogLimit rate.Sometimes

	// updateMutex serializes updates, and guards faultSwitches.
	updateMutex sync.Mutex
	// faultSwitches holds, by fault ID, the switches at which the fault was injected.
	faultSwitches map[string][]*hostedSwitch
}

// startFleet opens all sockets and starts the switches of setup. The caller must call close after a success.
func startFleet(ctx context.Context, config Config, authority *pki.Authority, clock *ledger.Clock, setup *Setup) (*fleet, error) {
	peers, err := setup.indexPeers()
	if err != nil {
		return nil, err
	}
	f := &fleet{
		config: config, authority: authority, clock: clock, seed: setup.Baseline.Seed, addresses: setup.Addresses, peers: peers,
		pollInterval: cmp.Or(setup.PollInterval, DefaultPollInterval), measuresWorkers: setup.MeasureWorkers,
		errorLogLimit: rate.Sometimes{Interval: time.Second},
		switches:      make(map[string]*hostedSwitch, len(setup.Switches)), faultSwitches: map[string][]*hostedSwitch{},
	}
	ctx, f.cancel = context.WithCancel(ctx)
	f.workerGroup, f.context = errgroup.WithContext(ctx)
	isTuned := len(setup.Switches) >= minTunedSwitchCount
	if isTuned {
		f.pollInterval = cmp.Or(setup.PollInterval, tunedPollInterval)
		prioritizeBusySwitch(setup)
		debug.SetGCPercent(tunedGCPercent)
		requestHugePages(len(setup.Switches) * hugeHeapBytesPerSwitch)
	}
	if err = f.createSwitches(setup); err == nil {
		setup.Initial.StopFlows = nil // No flow runs yet, and no worker that applyUpdate could wait for.
		_, err = f.applyUpdate(&setup.Initial)
	}
	if err != nil {
		return nil, errors.Join(err, f.close())
	}
	for _, w := range f.workers {
		for _, s := range w.switches {
			w.log.RecordTracer(&eventlog.TracerEvent{Kind: eventlog.ProcessStarted, Time: clock.Now(), Switch: s.id})
			s.injector.Start(s.Switch)
		}
	}
	if isTuned {
		f.followLoad()
	}
	// No queue is read before its switch has an agent.
	for _, w := range f.workers {
		f.workerGroup.Go(w.run)
	}
	if f.trunks != nil {
		f.workerGroup.Go(f.trunks.run)
	}
	return f, nil
}

// indexPeers validates s, and returns the switch of each tunnel address.
func (s *Setup) indexPeers() (map[netip.AddrPort]string, error) {
	if err := errors.Join(s.Baseline.ArmingDelay.Validate(), s.Baseline.RecordDelay.Validate()); err != nil {
		return nil, fmt.Errorf("baseline: %w", err)
	}
	if s.WorkerCount < 0 || s.WorkerCount > maxWorkerCount || s.PollInterval < 0 || s.PollInterval > time.Second || s.ReceiveBufferBytes < 0 {
		return nil, fmt.Errorf("worker_count is %d, poll_interval is %s and receive_buffer_bytes is %d, expected 0 to %d, 0 to 1s, and at least 0",
			s.WorkerCount, s.PollInterval, s.ReceiveBufferBytes, maxWorkerCount)
	}
	for id, queueCount := range s.QueueCounts {
		if queueCount < 1 || queueCount > maxWorkerCount {
			return nil, fmt.Errorf("queue_counts[%q] is %d, expected 1 to %d", id, queueCount, maxWorkerCount)
		}
	}
	peers := make(map[netip.AddrPort]string, len(s.Addresses))
	for id, address := range s.Addresses {
		for _, host := range []netip.Addr{address.Tunnel.Addr(), address.Agent.Addr()} {
			if !host.Is4() || host.IsUnspecified() {
				return nil, fmt.Errorf("switch %q has the address %s, expected one IPv4 address of its machine", id, host)
			}
		}
		for _, link := range tunnelLinks {
			tunnel := address.resolveTunnel(link)
			if otherID, found := peers[tunnel]; found && otherID != id {
				return nil, fmt.Errorf("switches %q and %q both have the tunnel address %s", min(id, otherID), max(id, otherID), tunnel)
			}
			peers[tunnel] = id
		}
	}
	return peers, nil
}

func (f *fleet) createSwitches(setup *Setup) error {
	setup.ReceiveBufferBytes = cmp.Or(setup.ReceiveBufferBytes, DefaultReceiveBufferBytes)
	if setup.Capture {
		if err := f.openCaptures(); err != nil {
			return err
		}
	}
	if len(setup.Switches) > 0 && setup.Addresses[setup.Switches[0]].Trunk.IsValid() {
		var err error
		if f.trunks, err = newTrunkSet(f, setup.Addresses[setup.Switches[0]].Trunk); err != nil {
			return err
		}
	}
	sharedWorkers, err := f.addWorkers(cmp.Or(setup.WorkerCount, (len(setup.Switches)+switchesPerWorker-1)/switchesPerWorker))
	if err != nil {
		return err
	}
	for index, id := range setup.Switches {
		if _, found := setup.Addresses[id]; !found || id == "" || f.switches[id] != nil {
			return fmt.Errorf("switches[%d] is %q, expected a distinct ID that is in addresses", index, id)
		}
		workers := sharedWorkers[index%len(sharedWorkers):][:1]
		if queueCount, isBusy := setup.QueueCounts[id]; isBusy {
			if workers, err = f.addWorkers(queueCount); err != nil {
				return err
			}
		}
		s, err := newHostedSwitch(workers, f.internID(id), setup)
		if err != nil {
			return fmt.Errorf("start switch %q: %w", id, err)
		}
		f.switches[id], s.worker.switches = s, append(s.worker.switches, s)
	}
	return f.openTapPorts(setup.TapPorts)
}

// addWorkers returns count new workers, which are not running yet.
func (f *fleet) addWorkers(count int) ([]*worker, error) {
	for range count {
		w, err := newWorker(f)
		if err != nil {
			return nil, err
		}
		f.workers = append(f.workers, w)
	}
	return f.workers[len(f.workers)-count:], nil
}

// ownDescriptor makes close close descriptor.
func (f *fleet) ownDescriptor(descriptor int) {
	f.closers = append(f.closers, func() error { return unix.Close(descriptor) })
}

// close stops all switches, and returns the failure of a worker, an event log or the capture. The event logs do not
// show the shutdown, so rules that were still installed remain so in the ledger.
func (f *fleet) close() error {
	f.cancel()
	for _, w := range f.workers {
		w.stop()
	}
	err := f.workerGroup.Wait()
	f.connections.Wait()
	for _, w := range f.workers {
		w.descriptorMutex.Lock()
		w.isClosed = true
		w.descriptorMutex.Unlock()
	}
	for _, closeResource := range f.closers {
		err = errors.Join(err, closeResource())
	}
	for _, s := range f.switches {
		s.injector.Close()
		s.silence.mutex.Lock()
		err = errors.Join(err, s.silence.closeConnectionsLocked())
		s.silence.mutex.Unlock()
	}
	for _, file := range f.recordFiles {
		err = errors.Join(err, file.Close())
	}
	return err
}
