package topology

import (
	"encoding/binary"
	"iter"
	"net/netip"
	"slices"
	"strconv"

	"github.com/curiocloud/hoptrace/internal/lab/draw"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	nicName            = "eth0"
	firstNetworkNumber = 1000
	inventoryBatchSize = 10_000
)

// addressRange is a prefix for each IP version.
type addressRange struct{ ipv4, ipv6 netip.Prefix }

func newAddressRange(ipv4, ipv6 string) addressRange {
	return addressRange{netip.MustParsePrefix(ipv4), netip.MustParsePrefix(ipv6)}
}

// These addresses exist only inside the tunnels. Every tenant uses the same tenantAddresses.
var (
	tenantAddresses  = newAddressRange("10.0.0.0/8", "fd00::/64")
	virtualAddresses = newAddressRange("172.16.0.0/12", "fd01::/64")
	publicAddresses  = newAddressRange("100.64.0.0/10", "2001:db8:1::/64")
	outsideAddresses = newAddressRange("198.18.0.0/15", "2001:db8:2::/64")
)

// getAddress returns address number of r. The numbers wrap around at the end of the IPv4 prefix.
func (r addressRange) getAddress(ipVersion int, number uint32) netip.Addr {
	prefix := r.ipv4
	if ipVersion == 6 {
		prefix = r.ipv6
	}
	encoded := prefix.Addr().AsSlice()
	lastBytes := encoded[len(encoded)-4:]
	binary.BigEndian.PutUint32(lastBytes, binary.BigEndian.Uint32(lastBytes)+number%(1<<(32-r.ipv4.Bits())))
	address, _ := netip.AddrFromSlice(encoded)
	return address
}

// network is the one network of a tenant.
type network struct {
	tenant string
	// number is the virtual network identifier.
	number uint32
	// switchIDs are the switches that the fleet assigned; routerIDs and gatewayIDs are what the inventory lists.
	switchIDs             map[scenario.Role][]string
	routerIDs, gatewayIDs []string
	// The fleet's VMs are numbered from firstVMNumber. vms are those that flows use: the first of the generated
	// ones, and then additional ones. Only they have ports.
	firstVMNumber, generatedVMCount int
	vms                             []*vm
}

// vm is a VM with one NIC.
type vm struct {
	name, switchID         string
	network                *network
	address, publicAddress netip.Addr
}

func (v *vm) getPortName() string { return v.name + "/" + nicName }

func (v *vm) buildNIC() *pb.NIC {
	nic := &pb.NIC{Vm: v.name, Name: nicName, SwitchId: v.switchID, NetworkId: v.network.getID(), Addresses: []string{v.address.String()}}
	if v.publicAddress.IsValid() {
		nic.PublicAddresses = []string{v.publicAddress.String()}
	}
	return nic
}

func (n *network) getID() string { return "net-" + n.tenant }

// listSwitch adds id to the network's hints in the inventory.
func (n *network) listSwitch(id string, isGateway bool) {
	list := &n.routerIDs
	if isGateway {
		list = &n.gatewayIDs
	}
	if !slices.Contains(*list, id) {
		*list = append(*list, id)
	}
}

// joinFailoverGroups gives the switches in the failover group of standby that of active.
func (p *Plan) joinFailoverGroups(active, standby *Switch) {
	replacedGroup := standby.failoverGroup
	standby.failoverGroup = active.failoverGroup
	for _, member := range p.Switches {
		if replacedGroup != "" && member.failoverGroup == replacedGroup {
			member.failoverGroup = active.failoverGroup
		}
	}
}

// newVM returns VM index of n, without its switch.
func (n *network) newVM(index, number, ipVersion int) vm {
	const reservedAddressCount = 4
	return vm{name: "vm-" + strconv.Itoa(number), network: n, address: tenantAddresses.getAddress(ipVersion, uint32(reservedAddressCount+index))}
}

func (p *Plan) ensureNetwork(tenant string) *network {
	found := p.networksByTenant[tenant]
	if found == nil {
		found = &network{tenant: tenant, number: uint32(firstNetworkNumber + len(p.networks)), switchIDs: map[scenario.Role][]string{}}
		p.networksByTenant[tenant] = found
		p.networks = append(p.networks, found)
	}
	return found
}

// allocateVM places a VM of tenant that no flow uses yet on switchID.
func (p *Plan) allocateVM(tenant *network, switchID string, ipVersion int) *vm {
	index := len(tenant.vms)
	number := tenant.firstVMNumber + index
	if index >= tenant.generatedVMCount {
		p.vmCount++
		number = p.vmCount
	}
	allocated := tenant.newVM(index, number, ipVersion)
	allocated.switchID = switchID
	tenant.vms = append(tenant.vms, &allocated)
	return &allocated
}

// allocateAddress returns an address of addresses that no other flow has.
func (p *Plan) allocateAddress(addresses addressRange, ipVersion int) netip.Addr {
	p.addressCount++
	return addresses.getAddress(ipVersion, p.addressCount)
}

// Inventory yields the inventory in batches. getAgentAddress returns the host:port of element index of p.Switches.
func (p *Plan) Inventory(getAgentAddress func(index int) string) iter.Seq[*pb.InventoryEntries] {
	return func(yield func(*pb.InventoryEntries) bool) {
		batch := &pb.InventoryEntries{}
		flushIfFull := func() bool {
			if len(batch.Switches)+len(batch.Networks)+len(batch.Nics) < inventoryBatchSize {
				return true
			}
			full := batch
			batch = &pb.InventoryEntries{}
			return yield(full)
		}
		for index, member := range p.Switches {
			if !flushIfFull() {
				return
			}
			entry := &pb.Switch{Id: member.ID, AgentAddress: getAgentAddress(index), Zone: member.zone, Rack: member.rack}
			if !p.Scenario.Switches.OmitsFailoverGroups {
				entry.FailoverGroup = member.failoverGroup
			}
			batch.Switches = append(batch.Switches, entry)
		}
		for _, tenant := range p.networks {
			batch.Networks = append(batch.Networks,
				&pb.Network{Id: tenant.getID(), Tenant: tenant.tenant, RouterIds: tenant.routerIDs, GatewayIds: tenant.gatewayIDs})
			for index := range max(len(tenant.vms), tenant.generatedVMCount) {
				if !flushIfFull() {
					return
				}
				batch.Nics = append(batch.Nics, p.buildNIC(tenant, index))
			}
		}
		yield(batch)
	}
}

func (p *Plan) buildNIC(tenant *network, index int) *pb.NIC {
	if index < len(tenant.vms) {
		return tenant.vms[index].buildNIC()
	}
	number, hosts := tenant.firstVMNumber+index, p.fleet.switchIDs[scenario.Hypervisor]
	unused := tenant.newVM(index, number, 4)
	unused.switchID = hosts[uint64(draw.Key(p.Baseline.Seed).WithNumber(uint64(number)))%uint64(len(hosts))]
	return unused.buildNIC()
}
