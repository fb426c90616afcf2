package controller_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestLimitedCallerSeesNoRuleOfAForeignBackendOnItsSwitch(t *testing.T) {
	t.Parallel()
	// host-1 itself translates the virtual address to that of vm-4, whose rule denies every packet. A verdict of 0.2.0 has no refused packet.
	for _, refused := range []*pb.RefusedPacket{newRefusedPacket("vm-1/eth0", "10.0.1.5", "172.16.0.1", "10.0.4.9"), nil} {
		if text := readDenialAtFirstHop(t, foreignNIC, "172.16.0.1", "172.16.0.1", 2, refused); strings.Contains(text, "rule-17") || strings.Contains(text, "10.0.4.9") {
			t.Errorf("the replies are %s, expected neither rule-17 nor 10.0.4.9", text)
		}
	}
}

// translatedDenial is a flow of vm-1 whose destination gateway-1 translates from marked to each of its backends on switchID.
type translatedDenial struct {
	request                   *pb.TraceRequest
	entryPort, source, marked string
	// The node of switchID has the tuple of nodeBackend. The rule has refused a packet for refusedBackend.
	switchID, nodeBackend, refusedBackend string
}

// readAsTenant returns what tenant-1 reads of d if the switch reports exitPort. put follows the verdict.
func (d translatedDenial) readAsTenant(t *testing.T, exitPort string, put ...*pb.NIC) string {
	server := startWithInventory(t, controller.Config{})
	requireNoError(t, server.importFile(t.Context(), strings.NewReader(testInventory+
		"nic,vm-4,eth0,host-1,net-2,100.64.0.4\nnic,vm-5,eth0,host-2,net-2,100.64.0.5\nnic,vm-6,eth0,host-3,net-2,10.0.1.5\n")))
	limited := server.withCaller("support", "tenant-1")
	trace, err := limited.createTrace(t.Context(), d.request, "key")
	requireNoError(t, err)
	sent, received := newRequest("", d.source, d.marked).GetFlow(), newRequest("", d.source, d.nodeBackend).GetFlow()
	update := pathToPeer{ruleSwitchID: d.switchID}.buildUpdate()
	forward := update.GetVerdict().GetDirections()[0]
	forward.LossSites[0].RefusedPacket = newRefusedPacket(d.entryPort, d.source, d.marked, d.refusedBackend)
	forward.LossSites[0].RefusedPacket.ExitPort = exitPort
	forward.Nodes = []*pb.PathNode{
		{SwitchId: "gateway-1", EntryPort: d.entryPort, FlowIn: sent, FlowOut: received, ArrivedCount: 2},
		{SwitchId: d.switchID, HopIndex: 1, FlowIn: received, ArrivedCount: 2},
	}
	update.Evidence.Events = update.Evidence.Events[:1]
	update.Evidence.Flows = []*pb.NetworkFlow{{Flow: sent}, {Flow: received}, {Flow: newRequest("", d.source, d.refusedBackend).GetFlow()}}
	_, _, _, err = server.store.UpdateTrace(t.Context(), mark.Tag(trace.GetTag()), 1, update)
	requireNoError(t, err)
	if len(put) > 0 {
		requireNoError(t, server.store.UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: put}, nil))
	}
	var text strings.Builder
	for _, reply := range limited.readEveryReply(t, d.request, trace.GetId()) {
		text.WriteString(prototext.Format(reply))
	}
	return text.String()
}

