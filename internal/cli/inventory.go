package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

type inventoryService = hoptracev1connect.InventoryServiceClient

// newParentCommand returns a command that only groups children, and refuses an unknown one.
func newParentCommand(use, short string, children ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
	command.AddCommand(children...)
	return command
}

func newInventoryCommand() *cobra.Command {
	return newParentCommand("inventory", "Import, export, update and read the switches, networks and NICs",
		newImportCommand(), newImportOVNCommand(), newExportCommand(),
		newInventoryGetCommand(),
		newParentCommand("update", "Add or change one entry", newUpdateNICCommand(), newUpdateSwitchCommand(), newUpdateNetworkCommand()),
		newParentCommand("remove", "Remove one entry, or those of a source", newRemoveSourceCommand(),
			newRemoveCommand("nic VM NIC", func(names []string) *pb.InventoryEntries {
				return &pb.InventoryEntries{Nics: []*pb.NIC{{Vm: names[0], Name: names[1]}}}
			}),
			newRemoveCommand("switch SWITCH", func(names []string) *pb.InventoryEntries {
				return &pb.InventoryEntries{Switches: []*pb.Switch{{Id: names[0]}}}
			}),
			newRemoveCommand("network NETWORK", func(names []string) *pb.InventoryEntries {
				return &pb.InventoryEntries{Networks: []*pb.Network{{Id: names[0]}}}
			})))
}

func (s *session) bindInventory() (inventoryService, error) {
	return client.Bind(s.ctx, s.client, hoptracev1connect.NewInventoryServiceClient)
}

func withInventory(command *cobra.Command, run func(s *session, service inventoryService, arguments []string) error) *cobra.Command {
	return withSession(command, func(s *session, arguments []string) error {
		service, err := s.bindInventory()
		if err != nil {
			return err
		}
		return run(s, service, arguments)
	})
}

func newInventoryGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get {VM | --switch SWITCH}", Short: "Print a VM's NICs, or the tenants and VMs of a switch"}
	switchID := command.Flags().String("switch", "", "the `switch` whose tenants, VMs and routed networks are printed")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("switch") {
			return cobra.ExactArgs(0)(command, arguments)
		}
		return cobra.ExactArgs(1)(command, arguments)
	}
	return withInventory(command, func(s *session, service inventoryService, arguments []string) error {
		if len(arguments) == 0 {
			return printSwitchTenants(s, service, *switchID)
		}
		return printVM(s, service, arguments[0])
	})
}

func newNICTable() *table {
	return &table{header: []string{"VM", "NIC", "Tenant", "Switch", "Network", "Addresses", "Public addresses"}}
}

func addNICRow(nics *table, nic *pb.NIC, tenant string) {
	nics.addRow(nic.GetVm(), nic.GetName(), tenant, nic.GetSwitchId(), nic.GetNetworkId(), strings.Join(nic.GetAddresses(), " "), strings.Join(nic.GetPublicAddresses(), " "))
}

func printSwitchTenants(s *session, service inventoryService, switchID string) error {
	response, err := service.ListSwitchTenants(s.ctx, connect.NewRequest(&pb.ListSwitchTenantsRequest{SwitchId: switchID}))
	if err != nil {
		return err
	}
	s.printNotice("%s", explain.SummarizeSwitchTenants(switchID, response.Msg.GetTenants()))
	tenants, nics := &table{header: []string{"Tenant", "NICs", "Routed networks"}}, newNICTable()
	for _, tenant := range response.Msg.GetTenants() {
		tenants.addRow(tenant.GetTenant(), fmt.Sprint(len(tenant.GetNics())), strings.Join(tenant.GetRoutedNetworkIds(), " "))
		for _, nic := range tenant.GetNics() {
			addNICRow(nics, nic, tenant.GetTenant())
		}
	}
	return s.printResult(response.Msg, tenants, nics)
}

