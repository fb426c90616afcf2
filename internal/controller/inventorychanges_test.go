package controller_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/controller/redaction"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func newNICEntries(vm, switchID, networkID, address string, publicAddresses ...string) *pb.InventoryEntries {
	return &pb.InventoryEntries{Nics: []*pb.NIC{{Vm: vm, Name: "eth0", SwitchId: switchID, NetworkId: networkID, Addresses: []string{address}, PublicAddresses: publicAddresses}}}
}

func newNetworkEntries(id, tenant string, gatewayIDs ...string) *pb.InventoryEntries {
	return &pb.InventoryEntries{Networks: []*pb.Network{{Id: id, Tenant: tenant, GatewayIds: gatewayIDs}}}
}

// The last update of each case transfers the trace. The earlier ones come so much earlier that they have been forgotten.
func TestUpdateMakesOnlyTheTracesThatItConcernsSuspects(t *testing.T) {
	t.Parallel()
	outbound, routed := newRequest("vm-1", "10.0.1.5", "10.0.2.9"), newRequest("vm-1", "2001:db8:1::1", "2001:db8::5")
	withoutRoutedAddress := newNICEntries("vm-1", "host-1", "net-1", "10.0.1.5")
	server := startWithInventory(t, controller.Config{})
	for name, test := range map[string]struct {
		request *pb.TraceRequest
		updates []*pb.InventoryEntries
	}{
		"sending NIC":    {outbound, []*pb.InventoryEntries{newNICEntries("vm-1", "host-1", "net-2", "10.0.1.5")}},
		"receiving NIC":  {outbound, []*pb.InventoryEntries{newNICEntries("vm-2", "host-2", "net-2", "10.0.2.9")}},
		"network":        {outbound, []*pb.InventoryEntries{newNetworkEntries("net-1", "tenant-2")}},
		"public address": {newRequest("vm-1", "198.51.100.1", "203.0.113.7"), []*pb.InventoryEntries{newNICEntries("vm-9", "host-3", "net-2", "10.9.9.9", "203.0.113.7")}},
		"routed address": {routed, []*pb.InventoryEntries{
			newNetworkEntries("net-2", "tenant-2", "gateway-1"), withoutRoutedAddress, newNICEntries("vm-9", "host-3", "net-2", "2001:db8::5"),
		}},
		"gateway": {routed, []*pb.InventoryEntries{
			withoutRoutedAddress, newNICEntries("vm-9", "host-3", "net-2", "2001:db8::5"), newNetworkEntries("net-2", "tenant-2", "gateway-1"),
		}},
	} {
		requireNoError(t, server.importFile(t.Context(), strings.NewReader(testInventory)))
		trace, err := server.createTrace(t.Context(), test.request, "")
		requireNoError(t, err)
		plan, suspects, now := server.waitForActiveTrace(t, trace).GetPlan(), redaction.NewTransferSuspects(time.Second), time.Now()
		current, err := server.store.ReadInventory(t.Context())
		requireNoError(t, err)
		applyUpdate := func(put *pb.InventoryEntries) (isSuspect, isTransferred bool) {
			requireNoError(t, server.store.UpdateInventory(t.Context(), put, nil))
			since := current.Version()
			current, err = server.store.ReadInventory(t.Context())
			requireNoError(t, err)
			changes := server.store.ListInventoryChanges(since)
			now = now.Add(time.Minute)
			suspects.AddChanges(now, changes.Subjects, changes.IsUnbounded)
			defer suspects.ConfirmCheck()
			isTransferred, err = redaction.IsTransferred(t.Context(), current.View, "tenant-1", plan)
			requireNoError(t, err)
			return suspects.NeedsCheck(mark.Tag(trace.GetTag()), "tenant-1", plan), isTransferred
		}
		for _, unrelated := range []*pb.InventoryEntries{
			newNICEntries("vm-8", "host-1", "net-1", "10.0.1.8"), newNetworkEntries("net-8", "tenant-1"), {Switches: []*pb.Switch{{Id: "host-1", AgentAddress: "192.0.2.8:1"}}},
		} {
			if isSuspect, _ := applyUpdate(unrelated); isSuspect {
				t.Errorf("%s: the trace is a suspect after %v", name, unrelated)
			}
		}
		for index, put := range test.updates {
			if isSuspect, isTransferred := applyUpdate(put); isTransferred != (index == len(test.updates)-1) || isTransferred && !isSuspect {
				t.Errorf("%s: after %v isSuspect is %t and isTransferred is %t", name, put, isSuspect, isTransferred)
			}
		}
		requireNoError(t, server.store.UpdateInventory(t.Context(), nil, &pb.InventoryEntries{
			Nics: []*pb.NIC{{Vm: "vm-8", Name: "eth0"}, {Vm: "vm-9", Name: "eth0"}}, Networks: []*pb.Network{{Id: "net-8"}},
		}))
	}
}

func TestTraceIsCancelledAfterAnUpdateThatTransfersItsNIC(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	trace, err := server.createTrace(t.Context(), newValidRequest(), "")
	requireNoError(t, err)
	requireNoError(t, server.store.UpdateInventory(t.Context(), newNICEntries("vm-1", "host-1", "net-2", "10.0.1.5"), nil))
	storetest.WaitUntil(t, "the trace is cancelled", func() bool {
		return server.waitForActiveTrace(t, trace).State.GetRequestedEnd() == pb.EndCause_cancel_requested
	})
}

func TestSubmissionsAfterAnUpdateReadOnlyWhatItHasChanged(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	bucketReadCount := storetest.CountReads(client, layout.BucketPrefix)
	server := startWithInventory(t, controller.Config{Store: storetest.Open(t, client)})
	file := testInventory
	for index := range 500 {
		file += fmt.Sprintf("nic,filler-%d,eth0,host-3,net-2,10.9.%d.%d\n", index, index/256, index%256)
	}
	requireNoError(t, server.importFile(t.Context(), strings.NewReader(file)))
	byTenant := newRequest("", "10.0.1.5", "10.0.2.9")
	byTenant.Tenant = "tenant-1"
	for round := range 3 {
		requireNoError(t, server.store.UpdateInventory(t.Context(), newNICEntries("filler-1", fmt.Sprint("host-", round+1), "net-2", "10.9.0.1"), nil))
		initialCount := bucketReadCount.Load()
		for _, request := range []*pb.TraceRequest{byTenant, newRequest("vm-1", "10.0.1.5", "10.0.0.0/16")} {
			_, err := server.createTrace(t.Context(), request, "")
			requireNoError(t, err)
		}
		if count := bucketReadCount.Load() - initialCount; round > 0 && count > 0 {
			t.Errorf("round %d: the submissions have read %d buckets, expected none", round, count)
		}
	}
}
