package table

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// resolveSources gives each of entries that has no source that of the stored entry with its name. It returns an EntryError if
// the two have different named sources.
func (v *View) resolveSources(ctx context.Context, entries *pb.InventoryEntries) (err error) {
	resolve := func(table hashTable, name entryKey, source *string, stored string) {
		if *source == "" {
			*source = stored
		} else if stored != "" && stored != *source && err == nil {
			err = EntryError{fmt.Errorf("%s has source %q, but belongs to source %q", table.describeEntry(name), *source, stored)}
		}
	}
	for _, entry := range entries.GetSwitches() {
		stored, readError := v.GetSwitch(ctx, entry.GetId())
		err = errors.Join(err, readError)
		resolve(switchTable, entryKey{key: entry.GetId()}, &entry.Source, stored.GetSource())
	}
	for _, entry := range entries.GetNetworks() {
		stored, readError := v.GetNetwork(ctx, entry.GetId())
		err = errors.Join(err, readError)
		resolve(networkTable, entryKey{key: entry.GetId()}, &entry.Source, stored.GetSource())
	}
	for _, entry := range entries.GetNics() {
		stored, readError := v.ListNICs(ctx, entry.GetVm())
		err = errors.Join(err, readError)
		if index := slices.IndexFunc(stored, func(nic *pb.NIC) bool { return nic.GetName() == entry.GetName() }); index >= 0 {
			resolve(vmTable, entryKey{entry.GetVm(), entry.GetName()}, &entry.Source, stored[index].GetSource())
		}
	}
	return err
}