func printVM(s *session, service inventoryService, vm string) error {
	response, err := service.GetVM(s.ctx, connect.NewRequest(&pb.GetVMRequest{Vm: vm}))
	if err != nil {
		return err
	}
	result := newNICTable()
	for _, nic := range response.Msg.GetNics() {
		addNICRow(result, nic, response.Msg.GetTenantsByNetworkId()[nic.GetNetworkId()])
	}
	return s.printResult(response.Msg, result)
}

func (s *session) updateInventory(service inventoryService, request *pb.UpdateInventoryRequest, confirmation string) error {
	if _, err := service.UpdateInventory(s.ctx, connect.NewRequest(request)); err != nil {
		return err
	}
	return s.printConfirmation(confirmation, &pb.UpdateInventoryRequest{Put: request.GetPut(), Remove: request.GetRemove()})
}

func newUpdateNICCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "nic VM NIC",
		Short:   "Add a NIC, or change the given fields of one",
		Example: "  hoptrace inventory update nic vm-42 eth0 --switch host-9    # after a migration",
		Args:    cobra.ExactArgs(2),
	}
	nic, set := &pb.NIC{}, command.Flags()
	set.StringVar(&nic.SwitchId, "switch", "", "the switch that the NIC is attached to")
	set.StringVar(&nic.NetworkId, "network", "", "the NIC's network")
	set.StringSliceVar(&nic.Addresses, "addresses", nil, "the NIC's addresses")
	set.StringSliceVar(&nic.PublicAddresses, "public-addresses", nil, "the addresses by which the NIC is reached from outside the cloud")
	command.MarkFlagsOneRequired("switch", "network", "addresses", "public-addresses")
	return withInventory(command, func(s *session, service inventoryService, names []string) error {
		nic.Vm, nic.Name = names[0], names[1]
		for attemptCount := 1; ; attemptCount++ {
			err := s.updateNIC(service, nic, set.Changed)
			if connect.CodeOf(err) != connect.CodeAborted || attemptCount == maxNICUpdateCount {
				return err
			}
		}
	})
}

// maxNICUpdateCount bounds the attempts at an update. Each that fails has lost to another update of the same NIC.
const maxNICUpdateCount = 100

// updateNIC stores nic with the current values of the fields that are not given, on condition that they are still current.
func (s *session) updateNIC(service inventoryService, nic *pb.NIC, isGiven func(flagName string) bool) error {
	existing, networkGatewayIDs, err := findNIC(s.ctx, service, nic.GetVm(), nic.GetName())
	if err != nil {
		return err
	}
	for name, keepExisting := range map[string]func(){
		"switch":           func() { nic.SwitchId = existing.GetSwitchId() },
		"network":          func() { nic.NetworkId = existing.GetNetworkId() },
		"addresses":        func() { nic.Addresses = existing.GetAddresses() },
		"public-addresses": func() { nic.PublicAddresses = existing.GetPublicAddresses() },
	} {
		if !isGiven(name) {
			keepExisting()
		}
	}
	// A NIC that is its own gateway stays so when it moves. A gateway of the network does not move with a VM that it has run.
	nic.GatewayIds = slices.Clone(existing.GetGatewayIds())
	index := slices.Index(nic.GetGatewayIds(), existing.GetSwitchId())
	if index >= 0 && !slices.Contains(nic.GetGatewayIds(), nic.GetSwitchId()) {
		if slices.Contains(networkGatewayIDs, existing.GetSwitchId()) {
			nic.GatewayIds = append(nic.GatewayIds, nic.GetSwitchId())
		} else {
			nic.GatewayIds[index] = nic.GetSwitchId()
		}
		s.printNotice("The NIC's switch was one of its gateway_ids, which become %s.", strings.Join(nic.GetGatewayIds(), ", "))
	}
	request := &pb.UpdateInventoryRequest{
		Put: &pb.InventoryEntries{Nics: []*pb.NIC{nic}}, ExpectedNics: []*pb.NIC{cmp.Or(existing, &pb.NIC{Vm: nic.GetVm(), Name: nic.GetName()})},
	}
	return s.updateInventory(service, request, fmt.Sprintf("Stored NIC %s/%s at %s.", nic.GetVm(), nic.GetName(), nic.GetSwitchId()))
}