func TestRuleAndAddressOfABackendAreShownOnlyToItsTenant(t *testing.T) {
	t.Parallel()
	newInbound := func(switchID, nodeBackend, refusedBackend string) translatedDenial {
		return translatedDenial{newRequest("vm-1", "0.0.0.0/0", "203.0.113.7"), "external", "198.51.100.1", "203.0.113.7", switchID, nodeBackend, refusedBackend}
	}
	newOutbound := func(requested, nodeBackend, refusedBackend string) translatedDenial {
		return translatedDenial{newRequest("vm-1", "10.0.1.5", requested), "vm-1/eth0", "10.0.1.5", "172.16.0.1", "host-2", nodeBackend, refusedBackend}
	}
	migrated := &pb.NIC{Vm: "vm-1", Name: "eth0", SwitchId: "host-3", NetworkId: "net-1", Addresses: []string{"10.0.1.5"}, PublicAddresses: []string{"203.0.113.7"}}
	transferred := &pb.NIC{Vm: "vm-1", Name: "eth0", SwitchId: "host-1", NetworkId: "net-2", Addresses: []string{"10.0.1.6"}}
	for name, test := range map[string]struct {
		denial   translatedDenial
		exitPort string
		put      []*pb.NIC
		isShown  bool
	}{
		"inbound, traced NIC":                      {newInbound("host-1", "10.0.1.5", "10.0.1.5"), "vm-1/eth0", nil, true},
		"inbound, traced NIC that has migrated":    {newInbound("host-1", "10.0.1.5", "10.0.1.5"), "vm-1/eth0", []*pb.NIC{migrated}, true},
		"inbound, router without a port":           {newInbound("router-1", "10.0.1.5", "10.0.1.5"), "", nil, false},
		"inbound, own backend":                     {newInbound("host-2", "10.0.2.9", "10.0.2.9"), "vm-2/eth0", nil, true},
		"inbound, foreign backend":                 {newInbound("host-2", "100.64.0.5", "100.64.0.5"), "vm-5/eth0", nil, false},
		"inbound, foreign neighbour":               {newInbound("host-1", "10.0.1.5", "100.64.0.4"), "vm-4/eth0", nil, false},
		"inbound, foreign backend with my address": {newInbound("host-3", "10.0.1.5", "10.0.1.5"), "vm-6/eth0", nil, false},
		"own backend":                              {newOutbound("172.16.0.1", "10.0.2.9", "10.0.2.9"), "vm-2/eth0", nil, true},
		"own and foreign backends on one host":     {newOutbound("172.16.0.1", "10.0.2.9", "100.64.0.5"), "vm-5/eth0", nil, false},
		"foreign backend of a wildcard":            {newOutbound("0.0.0.0/0", "100.64.0.5", "100.64.0.5"), "vm-5/eth0", nil, false},
		"transferred NIC":                          {newOutbound("172.16.0.1", "10.0.2.9", "10.0.2.9"), "", []*pb.NIC{transferred}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if text := test.denial.readAsTenant(t, "", test.put...); strings.Contains(text, "rule-17") || strings.Contains(text, "100.64.") {
				t.Errorf("without a port the replies are %s, expected neither rule-17 nor an address of 100.64.0.0/10", text)
			}
			text := test.denial.readAsTenant(t, test.exitPort, test.put...)
			if strings.Contains(text, "rule-17") != test.isShown || strings.Contains(text, "is_redacted") == test.isShown || strings.Contains(text, "100.64.") {
				t.Errorf("the replies are %s, expected no address of 100.64.0.0/10, and isShown = %t for rule-17", text, test.isShown)
			}
		})
	}
}

func TestPageWithOnlyHiddenRulesDoesNotEndAnIncidentsList(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	limited := server.withCaller("support", "tenant-1")
	// One rule of host-2 refuses packets for a backend of the caller, and for one whose port is unknown.
	for _, port := range []string{"vm-2/eth0", "", "vm-2/eth0"} {
		trace, err := limited.createTrace(t.Context(), newRequest("vm-1", "10.0.1.5", "172.16.0.1"), "")
		requireNoError(t, err)
		_, _, _, err = server.store.UpdateTrace(t.Context(), mark.Tag(trace.GetTag()), 1, pathToPeer{"172.16.0.1", "10.0.2.9", "host-2", port, "host-2"}.buildUpdate())
		requireNoError(t, err)
	}
	incidents, err := server.traces.ListIncidents(t.Context(), connect.NewRequest(&pb.ListIncidentsRequest{}))
	requireNoError(t, err)
	request, traceCount := &pb.ListTracesRequest{IncidentKey: incidents.Msg.GetIncidents()[0].GetKey(), PageSize: 1}, 0
	for isFirst := true; isFirst || request.GetPageToken() != ""; isFirst = false {
		listed, err := limited.traces.ListTraces(t.Context(), connect.NewRequest(request))
		requireNoError(t, err)
		request.PageToken, traceCount = listed.Msg.GetNextPageToken(), traceCount+len(listed.Msg.GetTraces())
	}
	if traceCount != 3 {
		t.Errorf("the pages have %d traces, expected 3", traceCount)
	}
}
