package storetest

import (
	"context"
	"fmt"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// GetNIC returns the current entry of a NIC in s, or store.ErrNotFound.
func GetNIC(ctx context.Context, s *store.Store, vm, name string) (*pb.NIC, error) {
	current, err := s.ReadInventory(ctx)
	if err != nil {
		return nil, err
	}
	nic, err := current.FindPortNIC(ctx, vm+"/"+name)
	if nic == nil && err == nil {
		return nil, fmt.Errorf("nic %q of vm %q: %w", name, vm, store.ErrNotFound)
	}
	return nic, err
}

// ImportInventory replaces the entries of s that have no source by buckets.
func ImportInventory(ctx context.Context, s *store.Store, buckets *table.Buckets, counts table.Counts) error {
	base, err := s.ReadInventory(ctx)
	if err != nil {
		return err
	}
	defer base.PinRevision()()
	merge, err := base.MergeImport(ctx, buckets, counts, map[string]bool{"": true})
	if err != nil {
		return err
	}
	defer merge.Close()
	return s.ImportMerge(ctx, base, merge)
}
