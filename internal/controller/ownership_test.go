package controller_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/controller/redaction"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// denialTowardVM is a trace of vm-1 whose packets for 10.0.1.5 are denied at ruleSwitchID.
type denialTowardVM struct {
	// source and destination are those of the request. A reply is marked with the destination 203.0.113.7.
	source, destination                    string
	entrySwitchID, entryPort, ruleSwitchID string
}

var (
	denialFromOutside = denialTowardVM{"198.51.100.1", "203.0.113.7", "gateway-1", agent.ExternalPortName, "host-1"}
	denialAtGateway   = denialTowardVM{"198.51.100.1", "203.0.113.7", "gateway-1", agent.ExternalPortName, "gateway-1"}
	denialOfReply     = denialTowardVM{"10.0.1.5", "198.51.100.1", "gateway-1", agent.ExternalPortName, "host-1"}
	denialFromVM      = denialTowardVM{"10.0.2.9", "10.0.1.5", "host-2", "vm-2/eth0", "host-1"}
	denialOfHairpin   = denialTowardVM{"10.0.2.9", "203.0.113.7", "host-2", "vm-2/eth0", "host-1"}
	denialAtSender    = denialTowardVM{"10.0.2.9", "10.0.1.5", "host-2", "vm-2/eth0", "host-2"}
)

func (d denialTowardVM) buildUpdate(trace *pb.Trace, exitPort string) *pb.TraceUpdate {
	update, marked := pathToPeer{ruleSwitchID: d.ruleSwitchID}.buildUpdate(), trace.GetRequest().GetFlow()
	result := update.GetVerdict().GetDirections()[0]
	if !trace.GetInbound() {
		update.Verdict.Direction, result.Direction, marked = pb.Direction_reply, pb.Direction_reply, newRequest("", d.destination, "203.0.113.7").GetFlow()
	}
	received, refused := newRequest("", marked.GetSourceAddress(), "10.0.1.5").GetFlow(), &pb.RefusedPacket{EntryPort: d.entryPort, Flow: marked, ExitPort: exitPort}
	if marked.GetDestinationAddress() != "10.0.1.5" {
		refused.TranslatedDestinationAddress = "10.0.1.5"
	}
	result.LossSites[0].RefusedPacket = refused
	result.Nodes = []*pb.PathNode{{SwitchId: d.entrySwitchID, EntryPort: d.entryPort, FlowIn: marked, FlowOut: received}, {SwitchId: "host-1", HopIndex: 1, FlowIn: received}}
	return update
}