// findNIC returns nil if the inventory has no such NIC.
func findNIC(ctx context.Context, service inventoryService, vm, name string) (nic *pb.NIC, networkGatewayIDs []string, err error) {
	response, err := service.GetVM(ctx, connect.NewRequest(&pb.GetVMRequest{Vm: vm}))
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil, nil, nil
	}
	if err != nil {
		return nil, nil, err
	}
	nics := response.Msg.GetNics()
	if index := slices.IndexFunc(nics, func(nic *pb.NIC) bool { return nic.GetName() == name }); index >= 0 {
		return nics[index], response.Msg.GetNetworkGatewayIds(), nil
	}
	return nil, nil, nil
}

func newUpdateSwitchCommand() *cobra.Command {
	command := &cobra.Command{Use: "switch SWITCH --agent-address HOST:PORT", Short: "Add or replace a switch, with all its fields", Args: cobra.ExactArgs(1)}
	entry := &pb.Switch{}
	command.Flags().StringVar(&entry.AgentAddress, "agent-address", "", "the agent's `host:port`")
	command.Flags().StringVar(&entry.FailoverGroup, "failover-group", "", "the `name` shared by the switches that can take over each other's tunnel address")
	command.Flags().StringVar(&entry.Zone, "zone", "", "the `name` of the switch's zone, by which incidents are grouped")
	command.Flags().StringVar(&entry.Rack, "rack", "", "the `name` of the switch's rack within its zone")
	cobra.CheckErr(command.MarkFlagRequired("agent-address"))
	return withInventory(command, func(s *session, service inventoryService, names []string) error {
		entry.Id = names[0]
		entries := &pb.InventoryEntries{Switches: []*pb.Switch{entry}}
		return s.updateInventory(service, &pb.UpdateInventoryRequest{Put: entries}, "Stored switch "+names[0]+".")
	})
}

func newUpdateNetworkCommand() *cobra.Command {
	command := &cobra.Command{Use: "network NETWORK --tenant TENANT", Short: "Add or replace a network, with all its fields", Args: cobra.ExactArgs(1)}
	network := &pb.Network{}
	command.Flags().StringVar(&network.Tenant, "tenant", "", "the network's tenant")
	command.Flags().StringSliceVar(&network.RouterIds, "routers", nil, "routers, NATs and load balancers that its traffic may cross")
	command.Flags().StringSliceVar(&network.GatewayIds, "gateways", nil, "switches at which traffic from outside the cloud enters")
	cobra.CheckErr(command.MarkFlagRequired("tenant"))
	return withInventory(command, func(s *session, service inventoryService, names []string) error {
		network.Id = names[0]
		entries := &pb.InventoryEntries{Networks: []*pb.Network{network}}
		return s.updateInventory(service, &pb.UpdateInventoryRequest{Put: entries}, "Stored network "+names[0]+".")
	})
}

// newRemoveCommand takes one argument for each word of use after the first.
func newRemoveCommand(use string, buildEntries func(names []string) *pb.InventoryEntries) *cobra.Command {
	words := strings.Fields(use)
	command := &cobra.Command{Use: use, Short: "Remove a " + words[0], Args: cobra.ExactArgs(len(words) - 1)}
	return withInventory(command, func(s *session, service inventoryService, names []string) error {
		confirmation := fmt.Sprintf("The inventory no longer has %s %s.", words[0], strings.Join(names, "/"))
		return s.updateInventory(service, &pb.UpdateInventoryRequest{Remove: buildEntries(names)}, confirmation)
	})
}
