package cli

import (
	"fmt"
	"slices"

	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// removeInvalidEntries removes the entries that a controller would refuse, and the NICs that refer to them. It returns a
// notice for each.
func removeInvalidEntries(entries *pb.InventoryEntries) (notices []string) {
	isSkipped := func(kind, name string, err error) bool {
		if err != nil {
			notices = append(notices, fmt.Sprintf("Skipped %s %.300q, which cannot be traced: %v.", kind, name, err))
		}
		return err != nil
	}
	isSwitchSkipped, isNetworkSkipped := map[string]bool{}, map[string]bool{}
	entries.Switches = slices.DeleteFunc(entries.Switches, func(entry *pb.Switch) bool {
		isSwitchSkipped[entry.GetId()] = isSkipped("switch", entry.GetId(), inventory.ValidateSwitch(entry))
		return isSwitchSkipped[entry.GetId()]
	})
	omitSkipped := func(ids []string) []string {
		return slices.DeleteFunc(ids, func(id string) bool { return isSwitchSkipped[id] })
	}
	entries.Networks = slices.DeleteFunc(entries.Networks, func(entry *pb.Network) bool {
		entry.GatewayIds = omitSkipped(entry.GetGatewayIds())
		isNetworkSkipped[entry.GetId()] = isSkipped("network", entry.GetId(), inventory.ValidateNetwork(entry))
		return isNetworkSkipped[entry.GetId()]
	})
	entries.Nics = slices.DeleteFunc(entries.Nics, func(entry *pb.NIC) bool {
		entry.GatewayIds = omitSkipped(entry.GetGatewayIds())
		err := inventory.NormalizeNIC(entry)
		if isSwitchSkipped[entry.GetSwitchId()] || isNetworkSkipped[entry.GetNetworkId()] {
			err = fmt.Errorf("its switch %.300q or its network %.300q is skipped", entry.GetSwitchId(), entry.GetNetworkId())
		}
		return isSkipped("NIC", inventory.FormatPortName(entry), err)
	})
	return notices
}

// printNewNotices prints those of notices that are not in previous, and returns notices as a set.
func (p *printer) printNewNotices(previous map[string]bool, notices []string) map[string]bool {
	current := map[string]bool{}
	for _, notice := range notices {
		if current[notice] = true; !previous[notice] {
			p.printNotice("%s", notice)
		}
	}
	return current
}
