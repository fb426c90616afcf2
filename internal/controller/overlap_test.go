package controller_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// readDenialAtBackend returns what tenant-1 reads of a denial at host-2 for a backend with the address of its vm-2. The import
// has addedNICs and otherCount others, and put and remove follow the verdict.
func readDenialAtBackend(t *testing.T, otherCount int, addedNICs string, put, remove []*pb.NIC) string {
	var entries, text strings.Builder
	for index := range otherCount {
		fmt.Fprintf(&entries, "nic,other-%d,eth0,host-3,net-2,10.9.%d.%d\n", index, index/256, index%256)
	}
	server, request := startWithInventory(t, controller.Config{}), newRequest("vm-1", "10.0.1.5", "172.16.0.1")
	requireNoError(t, server.importFile(t.Context(), strings.NewReader(testInventory+addedNICs+entries.String())))
	limited := server.withCaller("support", "tenant-1")
	trace, err := limited.createTrace(t.Context(), request, "key")
	requireNoError(t, err)
	_, _, _, err = server.store.UpdateTrace(t.Context(), mark.Tag(trace.GetTag()), 1, pathToPeer{"172.16.0.1", "10.0.2.9", "host-2", "", "host-2"}.buildUpdate())
	requireNoError(t, err)
	if len(put)+len(remove) > 0 {
		requireNoError(t, server.store.UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: put}, &pb.InventoryEntries{Nics: remove}))
	}
	for _, reply := range limited.readEveryReply(t, request, trace.GetId()) {
		text.WriteString(prototext.Format(reply))
	}
	return text.String()
}

const overlappingNIC = "nic,vm-4,eth0,host-2,net-2,10.0.2.9\n"

func TestOverlappingBackendIsHidden(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		addedNICs string
		put       []*pb.NIC
		isShown   bool
	}{
		"no overlap":       {"", nil, true},
		"imported overlap": {overlappingNIC, nil, false},
		"updated overlap":  {"", []*pb.NIC{{Vm: "vm-4", Name: "eth0", SwitchId: "host-2", NetworkId: "net-2", Addresses: []string{"10.0.2.9"}}}, false},
	} {
		if isShown := strings.Contains(readDenialAtBackend(t, 0, test.addedNICs, test.put, nil), "rule-17"); isShown != test.isShown {
			t.Errorf("%s: isShown = %t for rule-17, expected %t", name, isShown, test.isShown)
		}
	}
}

// It is not parallel: with the race detector and beside other tests, a read of 50,000 NICs can exceed storeTimeout.
func TestOverlappingBackendStaysHiddenAfterItsRemoval(t *testing.T) {
	for _, otherCount := range []int{0, 50_000} {
		if strings.Contains(readDenialAtBackend(t, otherCount, overlappingNIC, nil, []*pb.NIC{{Vm: "vm-4", Name: "eth0"}}), "rule-17") {
			t.Errorf("with %d other NICs the replies have rule-17, expected a hidden rule", otherCount)
		}
	}
}
