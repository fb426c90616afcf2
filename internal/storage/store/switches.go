package store

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxDirectoryStepCount bounds the changes from which a partial directory is built. It covers over a minute at 50 updates a second.
const maxDirectoryStepCount = 4096

// switchDirectory holds every switch. Its readers may lag a change by some milliseconds.
type switchDirectory struct {
	mirror *bucketMirror

	mutex   sync.RWMutex // Guards the fields below.
	entries map[string]*pb.Switch
	// failoverGroups has slices that are replaced, and never modified.
	failoverGroups map[string][]string
	// hashSum is the sum of hashSwitch over entries.
	hashSum uint64
	// version grows with each change of entries.
	version uint64
	// steps has the latest changes, the last one last.
	steps []directoryStep
	// whole is nil until it is needed.
	whole *pb.AgentDirectory
}

// directoryStep is a change of some switches in the directory with previousID.
type directoryStep struct {
	previousID uint64
	switchIDs  []string
}

// hashSwitch covers what a collector gets. Without a zone and a failover group it equals the hash of release 0.3.0.
func hashSwitch(entry *pb.Switch) uint64 {
	text := entry.GetId() + "\x00" + entry.GetAgentAddress()
	if entry.GetZone() != "" {
		text += "\x00" + entry.GetZone()
	}
	if entry.GetFailoverGroup() != "" {
		text += "\x01" + entry.GetFailoverGroup()
	}
	return xxhash.Sum64String(text)
}

func (d *switchDirectory) getIDLocked() uint64 { return d.hashSum | 1 }

