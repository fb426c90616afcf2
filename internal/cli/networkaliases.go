package cli

import (
	"errors"

	"connectrpc.com/connect"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// networkAliases has another ID for each network of an OVN whose own ID another source uses for another tenant.
type networkAliases map[string]string

// addContested returns the IDs that have got an alias because err, the result of an import, names them.
func (a networkAliases) addContested(err error, source string) (networkIDs []string) {
	refusal, isRefusal := errors.AsType[*connect.Error](err)
	if !isRefusal {
		return nil
	}
	for _, detail := range refusal.Details() {
		value, _ := detail.Value() // It is nil for a detail of an unknown type.
		contested, _ := value.(*pb.InventoryEntries)
		for _, network := range contested.GetNetworks() {
			if id := network.GetId(); a[id] == "" {
				a[id], networkIDs = source+"-"+id, append(networkIDs, id)
			}
		}
	}
	return networkIDs
}

// apply reports whether it has changed entries.
func (a networkAliases) apply(entries *pb.InventoryEntries) (hasChanged bool) {
	for _, network := range entries.GetNetworks() {
		if alias := a[network.GetId()]; alias != "" {
			network.Id, hasChanged = alias, true
		}
	}
	for _, nic := range entries.GetNics() {
		if alias := a[nic.GetNetworkId()]; alias != "" {
			nic.NetworkId = alias
		}
	}
	return hasChanged
}

// storeWithAliases is storeInventory, and repeats a refused import with further aliases.
func (s *session) storeWithAliases(options *importOptions, aliases networkAliases, stored, entries *pb.InventoryEntries) error {
	for aliases.apply(entries); ; {
		err := s.storeInventory(options, stored, entries)
		networkIDs := aliases.addContested(err, options.source)
		if len(networkIDs) == 0 || !aliases.apply(entries) {
			return err
		}
		for _, id := range networkIDs {
			s.printNotice("Another source has the network %q for another tenant, so this OVN's is imported as %q.", id, aliases[id])
		}
	}
}