func TestOwnerOfARuleIsDecidedAtTheCommit(t *testing.T) {
	t.Parallel()
	// vm-4 of tenant-2 has the switch and the private address of vm-1. It arrives after the submission.
	neighbour := &pb.NIC{Vm: "vm-4", Name: "eth0", SwitchId: "host-1", NetworkId: "net-2", Addresses: []string{"10.0.1.5"}}
	ownNamesake := &pb.NIC{Vm: "vm-4", Name: "eth0", SwitchId: "host-1", NetworkId: "net-1", Addresses: []string{"10.0.1.6"}}
	for name, test := range map[string]struct {
		denial   denialTowardVM
		exitPort string
		// removedVM leaves the inventory before the commit.
		removedVM string
		isShown   bool
	}{
		"own port":                           {denialFromOutside, "vm-1/eth0", "", true},
		"own port of a reply":                {denialOfReply, "vm-1/eth0", "", true},
		"own port of a hairpin":              {denialOfHairpin, "vm-1/eth0", "", true},
		"own port and a removed sender":      {denialFromVM, "vm-1/eth0", "vm-2", true},
		"untranslated":                       {denialFromVM, "", "", true},
		"untranslated, at the sender":        {denialAtSender, "", "", true},
		"foreign port":                       {denialFromOutside, "vm-4/eth0", "", false},
		"removed foreign port":               {denialFromOutside, "vm-4/eth0", "vm-4", false},
		"interface without a NIC":            {denialFromOutside, "tap7", "", false},
		"translated":                         {denialFromOutside, "", "", false},
		"translated, removed neighbour":      {denialFromOutside, "", "vm-4", false},
		"translated at the gateway":          {denialAtGateway, "", "vm-4", false},
		"translated reply":                   {denialOfReply, "", "", false},
		"translated hairpin":                 {denialOfHairpin, "", "vm-4", false},
		"removed sender, rule at its switch": {denialAtSender, "", "vm-2", false},
		"removed receiver":                   {denialFromVM, "", "vm-1", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, request := startWithInventory(t, controller.Config{}), newRequest("vm-1", test.denial.source, test.denial.destination)
			limited := server.withCaller("support", "tenant-1")
			trace, err := limited.createTrace(t.Context(), request, "key")
			requireNoError(t, err)
			putNIC := func(nic *pb.NIC) {
				requireNoError(t, server.store.UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: []*pb.NIC{proto.CloneOf(nic)}}, nil))
			}
			removeVM := func(vm string) {
				requireNoError(t, server.store.UpdateInventory(t.Context(), nil, &pb.InventoryEntries{Nics: []*pb.NIC{{Vm: vm, Name: "eth0"}}}))
			}
			if putNIC(neighbour); test.removedVM != "" {
				removeVM(test.removedVM)
			}
			_, _, _, err = server.store.UpdateTrace(t.Context(), mark.Tag(trace.GetTag()), 1, test.denial.buildUpdate(trace, test.exitPort))
			requireNoError(t, err)
			expectRule := func(description string) {
				for method, reply := range limited.readEveryReply(t, request, trace.GetId()) {
					if text := prototext.Format(reply); strings.Contains(text, "rule-17") != test.isShown || strings.Contains(text, "tenant-2") {
						t.Errorf("%s: %s gives %s, expected no tenant-2 and isShown = %t for rule-17", description, method, text, test.isShown)
					}
				}
			}
			expectRule("at the commit")
			testrequire.WaitUntil(t, time.Minute, "the trace is archived", func() bool {
				isInStore := false
				requireNoError(t, server.store.ScanRecords(t.Context(), []mark.Tag{mark.Tag(trace.GetTag())}, false, func(store.Record) bool {
					isInStore = true
					return false
				}))
				return !isInStore
			})
			removeVM("vm-4")
			expectRule("archived, and without the neighbour")
			putNIC(ownNamesake)
			expectRule("with an own NIC in its place")
		})
	}
}

func TestTransferOfAReceiverIsFoundForEveryAddressRange(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	setNetwork := func(networkID string) {
		receiver := &pb.NIC{Vm: "vm-4", Name: "eth0", SwitchId: "host-2", NetworkId: networkID, Addresses: []string{"10.0.4.9", "100.64.0.9", "2001:db8::9"}}
		requireNoError(t, server.store.UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: []*pb.NIC{receiver}}, nil))
	}
	for _, test := range []struct {
		source, destination string
		isTransferred       bool
	}{{"10.0.1.5", "10.0.4.9", true}, {"10.0.1.5", "100.64.0.9", true}, {"2001:db8::5", "2001:db8::9", true}, {"10.0.1.5", "203.0.113.9", false}} {
		setNetwork("net-1")
		trace, err := server.createTrace(t.Context(), newRequest("vm-1", test.source, test.destination), "")
		requireNoError(t, err)
		plan := server.waitForActiveTrace(t, trace).GetPlan()
		for networkID, expected := range map[string]bool{"net-1": false, "net-2": test.isTransferred} {
			setNetwork(networkID)
			current, err := server.store.ReadInventory(t.Context())
			requireNoError(t, err)
			if actual, err := redaction.IsTransferred(t.Context(), current.View, "tenant-1", plan); actual != expected || err != nil {
				t.Errorf("with %s in %s IsTransferred gives %t and the error %v, expected %t", test.destination, networkID, actual, err, expected)
			}
		}
	}
}