func (d *switchDirectory) applyChanges(changes []bucketChange) error {
	var removedIDs []string
	var added []*pb.Switch
	for _, change := range changes {
		bucketRemovedIDs, bucketAdded, err := table.CompareSwitches(change.previous, change.current)
		if err != nil {
			return err
		}
		removedIDs, added = append(removedIDs, bucketRemovedIDs...), append(added, bucketAdded...)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(removedIDs)+len(added) > 0 {
		d.version++
	}
	step := directoryStep{d.getIDLocked(), removedIDs}
	// groupChanges has the switches that have joined or left each failover group.
	groupChanges := map[string][]string{}
	for _, switchID := range removedIDs {
		removed := d.entries[switchID]
		d.hashSum -= hashSwitch(removed)
		groupChanges[removed.GetFailoverGroup()] = append(groupChanges[removed.GetFailoverGroup()], switchID)
		delete(d.entries, switchID)
	}
	for _, entry := range added {
		d.hashSum += hashSwitch(entry)
		groupChanges[entry.GetFailoverGroup()] = append(groupChanges[entry.GetFailoverGroup()], entry.GetId())
		d.entries[entry.GetId()], step.switchIDs = entry, append(step.switchIDs, entry.GetId())
	}
	delete(groupChanges, "")
	for name, switchIDs := range groupChanges {
		d.updateGroupLocked(name, switchIDs)
	}
	if d.getIDLocked() != step.previousID {
		d.addStepLocked(step)
	}
	return nil
}

func (d *switchDirectory) updateGroupLocked(name string, changedIDs []string) {
	memberIDs := slices.DeleteFunc(slices.Concat(d.failoverGroups[name], changedIDs), func(id string) bool { return d.entries[id].GetFailoverGroup() != name })
	slices.Sort(memberIDs)
	if d.failoverGroups[name] = slices.Compact(memberIDs); len(memberIDs) == 0 {
		delete(d.failoverGroups, name)
	}
}

// addStepLocked forgets all steps after one that is as large as the whole directory.
func (d *switchDirectory) addStepLocked(step directoryStep) {
	d.whole, d.steps = nil, append(d.steps[max(0, len(d.steps)+1-maxDirectoryStepCount):], step)
	if len(step.switchIDs) > max(len(d.entries)/2, 2*table.MaxUpdateEntryCount) {
		d.steps = nil
	}
}

func addToDirectory(directory *pb.AgentDirectory, entry *pb.Switch) {
	directory.Addresses[entry.GetId()] = entry.GetAgentAddress()
	if entry.GetZone() != "" {
		directory.Zones[entry.GetId()] = entry.GetZone()
	}
	if entry.GetFailoverGroup() != "" {
		directory.FailoverGroups[entry.GetId()] = entry.GetFailoverGroup()
	}
}

// GetDirectoryChanges returns a partial directory with the changes since the one with heldID, or nil if those are not known.
func (s *Store) GetDirectoryChanges(heldID uint64) *pb.AgentDirectory {
	d := &s.switches
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	firstIndex := len(d.steps)
	for id := d.getIDLocked(); id != heldID; id = d.steps[firstIndex].previousID {
		if firstIndex--; firstIndex < 0 {
			return nil
		}
	}
	directory := &pb.AgentDirectory{Id: d.getIDLocked(), IsPartial: true, Addresses: map[string]string{}, Zones: map[string]string{}, FailoverGroups: map[string]string{}}
	for _, step := range d.steps[firstIndex:] {
		for _, switchID := range step.switchIDs {
			if entry := d.entries[switchID]; entry != nil {
				addToDirectory(directory, entry)
			} else {
				directory.RemovedSwitchIds = append(directory.RemovedSwitchIds, switchID)
			}
		}
	}
	return directory
}

// GetDirectory returns all switches as a collector needs them. The caller must not modify the result.
func (s *Store) GetDirectory() *pb.AgentDirectory {
	d := &s.switches
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.whole == nil {
		d.whole = &pb.AgentDirectory{Id: d.getIDLocked(), Addresses: make(map[string]string, len(d.entries)), Zones: map[string]string{}, FailoverGroups: map[string]string{}}
		for _, entry := range d.entries {
			addToDirectory(d.whole, entry)
		}
	}
	return d.whole
}

// GetDirectoryID returns the ID of the result of GetDirectory.
func (s *Store) GetDirectoryID() uint64 {
	s.switches.mutex.RLock()
	defer s.switches.mutex.RUnlock()
	return s.switches.getIDLocked()
}

// GetAgentAddress returns the host:port of the agent of switchID from memory, or "".
func (s *Store) GetAgentAddress(switchID string) string {
	s.switches.mutex.RLock()
	defer s.switches.mutex.RUnlock()
	return s.switches.entries[switchID].GetAgentAddress()
}

// CountSwitches returns the number of switches from memory.
func (s *Store) CountSwitches() int {
	s.switches.mutex.RLock()
	defer s.switches.mutex.RUnlock()
	return len(s.switches.entries)
}

// GetSwitchesVersion returns a number that changes whenever the result of ListSwitches does.
func (s *Store) GetSwitchesVersion() uint64 {
	s.switches.mutex.RLock()
	defer s.switches.mutex.RUnlock()
	return s.switches.version
}

// ListSwitches returns every switch from memory, in no order. The caller must not modify them.
func (s *Store) ListSwitches() []*pb.Switch {
	s.switches.mutex.RLock()
	defer s.switches.mutex.RUnlock()
	return slices.AppendSeq(make([]*pb.Switch, 0, len(s.switches.entries)), maps.Values(s.switches.entries))
}

// FindSwitches returns the switches with ids, by ID, in the version of i or in a later one. It omits the IDs that no switch has.
// The caller must not modify the switches.
func (i *Inventory) FindSwitches(ctx context.Context, ids []string) (map[string]*pb.Switch, error) {
	if err := i.refreshSwitches(ctx); err != nil {
		return nil, err
	}
	d := &i.source.store.switches
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	switches := make(map[string]*pb.Switch, len(ids))
	for _, id := range ids {
		if entry := d.entries[id]; entry != nil {
			switches[id] = entry
		}
	}
	return switches, nil
}

// ListFailoverGroup returns the IDs of the switches whose failover_group is name, in the version of i or in a later one.
// The caller must not modify them.
func (i *Inventory) ListFailoverGroup(ctx context.Context, name string) ([]string, error) {
	if err := i.refreshSwitches(ctx); err != nil {
		return nil, err
	}
	d := &i.source.store.switches
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.failoverGroups[name], nil
}

// refreshSwitches brings the directory to the version of i, unless it has a later one.
func (i *Inventory) refreshSwitches(ctx context.Context) error {
	d := &i.source.store.switches
	return d.mirror.refresh(ctx, i.source, d.applyChanges)
}

// followInventory keeps the history and the directory current while no request does.
func (s *Store) followInventory(ctx context.Context) {
	reload := func() {
		for err := s.loadSwitches(ctx); err != nil && contexttime.Sleep(ctx, kv.SlowHedgeDelay); err = s.loadSwitches(ctx) {
			s.logger.Warn("could not load the switches", "error", err)
		}
	}
	// Follow returns only when the store is closed.
	_ = s.Follow(ctx, kv.Follower{
		Keys: layout.KeyRange{Start: layout.InventoryKey, End: layout.InventoryKey + "\x00"},
		Replace: func([]*mvccpb.KeyValue) {
			s.noteInventoryChange()
			reload()
		},
		Apply: func(event *clientv3.Event) {
			s.noteInventoryChange()
			head, err := decodeHead(event.Kv, event.Kv.ModRevision)
			if err != nil || event.Type == mvccpb.DELETE || s.loadSwitchesOf(ctx, head) != nil {
				reload()
			}
		},
	})
}

// loadSwitches brings the directory to the current inventory.
func (s *Store) loadSwitches(ctx context.Context) error {
	head, err := s.history.synchronize(ctx, s)
	if err != nil {
		return err
	}
	return s.loadSwitchesOf(ctx, head)
}

func (s *Store) loadSwitchesOf(ctx context.Context, head *inventoryHead) error {
	opened, err := s.openInventory(ctx, head)
	if err != nil {
		return err
	}
	s.nicSwitches.requestCheck(opened.Counts)
	return opened.refreshSwitches(ctx)
}
