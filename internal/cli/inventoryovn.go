package cli

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/datapath/ovn"
	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	inventorytable "github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// maxOVNBatchSize bounds the entries of one message of an import. A larger change is imported, so it needs --allow-removal like one.
	maxOVNBatchSize = 1000
	// ovnUpdateInterval separates two updates, and ovnRetryDelay follows a failure.
	ovnUpdateInterval = time.Second
	ovnRetryDelay     = 5 * time.Second
)

var errImported = errors.New("the inventory has been imported")

func newImportOVNCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "import-ovn SOUTHBOUND",
		Short:   "Replace the entries of one OVN from its databases, and optionally follow them",
		Example: "  hoptrace inventory import-ovn tcp:192.0.2.1:6642,tcp:192.0.2.2:6642 --follow",
		Args:    cobra.ExactArgs(1),
	}
	var southbound ovn.Remote
	options, flags := addImportFlags(command, "the `name` of the source of the entries (default: ovn- and the start of the UUID of the table SB_Global's row)"), command.Flags()
	southbound.AddTLSFlags(flags)
	agentPort := flags.Uint16("agent-port", 7444, "port of each agent at the tunnel address of its chassis")
	northboundAddresses := flags.String("ovn-northbound", os.Getenv("OVN_NB_DB"), "`addresses` of the northbound database, which has floating IPs and the dynamic addresses of ports; $OVN_NB_DB is the default")
	follows := flags.Bool("follow", false, "keep running, and apply each change of the database")
	command.MarkFlagsMutuallyExclusive("follow", "dry-run")
	return withSession(command, func(s *session, arguments []string) error {
		if err := inventory.ValidateName("--source", cmp.Or(options.source, "ovn")); err != nil {
			return markInvalid(err)
		}
		southbound.Addresses, southbound.Position = arguments[0], &ovn.ClusterPosition{}
		northbound := southbound
		northbound.Addresses, northbound.Position = *northboundAddresses, &ovn.ClusterPosition{}
		var reportedNotices map[string]bool
		aliases := networkAliases{}
		for hasImported := false; ; {
			var stored *pb.InventoryEntries
			handleEntries := func(entries *pb.InventoryEntries, databaseName string) error {
				options.source = cmp.Or(options.source, databaseName) // The name stays if the database is rebuilt meanwhile.
				inventory.SetDefaultSource(entries, options.source)
				reportedNotices = s.printNewNotices(reportedNotices, removeInvalidEntries(entries))
				if err := s.storeWithAliases(options, aliases, stored, entries); err != nil {
					return err
				}
				if stored, hasImported = entries, true; !*follows {
					return errImported
				}
				contexttime.Sleep(s.ctx, ovnUpdateInterval)
				return nil
			}
			follow := func(ctx context.Context) error {
				return ovn.FollowInventory(ctx, southbound, northbound, *agentPort, handleEntries)
			}
			var err error
			if *follows {
				err = s.runUntilHistoryChanges(follow)
			} else {
				err = follow(s.ctx)
			}
			if !hasImported {
				return err
			}
			if *follows && s.ctx.Err() == nil {
				s.printNotice("Importing again in %s: %v", ovnRetryDelay, err)
			}
			if !*follows || !contexttime.Sleep(s.ctx, ovnRetryDelay) {
				return nil
			}
		}
	})
}

// storeInventory changes the inventory from stored, which is nil if it is unknown, to entries.
// It chooses a controller for each change, so the loss of one interrupts none that comes later.
func (s *session) storeInventory(options *importOptions, stored, entries *pb.InventoryEntries) error {
	put, remove := &pb.InventoryEntries{}, &pb.InventoryEntries{}
	put.Switches, remove.Switches = compareEntries(stored.GetSwitches(), entries.GetSwitches(), (*pb.Switch).GetId)
	put.Networks, remove.Networks = compareEntries(stored.GetNetworks(), entries.GetNetworks(), (*pb.Network).GetId)
	put.Nics, remove.Nics = compareEntries(stored.GetNics(), entries.GetNics(), func(nic *pb.NIC) string { return nic.GetVm() + "/" + nic.GetName() })
	changeCount := countEntries(put) + countEntries(remove)
	if stored != nil && changeCount == 0 {
		return nil
	}
	service, err := s.bindInventory()
	if err != nil {
		return err
	}
	if stored == nil || changeCount > maxOVNBatchSize {
		return s.importInventory(service, options, readBatches(splitEntries(entries, maxOVNBatchSize)))
	}
	for _, update := range splitUpdate(put, remove) {
		if _, err := service.UpdateInventory(s.ctx, connect.NewRequest(update)); err != nil {
			return err
		}
	}
	s.printNotice("Updated the inventory: %d stored, %d removed.", countEntries(put), countEntries(remove))
	return nil
}

// splitUpdate returns updates of at most MaxUpdateEntryCount entries, in an order in which no NIC lacks its switch or network.
func splitUpdate(put, remove *pb.InventoryEntries) (updates []*pb.UpdateInventoryRequest) {
	if countEntries(put)+countEntries(remove) <= inventorytable.MaxUpdateEntryCount {
		return []*pb.UpdateInventoryRequest{{Put: put, Remove: remove}}
	}
	for _, batch := range splitEntries(put, inventorytable.MaxUpdateEntryCount) {
		updates = append(updates, &pb.UpdateInventoryRequest{Put: batch})
	}
	for _, batch := range slices.Backward(splitEntries(remove, inventorytable.MaxUpdateEntryCount)) {
		updates = append(updates, &pb.UpdateInventoryRequest{Remove: batch})
	}
	return updates
}

func countEntries(entries *pb.InventoryEntries) int {
	return len(entries.GetSwitches()) + len(entries.GetNetworks()) + len(entries.GetNics())
}

// compareEntries returns the entries of next that are new or changed, and those of previous that next lacks.
func compareEntries[Entry proto.Message](previous, next []Entry, getKey func(Entry) string) (put, removed []Entry) {
	remaining := map[string]Entry{}
	for _, entry := range previous {
		remaining[getKey(entry)] = entry
	}
	for _, entry := range next {
		if !proto.Equal(remaining[getKey(entry)], entry) {
			put = append(put, entry)
		}
		delete(remaining, getKey(entry))
	}
	for _, entry := range previous {
		if _, isRemoved := remaining[getKey(entry)]; isRemoved {
			removed = append(removed, entry)
		}
	}
	return put, removed
}

// splitEntries returns batches of at most batchSize entries: first the switches, then the networks, then the NICs.
func splitEntries(entries *pb.InventoryEntries, batchSize int) (batches []*pb.InventoryEntries) {
	for switches := range slices.Chunk(entries.GetSwitches(), batchSize) {
		batches = append(batches, &pb.InventoryEntries{Switches: switches})
	}
	for networks := range slices.Chunk(entries.GetNetworks(), batchSize) {
		batches = append(batches, &pb.InventoryEntries{Networks: networks})
	}
	for nics := range slices.Chunk(entries.GetNics(), batchSize) {
		batches = append(batches, &pb.InventoryEntries{Nics: nics})
	}
	return batches
}
