package table

import "github.com/cespare/xxhash/v2"

// Subject is the hash of something whose owner an update may have changed. It is part of the stored format.
type Subject = uint64

// AnyNetworkSubject is a subject of every update of a network.
const AnyNetworkSubject Subject = 0

// HashVM returns the subject of an update of a NIC of vm.
func HashVM(vm string) Subject { return xxhash.Sum64String("vm\x00" + vm) }

// HashAddress returns the subject of an update after which a NIC has, or no longer has, address in some network. address is canonical.
func HashAddress(address string) Subject { return xxhash.Sum64String("address\x00" + address) }

// HashTenant returns the subject of an update that changes or removes a network of tenant.
func HashTenant(tenant string) Subject { return xxhash.Sum64String("tenant\x00" + tenant) }
