package table

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The owner of a NIC is its network, and that of a network its tenant. An owner time is the Unix time, in seconds, at which an entry
// was added or got its owner. It is 0 for the first import, and once an import has found it older than ownerTimeRetention.
//
// It precedes the encoded entry as a first value of field 1, which the entry's own value replaces in every decoder. So no
// message has it, also in release 0.3.0. See journal/drop-history.md.
const (
	ownerTimePrefix    = "\x0a\x09\x00"
	ownerTimeBytes     = len(ownerTimePrefix) + 8
	ownerTimeRetention = 48 * time.Hour
	nicNetworkField    = 4
)

// splitOwnerTime takes the value of a record.
func splitOwnerTime(value []byte) (ownerTime uint32, entry []byte) {
	if len(value) < ownerTimeBytes || !bytes.HasPrefix(value, []byte(ownerTimePrefix)) {
		return 0, value
	}
	parsed, _ := strconv.ParseUint(string(value[len(ownerTimePrefix):ownerTimeBytes]), 16, 32) // joinOwnerTime has written it.
	return uint32(parsed), value[ownerTimeBytes:]
}

func joinOwnerTime(ownerTime uint32, entry []byte) []byte {
	if ownerTime == 0 {
		return entry
	}
	return append(fmt.Appendf(nil, "%s%08x", ownerTimePrefix, ownerTime), entry...)
}

// computeOwnerTime returns the owner time of entry, which replaces the value previous at now. previous is nil for a new entry.
func (t hashTable) computeOwnerTime(previous, entry []byte, now time.Time) uint32 {
	if t == switchTable || now.IsZero() {
		return 0
	}
	if t.getOwner(previous) != t.getOwner(entry) {
		return uint32(now.Unix() + 1)
	}
	if ownerTime, _ := splitOwnerTime(previous); int64(ownerTime) > now.Add(-ownerTimeRetention).Unix() {
		return ownerTime
	}
	return 0
}

func (t hashTable) getOwner(value []byte) string {
	if t == vmTable {
		return getStringField(value, nicNetworkField)
	}
	return getStringField(value, networkTenantField)
}

// listOwnerTimes returns the owner time of each record of replacement, or nil if all are 0. currentValues has the entries that it replaces.
func (t hashTable) listOwnerTimes(currentValues map[entryKey][]byte, replacement []byte, now time.Time) (ownerTimes []uint32) {
	for key, entry := range iterateRecords(replacement) {
		ownerTimes = append(ownerTimes, t.computeOwnerTime(currentValues[t.getEntryKey(key, entry)], entry, now))
	}
	if len(ownerTimes) == 0 || slices.Max(ownerTimes) == 0 {
		return nil
	}
	return ownerTimes
}

// addOwnerTimes returns bucket with a result of listOwnerTimes.
func addOwnerTimes(bucket []byte, ownerTimes []uint32) (dated []byte) {
	if ownerTimes == nil {
		return bucket
	}
	for key, entry := range iterateRecords(bucket) {
		dated, ownerTimes = appendRecord(dated, string(key), joinOwnerTime(ownerTimes[0], entry)), ownerTimes[1:]
	}
	return dated
}

// findValue returns nil if table has no entry with name.
func (v *View) findValue(ctx context.Context, table hashTable, name entryKey) ([]byte, error) {
	bucket, err := v.loadBucket(ctx, table.locateKey(name.key))
	for key, value := range iterateRecords(bucket) {
		if string(key) == name.key && table.getEntryKey(key, value) == name {
			return value, nil
		}
	}
	return nil, err
}

// GetTenantTime returns a time since which nic has belonged to its tenant. It is 1970 if the inventory knows no earlier tenant.
func (v *View) GetTenantTime(ctx context.Context, nic *pb.NIC) (time.Time, error) {
	nicValue, err := v.findValue(ctx, vmTable, entryKey{nic.GetVm(), nic.GetName()})
	if err != nil {
		return time.Time{}, err
	}
	networkValue, err := v.findValue(ctx, networkTable, entryKey{key: nic.GetNetworkId()})
	nicTime, _ := splitOwnerTime(nicValue)
	networkTime, _ := splitOwnerTime(networkValue)
	return time.Unix(int64(max(nicTime, networkTime)), 0), err
}
