package pathmtu

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
)

const (
	// pathLifetime is how long a measurement lasts before a large packet causes another.
	pathLifetime, unansweredPathLifetime = 30 * time.Second, 10 * time.Second
	// A host with at most maxEagerPeerCount peers measures each at once. A larger fleet would send too many requests.
	maxEagerPeerCount = 256
	minRetryDelay     = 50 * time.Millisecond
	// maxMeasurementCount bounds the measurements that run at a time, and maxWaitingPathCount those that wait.
	maxMeasurementCount, maxWaitingPathCount = 32, 4096
)

// Path is what is known of the way to a peer. Its sizes are those of the outer IP packet.
type Path struct {
	// MaxMarkedSize bounds the packets that are sent with a mark.
	MaxMarkedSize int
	// MeasuredMTU, unless it is 0, is a lower MTU than MaxMarkedSize. A packet that only its mark takes above it is sent
	// without the mark. A larger one keeps it, because the path does not carry it anyway.
	MeasuredMTU int
}

// Config configures a Table.
type Config struct {
	// MinMTU is that of a path without a measurement.
	MinMTU int
	Now    func() time.Duration
	// StorePath passes a measurement to the datapath. It must not call the Table.
	StorePath func(netip.Addr, Path) error
	Logger    *slog.Logger
}

// AddFlag adds the flag for Config.MinMTU.
func AddFlag(flags *pflag.FlagSet, minMTU *uint16) {
	flags.Uint16Var(minMTU, "min-underlay-mtu", MinMTU, "MTU that the underlay is known to have toward peers that answer no ICMP echo request")
}

// Table has the MTU toward each peer. The underlay may carry less than the host's own interfaces, and would then
// drop a packet that its mark has made too large.
type Table struct {
	// due has the peers that wait for a measurement.
	due chan netip.Addr
	// checkDue has an element from the first path of nextCheck until runPathChecks takes that.
	checkDue chan struct{}
	config   Config

	mutex sync.Mutex // Guards the fields below, and the paths of the datapath.
	// localMTUs is the result of FindLocalMTUs.
	localMTUs    map[netip.Addr]int
	measurements map[netip.Addr]measurement
	// largePacketTimes has the time of each peer's latest large packet.
	largePacketTimes map[netip.Addr]time.Duration
	nextCheck        pathCheck
	lastWarning      string
}

// measurement is the latest one of a path.
type measurement struct {
	// maxMTU is the local MTU at the time. mtu is valid only with hasAnswer.
	mtu, maxMTU int
	expiryTime  time.Duration
	// isSilent is set if the latest measurement or check got no answer. Samplers then wait for no check of the path.
	hasAnswer, isSilent bool
	// retryDelay precedes the next measurement of a peer that has never answered.
	retryDelay time.Duration
	checkHistory
}

// NewTable returns a Table without peers.
func NewTable(config Config) *Table {
	return &Table{
		due: make(chan netip.Addr, maxWaitingPathCount), checkDue: make(chan struct{}, 1), config: config,
		measurements: map[netip.Addr]measurement{}, largePacketTimes: map[netip.Addr]time.Duration{},
	}
}

// describePathLocked returns what the programs may send to address.
func (t *Table) describePathLocked(address netip.Addr) Path {
	localMTU, measured := t.localMTUs[address], t.measurements[address]
	switch {
	case !measured.hasAnswer:
		return Path{MaxMarkedSize: min(localMTU, t.config.MinMTU)}
	case localMTU > measured.maxMTU:
		return Path{MaxMarkedSize: min(localMTU, measured.mtu)}
	case measured.mtu < localMTU:
		return Path{MaxMarkedSize: localMTU, MeasuredMTU: measured.mtu}
	}
	return Path{MaxMarkedSize: localMTU}
}

// requestMeasurement does nothing if too many wait. The next use of the path then repeats the request.
func (t *Table) requestMeasurement(address netip.Addr) {
	select {
	case t.due <- address:
	default:
	}
}

// NoteLargePacket reports that the host sends frames of at least LargeFrameSize to address.
func (t *Table) NoteLargePacket(address netip.Addr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.largePacketTimes[address] = t.config.Now()
	t.renewMeasurementLocked(address)
}

// NoteMarkedPacket reports that the host sends marked packets to address.
func (t *Table) NoteMarkedPacket(address netip.Addr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.requestDueCheckLocked(address)
	t.renewMeasurementLocked(address)
}

func (t *Table) renewMeasurementLocked(address netip.Addr) {
	if measured, now := t.measurements[address], t.config.Now(); t.localMTUs[address] != 0 && now >= measured.expiryTime {
		measured.expiryTime = now + unansweredPathLifetime
		t.measurements[address] = measured
		t.requestMeasurement(address)
	}
}

