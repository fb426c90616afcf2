package table

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// sourceField is the number of the field source in pb.Switch, pb.Network and pb.NIC.
const sourceField = 145

// entryTables hold entries. addressTable is derived from vmTable.
var entryTables = []hashTable{switchTable, networkTable, vmTable}

// ErrMergeOutdated says that the inventory has changed in a way that a Merge cannot follow. The caller merges again.
var ErrMergeOutdated = errors.New("another import, or an update of an imported network, has ended first")

// Merge is an import together with the current entries of the sources that it does not replace.
type Merge struct {
	// Buckets and Counts are those of the whole new inventory.
	Buckets *Buckets
	Counts  Counts
	// KeptCounts counts the entries of the other sources. Its VMCount is 0.
	KeptCounts Counts
	// TakenCount is the number of imported entries that replace one of another named source. FirstTaken describes one.
	TakenCount int
	FirstTaken string
	// Removals has an entry for each kind of entry of each replaced source. It is empty unless there are several sources.
	Removals map[SourceKind]Removal
	// ContestedNetworks are those of other sources that the import would give to another tenant, together with kept NICs.
	ContestedNetworks []*pb.Network

	// transferredNetworks has the candidates for ContestedNetworks by ID.
	transferredNetworks map[string]*pb.Network
	imported            *Buckets
	isReplaced          map[string]bool
	// builder is nil unless an entry is kept.
	builder *Builder
}

