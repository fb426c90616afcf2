package controller_test

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/controller"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestUpdateFromAnOutdatedNICIsAborted(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	newNIC := func(switchID string) *pb.NIC {
		return &pb.NIC{Vm: "vm-9", Name: "eth0", SwitchId: switchID, NetworkId: "net-1", Addresses: []string{"10.0.9.9"}}
	}
	update := func(expected *pb.NIC, switchID string) error {
		_, err := server.inventory.UpdateInventory(t.Context(), connect.NewRequest(&pb.UpdateInventoryRequest{
			Put: &pb.InventoryEntries{Nics: []*pb.NIC{newNIC(switchID)}}, ExpectedNics: []*pb.NIC{expected},
		}))
		return err
	}
	absent := &pb.NIC{Vm: "vm-9", Name: "eth0"}
	requireError(t, update(newNIC("host-1"), "host-2"), connect.CodeAborted, `nic "vm-9/eth0"`)
	requireNoError(t, update(absent, "host-1"))
	requireError(t, update(absent, "host-2"), connect.CodeAborted, "has changed")
	requireNoError(t, update(newNIC("host-1"), "host-2"))
	requireError(t, update(newNIC("host-1"), "host-3"), connect.CodeAborted, "has changed")
}