// IsMeasuringNewPeers reports whether a peer that SetPeers has added still waits for its first measurement.
func (t *Table) IsMeasuringNewPeers() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for address, localMTU := range t.localMTUs {
		if measured := t.measurements[address]; localMTU != 0 && !measured.hasAnswer && !measured.isSilent {
			return len(t.localMTUs) <= maxEagerPeerCount
		}
	}
	return false
}

// ListPaths returns the path to each peer.
func (t *Table) ListPaths() map[netip.Addr]Path {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.listPathsLocked()
}

func (t *Table) listPathsLocked() map[netip.Addr]Path {
	paths := make(map[netip.Addr]Path, len(t.localMTUs))
	for address := range t.localMTUs {
		paths[address] = t.describePathLocked(address)
	}
	return paths
}

// SetPeers makes the keys of localMTUs the peers. storePaths is like Config.StorePath, and replaces all paths.
func (t *Table) SetPeers(localMTUs map[netip.Addr]int, storePaths func(map[netip.Addr]Path) error) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previousMTUs := t.localMTUs
	t.localMTUs = localMTUs
	maps.DeleteFunc(t.measurements, func(address netip.Addr, _ measurement) bool { return localMTUs[address] == 0 })
	now := t.config.Now()
	maps.DeleteFunc(t.largePacketTimes, func(_ netip.Addr, largeTime time.Duration) bool { return now > largeTime+pathLifetime })
	for address, localMTU := range localMTUs {
		if localMTU > previousMTUs[address] && len(localMTUs) <= maxEagerPeerCount {
			t.requestMeasurement(address)
		}
	}
	return storePaths(t.listPathsLocked())
}

// Run measures and checks paths until ctx ends.
func (t *Table) Run(ctx context.Context) error {
	var group errgroup.Group
	group.Go(func() error { return t.runPathChecks(ctx) })
	for range maxMeasurementCount {
		group.Go(func() error {
			for {
				select {
				case <-ctx.Done():
					return ctx.Err()
				case address := <-t.due:
					t.measurePath(ctx, address)
				}
			}
		})
	}
	return group.Wait()
}

// measurePath keeps the earlier result if the peer does not answer, because the link may be down, and only marks can show that.
func (t *Table) measurePath(ctx context.Context, address netip.Addr) {
	t.mutex.Lock()
	maxMTU := t.localMTUs[address]
	t.mutex.Unlock()
	mtu, err := Measure(ctx, address, maxMTU)

	t.mutex.Lock()
	defer t.mutex.Unlock()
	earlier, lifetime := t.measurements[address], pathLifetime
	hasAnswer := err == nil || earlier.hasAnswer
	if err != nil {
		mtu, maxMTU, lifetime = earlier.mtu, earlier.maxMTU, unansweredPathLifetime
	}
	// A peer may start after this host. Its first large packets would otherwise lose their marks.
	retryDelay := max(minRetryDelay, 2*earlier.retryDelay)
	if !hasAnswer && retryDelay < pathLifetime && len(t.localMTUs) <= maxEagerPeerCount && t.localMTUs[address] != 0 {
		time.AfterFunc(retryDelay, func() { t.requestMeasurement(address) })
	}
	if errors.Is(err, os.ErrPermission) {
		t.warnLocked(ctx, "the MTU of the underlay cannot be measured", os.ErrPermission)
	}
	t.storeMeasurementLocked(ctx, address, measurement{mtu: mtu, maxMTU: maxMTU, expiryTime: t.config.Now() + lifetime, hasAnswer: hasAnswer, isSilent: err != nil, retryDelay: min(retryDelay, pathLifetime)})
}

func (t *Table) storeMeasurementLocked(ctx context.Context, address netip.Addr, measured measurement) {
	if t.localMTUs[address] == 0 {
		return
	}
	earlier, earlierPath := t.measurements[address], t.describePathLocked(address)
	if measured.checkHistory = earlier.checkHistory; earlier.hasAnswer && measured.mtu < min(earlier.mtu, t.localMTUs[address]) {
		measured.uncertainUntil = t.config.Now() + updateDelay
	}
	if t.measurements[address] = measured; t.describePathLocked(address) == earlierPath {
		return
	}
	if err := t.config.StorePath(address, t.describePathLocked(address)); err != nil {
		t.warnLocked(ctx, "the MTU of a peer could not be stored", err)
	}
}

// warnLocked logs a failure that recurs only when its text changes.
func (t *Table) warnLocked(ctx context.Context, message string, err error) {
	if err.Error() != t.lastWarning && ctx.Err() == nil {
		t.lastWarning = err.Error()
		t.config.Logger.Warn(message, "error", err)
	}
}
