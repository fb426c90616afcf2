package controller_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/redaction"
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

// isRuleShown reports whether tenant-1 reads the rule. Tenant-2 has 10.0.1.5 on overlapSwitchID, if that is set, and removedVM
// leaves the inventory after the verdict.
func (d denialTowardVM) isRuleShown(t *testing.T, overlapSwitchID, removedVM string) bool {
	var addedLines string
	if overlapSwitchID != "" {
		addedLines = "nic,vm-4,eth0," + overlapSwitchID + ",net-2,10.0.1.5\n"
	}
	return d.isRuleShownAfter(t, addedLines, "host-1", "10.0.1.5", func(server *testServer) {
		if removedVM != "" {
			requireNoError(t, server.store.UpdateInventory(t.Context(), nil, &pb.InventoryEntries{Nics: []*pb.NIC{{Vm: removedVM, Name: "eth0"}}}))
		}
	})
}

// isRuleShownAfter is isRuleShown for packets that reach lastSwitchID with lastAddress. The inventory has addedLines at the
// submission, and changeInventory runs before the trace is read.
func (d denialTowardVM) isRuleShownAfter(t *testing.T, addedLines, lastSwitchID, lastAddress string, changeInventory func(*testServer)) bool {
	server, request := startWithInventory(t, controller.Config{}), newRequest("vm-1", d.source, d.destination)
	if addedLines != "" {
		requireNoError(t, server.importFile(t.Context(), strings.NewReader(testInventory+addedLines)))
	}
	limited := server.withCaller("support", "tenant-1")
	trace, err := limited.createTrace(t.Context(), request, "key")
	requireNoError(t, err)
	update, marked := pathToPeer{ruleSwitchID: d.ruleSwitchID}.buildUpdate(), request.GetFlow()
	result := update.GetVerdict().GetDirections()[0]
	if !trace.GetInbound() {
		update.Verdict.Direction, result.Direction, marked = pb.Direction_reply, pb.Direction_reply, newRequest("", d.destination, "203.0.113.7").GetFlow()
	}
	received, refused := newRequest("", marked.GetSourceAddress(), lastAddress).GetFlow(), &pb.RefusedPacket{EntryPort: d.entryPort, Flow: marked}
	if marked.GetDestinationAddress() != lastAddress {
		refused.TranslatedDestinationAddress = lastAddress
	}
	result.LossSites[0].RefusedPacket = refused
	result.Nodes = []*pb.PathNode{{SwitchId: d.entrySwitchID, EntryPort: d.entryPort, FlowIn: marked, FlowOut: received}, {SwitchId: lastSwitchID, HopIndex: 1, FlowIn: received}}
	_, _, _, err = server.store.UpdateTrace(t.Context(), mark.Tag(trace.GetTag()), 1, update)
	requireNoError(t, err)
	changeInventory(server)
	var text strings.Builder
	for _, reply := range limited.readEveryReply(t, request, trace.GetId()) {
		text.WriteString(prototext.Format(reply))
	}
	return strings.Contains(text.String(), "rule-17")
}

func TestRuleTowardTheTracedNICIsShownOnlyIfItIsKnownToBeOwn(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		denial                     denialTowardVM
		overlapSwitchID, removedVM string
		isShown                    bool
	}{
		"public address":                      {denialFromOutside, "", "", true},
		"overlap on another switch":           {denialFromOutside, "host-3", "", true},
		"overlap":                             {denialFromOutside, "host-1", "", false},
		"removed overlap":                     {denialFromOutside, "host-1", "vm-4", false},
		"gateway":                             {denialAtGateway, "host-1", "", true},
		"removed overlap at the gateway":      {denialAtGateway, "gateway-1", "vm-4", false},
		"hairpin":                             {denialOfHairpin, "", "", true},
		"hairpin with a removed overlap":      {denialOfHairpin, "host-1", "vm-4", false},
		"untranslated with an overlap":        {denialFromVM, "host-1", "", true},
		"reply with an overlap":               {denialOfReply, "host-1", "", true},
		"removed sender":                      {denialFromVM, "", "vm-2", true},
		"removed sender with an overlap":      {denialFromVM, "host-1", "vm-2", false},
		"removed sender, rule at its switch":  {denialAtSender, "", "vm-2", false},
		"removed receiver with its own rules": {denialFromVM, "", "vm-1", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if isShown := test.denial.isRuleShown(t, test.overlapSwitchID, test.removedVM); isShown != test.isShown {
				t.Errorf("isShown = %t for rule-17, expected %t", isShown, test.isShown)
			}
		})
	}
}

