package linux

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess"
	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/pathmtu"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
)

// An underlay may filter by TTL, and would then drop each packet with a compact mark, and the other segments of its buffer. A flow is
// older than its trace, so the path to each peer in use is tested before its first mark. See journal/ttl-filters.md.

const (
	// A path in use is tested again after idleTestInterval, or after activeTestInterval if it carries marks or has a filter.
	idleTestInterval, activeTestInterval = time.Minute, 5 * time.Second
	// maxRunningTestCount bounds the tests that run at a time, and maxQueuedTestCount those that wait.
	maxRunningTestCount, maxQueuedTestCount = 32, 4096
	// maxTestWait bounds the time for which the record of a send waits for a test.
	maxTestWait = time.Second
)

// lifetimeFilters has what the tests have shown of the path to each peer in use.
type lifetimeFilters struct {
	now func() time.Duration
	// testPath is pathmtu.ListFilteredLifetimes, and storeFilter is hooks.SetFilteredLifetimes.
	testPath    func(ctx context.Context, address netip.Addr, controlLifetime uint8, lifetimes []uint8) ([]uint8, error)
	storeFilter func(netip.Addr, []uint8) error
	queue       chan netip.Addr

	mutex sync.Mutex // Guards paths and their content.
	paths map[netip.Addr]*testedPath
}

type testedPath struct {
	// filteredLifetimes is the result of the latest test that was answered.
	filteredLifetimes []uint8
	ordinaryLifetime  uint8
	// requestTime is that of the latest test, which has not ended while isPending is set. isSilent is set if the one before had no result.
	requestTime         time.Duration
	isPending, isSilent bool
}

func newLifetimeFilters(now func() time.Duration, storeFilter func(netip.Addr, []uint8) error) *lifetimeFilters {
	return &lifetimeFilters{
		now: now, testPath: pathmtu.ListFilteredLifetimes, storeFilter: storeFilter, queue: make(chan netip.Addr, maxQueuedTestCount), paths: map[netip.Addr]*testedPath{},
	}
}

// requestTestLocked starts a test of the path to address, unless one was requested less than interval before useTime.
func (f *lifetimeFilters) requestTestLocked(address netip.Addr, ordinaryLifetime uint8, useTime, interval time.Duration) *testedPath {
	path := f.paths[address]
	if path == nil {
		path = &testedPath{requestTime: useTime - idleTestInterval}
		f.paths[address] = path
	}
	if len(path.filteredLifetimes) > 0 {
		interval = activeTestInterval
	}
	if !path.isPending && useTime >= path.requestTime+interval {
		select {
		case f.queue <- address:
			path.ordinaryLifetime, path.requestTime, path.isPending = ordinaryLifetime, f.now(), true
		default: // The next use of the path repeats the request.
		}
	}
	return path
}

// notePathUse reports that the host sends tunnel packets with the outer TTL ordinaryLifetime to address.
func (f *lifetimeFilters) notePathUse(address netip.Addr, ordinaryLifetime uint8) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.requestTestLocked(address, ordinaryLifetime, f.now(), idleTestInterval)
}

// confirmSend returns the state of send, which has a compact mark. If the path filters its TTL, its record would blame the link.
func (f *lifetimeFilters) confirmSend(send *heldSend) pathmtu.SendState {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch path := f.requestTestLocked(send.peerAddress, send.ordinaryLifetime, send.packet.Time, activeTestInterval); {
	case slices.Contains(path.filteredLifetimes, send.outerLifetime):
		return pathmtu.SendUncertain
	case path.isPending && !path.isSilent && f.now() < path.requestTime+maxTestWait:
		return pathmtu.SendPending
	}
	return pathmtu.SendConfirmed
}

// runTests returns when ctx ends or a result cannot be stored.
func (f *lifetimeFilters) runTests(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for range maxRunningTestCount {
		group.Go(func() error {
			for {
				select {
				case <-ctx.Done():
					return ctx.Err()
				case address := <-f.queue:
					if err := f.runTest(ctx, address); err != nil {
						return err
					}
				}
			}
		})
	}
	return group.Wait()
}

// runTest keeps the earlier result if the peer does not answer, because the link may be down, and only marks can show that.
func (f *lifetimeFilters) runTest(ctx context.Context, address netip.Addr) error {
	f.mutex.Lock()
	path := f.paths[address]
	ordinaryLifetime := path.ordinaryLifetime
	f.mutex.Unlock()
	filtered, err := f.testPath(ctx, address, ordinaryLifetime, hooks.MarkLifetimes)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if path.isPending, path.isSilent = false, err != nil; err != nil || slices.Equal(filtered, path.filteredLifetimes) {
		return nil
	}
	path.filteredLifetimes = filtered
	return f.storeFilter(address, filtered)
}

// retainPeers forgets each path to an address that peers lacks.
func (f *lifetimeFilters) retainPeers(peers agentprocess.Peers) (err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for address, path := range f.paths {
		if peers[address] == "" && !path.isPending {
			delete(f.paths, address)
			err = errors.Join(err, f.storeFilter(address, nil))
		}
	}
	return err
}

// describeFilters returns "" if no path has a filter.
func (f *lifetimeFilters) describeFilters(peers agentprocess.Peers) string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	addresses := slices.DeleteFunc(slices.Collect(maps.Keys(f.paths)), func(address netip.Addr) bool { return len(f.paths[address].filteredLifetimes) == 0 })
	if len(addresses) == 0 {
		return ""
	}
	first := slices.MinFunc(addresses, netip.Addr.Compare)
	description := fmt.Sprintf("the underlay drops packets to %s with the TTLs %d", peers.GetSwitchID(first), f.paths[first].filteredLifetimes)
	if len(addresses) > 1 {
		description += fmt.Sprintf(", and filters by TTL toward %d more addresses", len(addresses)-1)
	}
	return description
}
