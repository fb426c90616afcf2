package controller_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
)

// BenchmarkAddressLookup searches an inventory of -vm-count VMs. The tenant "large" has 2,000 networks, and the others two.
func BenchmarkAddressLookup(b *testing.B) {
	file := bytes.NewBuffer(generateFleet(false))
	for index := range 2000 {
		fmt.Fprintf(file, "network,large-%d,,large\n", index)
	}
	file.WriteString("nic,,,,,,large-vm,eth0,host-1,large-7,10.9.9.9\n")
	server := startController(b, controller.Config{Store: storetest.Start(b), Limits: controller.DefaultLimits()})
	requireNoError(b, server.importFile(b.Context(), file))
	for name, drawQuery := range map[string]func(vmIndex int) (string, table.AddressScope){
		"public": func(vmIndex int) (string, table.AddressScope) {
			vmIndex -= vmIndex % 5
			return fmt.Sprintf("100.%d.%d.%d", 64+vmIndex>>16, vmIndex>>8&255, vmIndex&255), table.AddressScope{}
		},
		"network": func(vmIndex int) (string, table.AddressScope) {
			return formatFleetAddress(vmIndex), table.AddressScope{NetworkID: fmt.Sprint("net-", vmIndex%fleetNetworkCount)}
		},
		"tenant": func(vmIndex int) (string, table.AddressScope) {
			return formatFleetAddress(vmIndex), table.AddressScope{Tenant: fmt.Sprint("tenant-", vmIndex%fleetNetworkCount/2)}
		},
		"large-tenant": func(int) (string, table.AddressScope) { return "10.9.9.9", table.AddressScope{Tenant: "large"} },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				current, err := server.store.ReadRecentInventory(b.Context())
				requireNoError(b, err)
				address, scope := drawQuery(rand.IntN(*fleetVMCount))
				if matches, err := current.FindNICsByAddress(b.Context(), netip.MustParseAddr(address), scope); len(matches) != 1 {
					b.Fatalf("%s in %+v has matches %v and error %v, expected one", address, scope, matches, err)
				}
			}
		})
	}
}