// replaceBackend returns a change of the inventory that removes vm-4 and stores movedNICs.
func replaceBackend(t *testing.T, movedNICs ...*pb.NIC) func(*testServer) {
	return func(server *testServer) {
		requireNoError(t, server.store.UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: movedNICs}, &pb.InventoryEntries{Nics: []*pb.NIC{{Vm: "vm-4", Name: "eth0"}}}))
	}
}

func newNICOnHost2(vm, address string) *pb.NIC {
	return &pb.NIC{Vm: vm, Name: "eth0", SwitchId: "host-2", NetworkId: "net-1", Addresses: []string{address}, PublicAddresses: []string{"203.0.113.7"}}
}

func TestRuleAtABackendIsShownOnlyIfThatWasOwnAtTheSubmission(t *testing.T) {
	t.Parallel()
	// The sender is a listed address, so the submission makes no search for overlaps.
	const listedSender, holder, foreign = "203.0.113.9", "nic,vm-5,eth0,host-2,net-1,10.0.5.5,203.0.113.7\n", "nic,vm-4,eth0,host-2,net-2,"
	for name, test := range map[string]struct {
		source, addedLines, address string
		movedNICs                   []*pb.NIC
		isShown                     bool
	}{
		"second holder":                      {listedSender, holder + foreign + "10.0.4.4\n", "10.0.5.5", nil, true},
		"second holder with an overlap":      {listedSender, holder + foreign + "10.0.5.5\n", "10.0.5.5", nil, false},
		"second holder arrives":              {listedSender, foreign + "10.0.5.5\n", "10.0.5.5", []*pb.NIC{newNICOnHost2("vm-5", "10.0.5.5")}, false},
		"traced NIC arrives":                 {listedSender, foreign + "10.0.1.5\n", "10.0.1.5", []*pb.NIC{newNICOnHost2("vm-1", "10.0.1.5")}, false},
		"traced NIC arrives, outside sender": {"198.51.100.1", foreign + "10.0.1.5\n", "10.0.1.5", []*pb.NIC{newNICOnHost2("vm-1", "10.0.1.5")}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			denial := denialTowardVM{test.source, "203.0.113.7", "gateway-1", agent.ExternalPortName, "host-2"}
			if isShown := denial.isRuleShownAfter(t, test.addedLines, "host-2", test.address, replaceBackend(t, test.movedNICs...)); isShown != test.isShown {
				t.Errorf("isShown = %t for rule-17, expected %t", isShown, test.isShown)
			}
		})
	}
}

func TestRuleOfABackendThatSharedNoSwitchAtTheSubmissionStaysHidden(t *testing.T) {
	t.Parallel()
	atHost2 := denialTowardVM{"198.51.100.1", "203.0.113.7", "gateway-1", agent.ExternalPortName, "host-2"}
	for description, isShown := range map[string]bool{
		"the rule of a backend that arrived after the submission is shown once it has left": denialFromOutside.isRuleShownAfter(t, "", "host-1", "10.0.1.5", func(server *testServer) {
			backend := &pb.NIC{Vm: "vm-4", Name: "eth0", SwitchId: "host-1", NetworkId: "net-2", Addresses: []string{"10.0.1.5"}}
			requireNoError(t, server.store.UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: []*pb.NIC{backend}}, nil))
			replaceBackend(t)(server)
		}),
		"the rule of a backend is shown once an own NIC has replaced it": atHost2.isRuleShownAfter(t, "nic,vm-4,eth0,host-2,net-2,10.0.5.5\n", "host-2", "10.0.5.5",
			replaceBackend(t, newNICOnHost2("vm-5", "10.0.5.5"))),
	} {
		expectedfailure.Run(t, description, func(t testing.TB) {
			if isShown {
				t.Error("tenant-1 reads rule-17 of tenant-2, expected it to be hidden")
			}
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
		plan := server.waitForActiveTrace(t, trace).Plan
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
