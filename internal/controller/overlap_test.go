package controller_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// createDenialAtBackend stores a denial at host-2 for a backend with the address of vm-2. The result reports whether a reply to
// tenant-1, which has vm-2, names the rule.
func createDenialAtBackend(t *testing.T, server *testServer, key string) (isRuleShown func() bool) {
	limited, request := server.withCaller("support", "tenant-1"), newRequest("vm-1", "10.0.1.5", "172.16.0.1")
	trace, err := limited.createTrace(t.Context(), request, key)
	requireNoError(t, err)
	_, _, _, err = server.store.UpdateTrace(t.Context(), mark.Tag(trace.GetTag()), 1, pathToPeer{"172.16.0.1", "10.0.2.9", "host-2", "", "host-2"}.buildUpdate())
	requireNoError(t, err)
	return func() bool {
		var text strings.Builder
		for _, reply := range limited.readEveryReply(t, request, trace.GetId()) {
			text.WriteString(prototext.Format(reply))
		}
		return strings.Contains(text.String(), "rule-17")
	}
}

// The cases share one import, and are not parallel: with the race detector and beside other tests, a read of 50,000 NICs can exceed storeTimeout.
func TestOverlappingBackendIsHidden(t *testing.T) {
	for _, otherCount := range []int{0, 50_000} {
		t.Run(fmt.Sprint(otherCount, " other NICs"), func(t *testing.T) {
			var entries strings.Builder
			for index := range otherCount {
				fmt.Fprintf(&entries, "nic,other-%d,eth0,host-3,net-2,10.9.%d.%d\n", index, index/256, index%256)
			}
			server := startWithInventory(t, controller.Config{})
			requireNoError(t, server.importFile(t.Context(), strings.NewReader(testInventory+"nic,vm-4,eth0,host-2,net-2,10.0.2.9\n"+entries.String())))
			isRuleShown := createDenialAtBackend(t, server, "key")
			requireRule := func(t testing.TB, description string, isShown, expected bool) {
				if isShown != expected {
					t.Errorf("%s: isShown = %t for rule-17, expected %t", description, isShown, expected)
				}
			}
			requireRule(t, "imported overlap", isRuleShown(), false)
			requireNoError(t, server.store.UpdateInventory(t.Context(), nil, &pb.InventoryEntries{Nics: []*pb.NIC{{Vm: "vm-4", Name: "eth0"}}}))
			requireRule(t, "overlap that is removed after the verdict", isRuleShown(), false)

			isRuleShown = createDenialAtBackend(t, server, "second-key")
			if isShown := isRuleShown(); otherCount == 0 {
				requireRule(t, "no overlap", isShown, true)
			} else {
				expectedfailure.Run(t, "above 50,000 NICs a trace records no overlaps", func(t testing.TB) { requireRule(t, "no overlap", isShown, true) })
			}
			overlapping := &pb.NIC{Vm: "vm-4", Name: "eth0", SwitchId: "host-2", NetworkId: "net-2", Addresses: []string{"10.0.2.9"}}
			requireNoError(t, server.store.UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: []*pb.NIC{overlapping}}, nil))
			requireRule(t, "overlap that is added after the verdict", isRuleShown(), false)
		})
	}
}