// MergeImport returns the inventory that results if imported, which has counts, replaces the entries of v whose source
// isReplaced, and those with the name of one of its own. The caller must call Close unless there is an error.
func (v *View) MergeImport(ctx context.Context, imported *Buckets, counts Counts, isReplaced map[string]bool) (*Merge, error) {
	m := &Merge{Buckets: imported, Counts: counts, imported: imported, isReplaced: isReplaced, Removals: map[SourceKind]Removal{}, transferredNetworks: map[string]*pb.Network{}}
	var err error
	for _, table := range entryTables {
		if err == nil {
			err = v.source.ScanBuckets(ctx, table.firstBucket, table.firstBucket+table.bucketCount, func(id BucketID, bucket []byte) error {
				return m.keepEntries(table, id, bucket)
			})
		}
	}
	if err == nil && m.builder != nil {
		m.Buckets, m.Counts, err = m.builder.countVMs()
	}
	if err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Close frees the temporary file of Buckets, unless that is the import's.
func (m *Merge) Close() {
	if m.builder != nil {
		m.builder.Close()
	}
}

func indexRecords(table hashTable, bucket []byte) map[entryKey][]byte {
	values := map[entryKey][]byte{}
	for key, value := range iterateRecords(bucket) {
		values[table.getEntryKey(key, value)] = value
	}
	return values
}

func (m *Merge) indexImported(table hashTable, id BucketID) (map[entryKey][]byte, error) {
	bucket, err := m.imported.readEntries(id)
	return indexRecords(table, bucket), err
}

func (m *Merge) keepEntries(table hashTable, id BucketID, bucket []byte) (err error) {
	var imported map[entryKey][]byte
	var kept []byte
	for key, value := range iterateRecords(bucket) {
		source := getStringField(value, sourceField)
		if m.isReplaced[source] && len(m.isReplaced) == 1 {
			continue
		}
		if imported == nil {
			if imported, err = m.indexImported(table, id); err != nil {
				return err
			}
		}
		name := table.getEntryKey(key, value)
		if m.isReplaced[source] {
			m.countReplaced(table, source, imported[name] == nil)
			continue
		}
		if imported[name] == nil {
			kept = appendRecord(kept, string(key), value)
			continue
		}
		if source != "" {
			m.TakenCount++
			m.FirstTaken = fmt.Sprintf("%s of source %q", table.describeEntry(name), source)
		}
		if table == networkTable {
			if err := m.recordTransfer(name.key, value, imported[name]); err != nil {
				return err
			}
		}
	}
	if kept == nil {
		return nil
	}
	entries := &pb.InventoryEntries{}
	if err := errors.Join(table.appendEntries(entries, kept), m.startBuilder()); err != nil {
		return err
	}
	for _, nic := range entries.GetNics() {
		if network := m.transferredNetworks[nic.GetNetworkId()]; network != nil {
			m.ContestedNetworks = append(m.ContestedNetworks, network)
			delete(m.transferredNetworks, nic.GetNetworkId())
		}
	}
	m.KeptCounts.SwitchCount += int64(len(entries.GetSwitches()))
	m.KeptCounts.NetworkCount += int64(len(entries.GetNetworks()))
	m.KeptCounts.NICCount += int64(len(entries.GetNics()))
	return m.builder.addCheckedEntries(entries)
}

// SourceKind is the switches, the networks or the NICs of one source.
type SourceKind struct{ Source, Kind string }

// Removal counts the stored entries of a SourceKind, and those of them that an import lacks.
type Removal struct{ StoredCount, RemovedCount int64 }

var kindNames = map[hashTable]string{switchTable: "switches", networkTable: "networks", vmTable: "NICs"}

func (m *Merge) countReplaced(table hashTable, source string, isRemoved bool) {
	key := SourceKind{source, kindNames[table]}
	removal := m.Removals[key]
	if removal.StoredCount++; isRemoved {
		removal.RemovedCount++
	}
	m.Removals[key] = removal
}

// recordTransfer compares the stored and the imported value of the network with networkID.
func (m *Merge) recordTransfer(networkID string, stored, imported []byte) error {
	entries := &pb.InventoryEntries{}
	if err := networkTable.appendEntries(entries, appendRecord(appendRecord(nil, networkID, stored), networkID, imported)); err != nil {
		return err
	}
	if networks := entries.GetNetworks(); networks[0].GetTenant() != networks[1].GetTenant() {
		m.transferredNetworks[networkID] = networks[0]
	}
	return nil
}

func (t hashTable) describeEntry(name entryKey) string {
	switch t {
	case switchTable:
		return fmt.Sprintf("switch %q", name.key)
	case networkTable:
		return fmt.Sprintf("network %q", name.key)
	default:
		return fmt.Sprintf("nic %q", name.key+"/"+name.name)
	}
}

// startBuilder copies the import into m.builder, unless that exists.
func (m *Merge) startBuilder() error {
	if m.builder != nil {
		return nil
	}
	m.builder = NewBuilder()
	m.builder.counts = Counts{SwitchCount: m.Counts.SwitchCount, NetworkCount: m.Counts.NetworkCount, NICCount: m.Counts.NICCount}
	for id := range BucketID(BucketCount) {
		bucket, err := m.imported.readEntries(id)
		if err != nil {
			return err
		}
		for key, value := range iterateRecords(bucket) {
			if err := m.builder.buckets.appendRecord(id, string(key), value); err != nil {
				return err
			}
		}
	}
	return nil
}

// ReplayUpdates applies to merged, which has the result of m for the inventory earlier, the updates of kept entries that
// lead from earlier to later. changedIDs includes every bucket in which those two differ.
func (m *Merge) ReplayUpdates(ctx context.Context, merged, earlier, later *View, changedIDs []BucketID, now time.Time) (Change, error) {
	put, remove := &pb.InventoryEntries{}, &pb.InventoryEntries{}
	for _, id := range changedIDs {
		for _, table := range entryTables {
			if id < table.firstBucket || id >= table.firstBucket+table.bucketCount {
				continue
			}
			earlierBucket, earlierError := earlier.loadBucket(ctx, id)
			laterBucket, laterError := later.loadBucket(ctx, id)
			imported, importedError := m.indexImported(table, id)
			if err := errors.Join(earlierError, laterError, importedError,
				table.appendEntries(remove, m.listKeptChanges(table, earlierBucket, laterBucket, imported)),
				table.appendEntries(put, m.listKeptChanges(table, laterBucket, earlierBucket, imported))); err != nil {
				return Change{}, err
			}
			if table == networkTable && m.hasNewCollision(earlierBucket, laterBucket, imported) {
				return Change{}, ErrMergeOutdated
			}
		}
	}
	e := merged.newEditor(now)
	e.allowsMissingReferences = true
	change, err := e.editEntries(ctx, put, remove)
	merged.ApplyChange(change)
	return change, err
}

// hasNewCollision reports whether another source has added or changed a network that m imports.
func (m *Merge) hasNewCollision(earlierBucket, laterBucket []byte, imported map[entryKey][]byte) bool {
	earlier := indexRecords(networkTable, earlierBucket)
	for name, value := range indexRecords(networkTable, laterBucket) {
		if imported[name] != nil && !m.isReplaced[getStringField(value, sourceField)] && !bytes.Equal(value, earlier[name]) {
			return true
		}
	}
	return false
}

// listKeptChanges returns the records of bucket that m keeps, and that other lacks or has with another value.
func (m *Merge) listKeptChanges(table hashTable, bucket, other []byte, imported map[entryKey][]byte) (records []byte) {
	otherValues := indexRecords(table, other)
	for key, value := range iterateRecords(bucket) {
		name := table.getEntryKey(key, value)
		if isKept := imported[name] == nil && !m.isReplaced[getStringField(value, sourceField)]; isKept && !bytes.Equal(value, otherValues[name]) {
			records = appendRecord(records, string(key), value)
		}
	}
	return records
}
