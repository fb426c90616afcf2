package ovn

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// table is the replica of one table, indexed by UUID.
type table[Row row] map[uuid]Row

// tableUpdate has the new content of each row that has changed, or none for a deleted row.
type tableUpdate[Row row] map[string]struct {
	New *Row `json:"new"`
}

func (t table[Row]) apply(update tableUpdate[Row]) {
	for id, changed := range update {
		if delete(t, uuid(id)); changed.New != nil {
			t[uuid(id)] = *changed.New
		}
	}
}

func addMonitorRequest[Row row](requests map[string]map[string][]string) {
	var zero Row
	requests[zero.getTable()] = map[string][]string{"columns": listColumns[Row]()}
}

// replica is the part of the databases from which the inventory is derived.
type replica struct {
	chassis        table[chassis]
	encapsulations table[encapsulation]
	datapaths      table[datapathBinding]
	ports          table[followedBinding]
	standbyGroups  table[standbyGroup]
	standbyChassis table[standbyChassis]
	settings       table[globalSettings]
	// These are from the northbound database.
	switchPorts  table[switchPort]
	routers      table[logicalRouter]
	translations table[addressTranslation]
}

func newReplica() *replica {
	return &replica{
		table[chassis]{}, table[encapsulation]{}, table[datapathBinding]{}, table[followedBinding]{}, table[standbyGroup]{}, table[standbyChassis]{}, table[globalSettings]{},
		table[switchPort]{}, table[logicalRouter]{}, table[addressTranslation]{},
	}
}

type replicaUpdate struct {
	Chassis        tableUpdate[chassis]            `json:"Chassis"`
	Encapsulations tableUpdate[encapsulation]      `json:"Encap"`
	Datapaths      tableUpdate[datapathBinding]    `json:"Datapath_Binding"`
	Ports          tableUpdate[followedBinding]    `json:"Port_Binding"`
	StandbyGroups  tableUpdate[standbyGroup]       `json:"HA_Chassis_Group"`
	StandbyChassis tableUpdate[standbyChassis]     `json:"HA_Chassis"`
	Settings       tableUpdate[globalSettings]     `json:"SB_Global"`
	Routers        tableUpdate[logicalRouter]      `json:"Logical_Router"`
	Translations   tableUpdate[addressTranslation] `json:"NAT"`
	SwitchPorts    tableUpdate[switchPort]         `json:"Logical_Switch_Port"`
}

func (r *replica) apply(update replicaUpdate) {
	r.chassis.apply(update.Chassis)
	r.encapsulations.apply(update.Encapsulations)
	r.datapaths.apply(update.Datapaths)
	r.ports.apply(update.Ports)
	r.standbyGroups.apply(update.StandbyGroups)
	r.standbyChassis.apply(update.StandbyChassis)
	r.settings.apply(update.Settings)
	r.switchPorts.apply(update.SwitchPorts)
	r.routers.apply(update.Routers)
	r.translations.apply(update.Translations)
}

// getDatabaseName returns a name that all servers and relays of one southbound database share.
func (r *replica) getDatabaseName() string {
	for id := range r.settings {
		return fmt.Sprintf("ovn-%.8s", id)
	}
	return "ovn"
}

// FollowInventory calls handle with the whole inventory and a name of the database, and again after the database has changed. Changes during a
// call are passed together. It returns the first error of handle or of the connection. A chassis has its agent at
// agentPort of its tunnel address. northbound may have no addresses, and is read only once there is a dynamic address or a gateway.
func FollowInventory(ctx context.Context, southbound, northbound Remote, agentPort uint16, handle func(entries *pb.InventoryEntries, databaseName string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var mutex sync.Mutex // Guards state and isRead.
	state, isRead := newReplica(), map[string]bool{}
	changed := make(chan struct{}, 1)
	startMonitor := func(remote Remote, database, description string) {
		group.Go(func() error {
			return fmt.Errorf("read the %s at %s: %w", description, remote.Addresses, monitorTables(ctx, remote, database, func(update replicaUpdate) {
				mutex.Lock()
				defer mutex.Unlock()
				state.apply(update)
				isRead[database] = true
				select {
				case changed <- struct{}{}:
				default:
				}
			}))
		})
	}
	startMonitor(southbound, southboundDatabase, "southbound database")
	startNorthbound := sync.OnceFunc(func() { startMonitor(northbound, northboundDatabase, "northbound database") })
	group.Go(func() error {
		for {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-changed:
			}
			mutex.Lock()
			entries, databaseName := state.buildInventory(agentPort), state.getDatabaseName()
			needsNorthbound := northbound.Addresses != "" && !isRead[northboundDatabase] && (state.hasDynamicAddresses() || state.hasGatewayPorts())
			mutex.Unlock()
			if needsNorthbound {
				startNorthbound()
			} else if err := handle(entries, databaseName); err != nil {
				return err
			}
		}
	})
	return group.Wait()
}

