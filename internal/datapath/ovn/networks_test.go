package ovn

import (
	"maps"
	"testing"
)

func TestNetworkHasOneTenantAndOneLogicalSwitch(t *testing.T) {
	state := newReplica()
	state.chassis["c"], state.encapsulations["e"] = chassis{Name: "hv1"}, encapsulation{ChassisName: "hv1", Address: "192.0.2.1"}
	for id, name := range map[uuid]string{"1": "shared", "2": "twin", "3": "twin", "4": "single"} {
		state.datapaths[id] = datapathBinding{ExternalIDs: stringMap{"name": name, "logical-switch": "ls" + string(id)}}
	}
	for name, port := range map[string][2]string{"a": {"1", "acme"}, "b": {"1", "beta"}, "c": {"1", ""}, "d": {"2", "acme"}, "e": {"3", "beta"}, "f": {"4", ""}, "g": {"4", "acme"}} {
		state.ports[uuid(name)] = followedBinding{portBinding: portBinding{
			LogicalPort: name, Chassis: set[uuid]{"c"}, Datapath: set[uuid]{uuid(port[0])}, Addresses: set[string]{"02:00:00:00:00:01 10.0.0.1"},
			ExternalIDs: stringMap{"neutron:project_id": port[1]},
		}}
	}
	entries, tenants, actual := state.buildInventory(1), map[string]string{}, map[string]string{}
	for _, network := range entries.GetNetworks() {
		tenants[network.GetId()] = network.GetTenant()
	}
	for _, nic := range entries.GetNics() {
		actual[nic.GetVm()] = nic.GetNetworkId() + " of " + tenants[nic.GetNetworkId()]
	}
	expected := map[string]string{
		"a": "shared@acme of acme", "b": "shared@beta of beta", "c": "shared@shared of shared",
		"d": "twin-ls2 of acme", "e": "twin-ls3 of beta", "f": "single of acme", "g": "single of acme",
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("the networks of the VMs are %q, expected %q", actual, expected)
	}
}
