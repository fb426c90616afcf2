package commitservice

import (
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// directoryCache holds the store's agent addresses with their hash, which spares a collector that changes its
// controller a copy of them.
type directoryCache struct {
	mutex     sync.Mutex // Guards the fields below.
	addresses *map[string]string
	directory *pb.AgentDirectory
}

func (d *directoryCache) getDirectory(source *store.Store) *pb.AgentDirectory {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if addresses := source.GetAgentAddresses(); addresses != d.addresses {
		d.addresses, d.directory = addresses, &pb.AgentDirectory{Addresses: *addresses}
		for switchID, address := range *addresses {
			d.directory.Id += xxhash.Sum64String(switchID + "\x00" + address)
		}
		d.directory.Id |= 1
	}
	return d.directory
}
