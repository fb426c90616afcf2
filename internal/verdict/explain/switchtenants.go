package explain

import (
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// SummarizeSwitchTenants returns one sentence that counts tenants, which depend on switchID, and their VMs and networks.
func SummarizeSwitchTenants(switchID string, tenants []*pb.SwitchTenant) string {
	vms, networkCount := map[string]bool{}, 0
	for _, tenant := range tenants {
		networkCount += len(tenant.GetRoutedNetworkIds())
		for _, nic := range tenant.GetNics() {
			vms[nic.GetVm()] = true
		}
	}
	return Sanitize(switchID + " serves " + FormatCount(len(tenants), "tenant") + ": " + FormatCount(len(vms), "VM") + ", and " +
		FormatCount(networkCount, "network") + " as a router or gateway.")
}