// monitorTables always returns an error.
func monitorTables(ctx context.Context, remote Remote, database string, apply func(replicaUpdate)) error {
	c, err := remote.dialDatabase(ctx, database)
	if err != nil {
		return err
	}
	defer c.close()
	requests := map[string]map[string][]string{}
	if database == northboundDatabase {
		addMonitorRequest[switchPort](requests)
		addMonitorRequest[logicalRouter](requests)
		addMonitorRequest[addressTranslation](requests)
	} else {
		addMonitorRequest[chassis](requests)
		addMonitorRequest[encapsulation](requests)
		addMonitorRequest[datapathBinding](requests)
		addMonitorRequest[followedBinding](requests)
		addMonitorRequest[standbyGroup](requests)
		addMonitorRequest[standbyChassis](requests)
		addMonitorRequest[globalSettings](requests)
	}
	update, err := call[replicaUpdate](c, "monitor", encode(database), null, encode(requests))
	if err != nil {
		return err
	}
	apply(update)
	// A server that loses its cluster keeps its connections, and only reports that in serverDatabase.
	clear(requests)
	addMonitorRequest[databaseStatus](requests)
	err = c.send(message{ID: requestID, Method: "monitor", Params: encode([]json.RawMessage{encode(serverDatabase), encode(serverDatabase), encode(requests)})})
	for err == nil {
		var received monitorUpdate
		if received, err = receiveUpdate(c); err == nil && len(received.Statuses) == 0 {
			apply(received.replicaUpdate)
		}
		for _, status := range received.Statuses {
			if err == nil && status.New != nil && status.New.Name == database {
				err = remote.Position.acceptStatus(*status.New)
			}
		}
	}
	return err
}

// monitorUpdate is the update of one of two monitors: of the southbound database, or of serverDatabase.
type monitorUpdate struct {
	replicaUpdate
	Statuses tableUpdate[databaseStatus] `json:"Database"`
}

// receiveUpdate returns the next notification of a monitor, or the reply that starts one.
func receiveUpdate(c *connection) (update monitorUpdate, err error) {
	received, err := c.receive()
	switch {
	case err != nil:
		return update, err
	case received.Method == "update":
		var parameters [2]json.RawMessage // The first is the monitor's ID.
		if err := json.Unmarshal(received.Params, &parameters); err != nil {
			return update, err
		}
		received.Result = parameters[1]
	case received.Method != "" || len(received.Error) > 0 && string(received.Error) != string(null):
		return update, fmt.Errorf("the server has ended the monitor: %s %.300s", received.Method, received.Error)
	}
	return update, json.Unmarshal(received.Result, &update)
}

// buildInventory returns the entries in order of their names. A port that is bound to no chassis is no NIC, nor is a child
// port, which has no interface for an agent to watch.
func (r *replica) buildInventory(agentPort uint16) *pb.InventoryEntries {
	switches, networks, nics := map[string]*pb.Switch{}, map[string]*pb.Network{}, map[string]*pb.NIC{}
	tunnelAddresses := map[string]string{}
	for _, listed := range r.encapsulations {
		tunnelAddresses[listed.ChassisName] = min(cmp.Or(tunnelAddresses[listed.ChassisName], listed.Address), listed.Address)
	}
	for _, listed := range r.chassis {
		if address := tunnelAddresses[listed.Name]; address != "" {
			defaultAddress := net.JoinHostPort(address, strconv.Itoa(int(agentPort)))
			switches[listed.Name] = &pb.Switch{
				Id: listed.Name, AgentAddress: cmp.Or(listed.ExternalIDs["hoptrace-agent-address"], defaultAddress),
				Zone: listed.ExternalIDs["hoptrace-zone"], Rack: listed.ExternalIDs["hoptrace-rack"],
			}
		}
	}
	topology := r.describeTopology(switches)
	topology.setFailoverGroups(switches)
	names, dynamicAddresses := r.nameNetworks(), map[string]string{}
	for _, port := range r.switchPorts {
		dynamicAddresses[port.Name] = port.DynamicAddresses.getFirst()
	}
	for _, port := range slices.SortedFunc(maps.Values(r.ports), func(left, right followedBinding) int { return cmp.Compare(left.LogicalPort, right.LogicalPort) }) {
		switchID, network := r.chassis[port.Chassis.getFirst()].Name, names.getNetwork(port.portBinding)
		if port.Type != "" || port.Parent.getFirst() != "" || switches[switchID] == nil || network == nil {
			continue
		}
		networkID := network.GetId()
		if networks[networkID] == nil {
			networks[networkID], network.GatewayIds = network, topology.listGateways(port.Datapath.getFirst())
		}
		nic := &pb.NIC{SwitchId: switchID, NetworkId: networkID, Addresses: port.listAddresses(dynamicAddresses[port.LogicalPort])}
		nic.Vm, nic.Name = port.getNIC()
		topology.addPublicAddresses(nic, port)
		nics[nic.GetVm()+"/"+nic.GetName()] = nic
	}
	return &pb.InventoryEntries{Switches: listByKey(switches), Networks: listByKey(networks), Nics: listByKey(nics)}
}

// hasDynamicAddresses reports whether OVN assigns addresses to the port. The column mac has only the keyword for those.
func (b *portBinding) hasDynamicAddresses() bool {
	return slices.ContainsFunc(b.Addresses, func(entry string) bool { return strings.Contains(entry, "dynamic") })
}

func (r *replica) hasDynamicAddresses() bool {
	for _, port := range r.ports {
		if len(port.Chassis) > 0 && port.hasDynamicAddresses() {
			return true
		}
	}
	return false
}

// listAddresses returns the IP addresses that follow the Ethernet addresses in the column mac, and in dynamicAddresses.
func (b *portBinding) listAddresses(dynamicAddresses string) (addresses []string) {
	for field := range strings.FieldsSeq(strings.Join(b.Addresses, " ") + " " + dynamicAddresses) {
		field, _, _ = strings.Cut(field, "/")
		if address, err := netip.ParseAddr(field); err == nil && !slices.Contains(addresses, address.String()) {
			addresses = append(addresses, address.String())
		}
	}
	return addresses
}

func listByKey[Entry *pb.Switch | *pb.Network | *pb.NIC](entries map[string]Entry) (sorted []Entry) {
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		sorted = append(sorted, entries[key])
	}
	return sorted
}
