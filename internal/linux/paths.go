package linux

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/linux/hooks"
	"github.com/curiocloud/hoptrace/internal/linux/pathmtu"
)

const (
	// pathLifetime is how long a measurement lasts before a large packet causes another.
	pathLifetime, unansweredPathLifetime = 30 * time.Second, 10 * time.Second
	// A host with at most maxEagerPeerCount peers measures each at once. A larger fleet would send too many requests.
	maxEagerPeerCount = 256
	// maxMeasurementCount bounds the measurements that run at a time, and maxWaitingPathCount those that wait.
	maxMeasurementCount, maxWaitingPathCount = 32, 4096
)

// pathTable has the MTU toward each peer. The underlay may carry less than the host's own interfaces, and would then
// drop a packet that its mark has made too large.
type pathTable struct {
	// due has the peers that wait for a measurement.
	due chan netip.Addr
	// checkDue has an element from the first path of nextCheck until runPathChecks takes that.
	checkDue chan struct{}
	// minMTU is that of a path without a measurement.
	minMTU int

	mutex sync.Mutex // Guards the fields below, and the peers of the hooks.
	// localMTUs is the result of findPathMTUs.
	localMTUs    map[netip.Addr]int
	measurements map[netip.Addr]measurement
	// largePacketTimes has the time of each peer's latest event LargeOnPath.
	largePacketTimes map[netip.Addr]time.Duration
	nextCheck        pathCheck
	warning          warning
}

// measurement is the latest one of a path.
type measurement struct {
	// maxMTU is the local MTU at the time. mtu is valid only with hasAnswer.
	mtu, maxMTU int
	expiryTime  time.Duration
	// isSilent is set if the latest measurement or check got no answer. Samplers then wait for no check of the path.
	hasAnswer, isSilent bool
}

func newPathTable(minMTU int) pathTable {
	return pathTable{
		due: make(chan netip.Addr, maxWaitingPathCount), checkDue: make(chan struct{}, 1), minMTU: minMTU,
		measurements: map[netip.Addr]measurement{}, largePacketTimes: map[netip.Addr]time.Duration{},
	}
}

// describePathLocked returns what the programs may send to address.
func (t *pathTable) describePathLocked(address netip.Addr) hooks.Path {
	localMTU, measured := t.localMTUs[address], t.measurements[address]
	switch {
	case !measured.hasAnswer:
		return hooks.Path{MaxMarkedSize: min(localMTU, t.minMTU)}
	case localMTU > measured.maxMTU:
		return hooks.Path{MaxMarkedSize: min(localMTU, measured.mtu)}
	case measured.mtu < localMTU:
		return hooks.Path{MaxMarkedSize: localMTU, MeasuredMTU: measured.mtu}
	}
	return hooks.Path{MaxMarkedSize: localMTU}
}

// requestMeasurement does nothing if too many wait. The programs then repeat their event.
func (t *pathTable) requestMeasurement(address netip.Addr) {
	select {
	case t.due <- address:
	default:
	}
}

// handleUse handles event, a LargeOnPath or a MarkedOnPath.
func (t *pathTable) handleUse(event *hooks.Event, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	address := event.Peer.Get()
	if event.Kind == hooks.LargeOnPath {
		t.largePacketTimes[address] = now
	} else {
		t.requestCheckLocked(address, now)
	}
	if measured := t.measurements[address]; now >= measured.expiryTime {
		measured.expiryTime = now + unansweredPathLifetime
		t.measurements[address] = measured
		t.requestMeasurement(address)
	}
}

// setPeers makes the keys of localMTUs the peers.
func (d *datapath) setPeers(localMTUs map[netip.Addr]int) error {
	t := &d.paths
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previousMTUs, paths := t.localMTUs, make(map[netip.Addr]hooks.Path, len(localMTUs))
	t.localMTUs = localMTUs
	maps.DeleteFunc(t.measurements, func(address netip.Addr, _ measurement) bool { return localMTUs[address] == 0 })
	now := d.clock.Now()
	maps.DeleteFunc(t.largePacketTimes, func(_ netip.Addr, largeTime time.Duration) bool { return now > largeTime+pathLifetime })
	for address, localMTU := range localMTUs {
		if paths[address] = t.describePathLocked(address); localMTU > previousMTUs[address] && len(localMTUs) <= maxEagerPeerCount {
			t.requestMeasurement(address)
		}
	}
	return d.hooks.SetPeers(paths)
}

func (d *datapath) runMeasurements(ctx context.Context) error {
	var group errgroup.Group
	for range maxMeasurementCount {
		group.Go(func() error {
			for {
				select {
				case <-ctx.Done():
					return ctx.Err()
				case address := <-d.paths.due:
					d.measurePath(ctx, address)
				}
			}
		})
	}
	return group.Wait()
}

// measurePath keeps the earlier result if the peer does not answer, because the link may be down, and only marks can show that.
func (d *datapath) measurePath(ctx context.Context, address netip.Addr) {
	t := &d.paths
	t.mutex.Lock()
	maxMTU := t.localMTUs[address]
	t.mutex.Unlock()
	mtu, err := pathmtu.Measure(ctx, address, maxMTU)

	t.mutex.Lock()
	defer t.mutex.Unlock()
	earlier, lifetime := t.measurements[address], pathLifetime
	hasAnswer := err == nil || earlier.hasAnswer
	if err != nil {
		mtu, maxMTU, lifetime = earlier.mtu, earlier.maxMTU, unansweredPathLifetime
	}
	if errors.Is(err, os.ErrPermission) {
		t.warning.report(ctx, d.logger, "the MTU of the underlay cannot be measured", os.ErrPermission)
	}
	d.storeMeasurementLocked(ctx, address, measurement{mtu: mtu, maxMTU: maxMTU, expiryTime: d.clock.Now() + lifetime, hasAnswer: hasAnswer, isSilent: err != nil})
}

func (d *datapath) storeMeasurementLocked(ctx context.Context, address netip.Addr, measured measurement) {
	t := &d.paths
	if t.localMTUs[address] == 0 {
		return
	}
	t.measurements[address] = measured
	if err := d.hooks.SetPeer(address, t.describePathLocked(address)); err != nil {
		t.warning.report(ctx, d.logger, "the MTU of a peer could not be stored", err)
	}
}
