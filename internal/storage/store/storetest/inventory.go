package storetest

import (
	"context"
	"fmt"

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
