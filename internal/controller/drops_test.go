package controller_test

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

// dropSwitch is the datapath and the clock of an agent that has every port. It is also a collector that reaches that agent as
// host-1, nothing as host-2, an agent of 0.3.0 as host-3, and one that sends invalid reports as any other switch.
type dropSwitch struct {
	hoptracev1connect.UnimplementedCollectorServiceHandler
	agent.Datapath
	agent.Clock
	tracer *agent.Agent
	now    atomic.Int64
}

func (s *dropSwitch) Now() time.Duration                   { return time.Duration(s.now.Load()) }
func (*dropSwitch) LookupPort(string) (agent.PortID, bool) { return 1, true }

func (s *dropSwitch) DescribeAgents(_ context.Context, request *connect.Request[pb.DescribeAgentsRequest]) (*connect.Response[pb.DescribeAgentsResponse], error) {
	session := s.tracer.OpenSession(func() {})
	defer session.Close()
	session.Handle(&pb.CollectorMessage{RequestsDescription: true, DropQuery: request.Msg.GetDropQuery()})
	invalid := &pb.DropReport{MinuteCount: 1, Series: []*pb.DropSeries{{MinuteIndexes: []uint32{1 << 31}, PacketCounts: []uint64{1}}}}
	return connect.NewResponse(&pb.DescribeAgentsResponse{Answers: map[string]*pb.AgentAnswer{
		"host-1": {Description: session.Next().GetDescription()}, "host-2": {Error: "connection refused"}, "host-3": {},
		"router-1": {Description: &pb.AgentDescription{DropReport: invalid}},
	}}), nil
}

func (s *dropSwitch) deny(fromPort, toPort, ruleID, source, destination string) {
	s.tracer.CountDrops(&agent.DroppedPackets{
		FromPort: fromPort, ToPort: toPort, Drop: agent.Drop{Reason: pb.DropReason_acl_deny, RuleID: ruleID, Detail: "secret"}, Count: 1,
		Flow: flow.Tuple{Protocol: flow.TCP, Source: netip.MustParseAddr(source), SourcePort: 40000, Destination: netip.MustParseAddr(destination), DestinationPort: 443},
	})
}

// hungCollector answers only when its caller has given up.
type hungCollector struct {
	hoptracev1connect.UnimplementedCollectorServiceHandler
	hasTimedOut atomic.Bool
}

func (c *hungCollector) DescribeAgents(ctx context.Context, _ *connect.Request[pb.DescribeAgentsRequest]) (*connect.Response[pb.DescribeAgentsResponse], error) {
	<-ctx.Done()
	deadline, _ := ctx.Deadline()
	c.hasTimedOut.Store(time.Until(deadline) < 100*time.Millisecond)
	return nil, ctx.Err()
}

// startDropServer returns a controller with the collectors target and second. The agent's clock has nothing to do with the time of day.
func startDropServer(t *testing.T, second hoptracev1connect.CollectorServiceHandler) (*testServer, *dropSwitch) {
	target := &dropSwitch{Clock: agent.NewSystemClock()}
	target.now.Store(int64(-9999 * time.Hour))
	target.tracer = agent.New(agent.Config{Datapath: target, Clock: target, ArmPerTrace: true, CountsDrops: true})
	t.Cleanup(target.tracer.Close)
	_, handler := hoptracev1connect.NewCollectorServiceHandler(target)
	first := startTLSServer(t, handler)
	collectors := []*pb.CollectorStatus{{Name: "a", Address: strings.TrimPrefix(first.URL, "https://")}}
	if second != nil {
		_, handler = hoptracev1connect.NewCollectorServiceHandler(second)
		collectors = append(collectors, &pb.CollectorStatus{Name: "b", Address: strings.TrimPrefix(startTLSServer(t, handler).URL, "https://")})
	}
	server := startWithInventory(t, controller.Config{CollectorClient: first.Client()})
	server.announceCollectors(t, collectors)
	return server, target
}

func (s *testServer) listDrops(t *testing.T, request *pb.ListDropsRequest) []*pb.DropHistory {
	t.Helper()
	response, err := s.traces.ListDrops(t.Context(), connect.NewRequest(request))
	requireNoError(t, err)
	return response.Msg.GetHistories()
}

func makeTimeBeforeNow(age time.Duration) *timestamppb.Timestamp {
	return timestamppb.New(time.Now().Add(-age))
}

func TestDropsAreDatedByTheClusterAndDoNotWaitForAHungCollector(t *testing.T) {
	t.Parallel()
	hung := &hungCollector{}
	server, target := startDropServer(t, hung)
	target.now.Add(int64(2 * time.Hour))
	target.deny("vm-1/eth0", "", "1", "10.0.1.5", "10.0.2.9")
	target.now.Add(int64(5 * time.Hour))
	startTime := time.Now()
	drops := explain.DescribeDrops(server.listDrops(t, &pb.ListDropsRequest{Vm: "vm-1", Since: makeTimeBeforeNow(72 * time.Hour)})[0])
	isAged := func(instant time.Time, age time.Duration) bool {
		return !instant.Before(startTime.Add(-age-time.Second)) && !instant.After(time.Now().Add(-age+time.Second))
	}
	if periods := drops.Periods; len(periods) != 2 || !isAged(periods[0].Start, 72*time.Hour) || !isAged(periods[0].End, 7*time.Hour) ||
		!isAged(periods[1].Start, 5*time.Hour) || periods[1].PacketCount != 1 {
		t.Errorf("the periods are %v, expected a gap from 72 to 7 hours ago, and a drop 5 hours ago", periods)
	}
	for until, expected := range map[time.Duration]string{-time.Hour: "No drop was counted from", 270 * time.Minute: "1 packet dropped from", 8 * time.Hour: "The drops from", 30 * time.Hour: "The drops from"} {
		if summary := explain.DescribeDrops(server.listDrops(t, &pb.ListDropsRequest{SwitchId: "host-1", Until: makeTimeBeforeNow(until)})[0]).Summary; !strings.HasPrefix(summary, expected) {
			t.Errorf("the hour until %s ago has %q, expected %q", until, summary, expected)
		}
	}
	if hung.hasTimedOut.Load() {
		t.Error("the controller has waited for the second collector although the first had the answer")
	}
}

func TestDropsOfASwitchWithoutAHistoryAreUnknown(t *testing.T) {
	t.Parallel()
	server, _ := startDropServer(t, nil)
	for _, test := range []struct {
		request       *pb.ListDropsRequest
		expectedPorts []string
		expectedCause pb.DropGapCause
	}{
		{&pb.ListDropsRequest{Vm: "vm-2"}, []string{"vm-2/eth0", "vm-2/eth1"}, pb.DropGapCause_gap_unreachable},
		{&pb.ListDropsRequest{Vm: "vm-2", Nic: "eth1", SwitchId: "host-3"}, []string{"vm-2/eth1"}, pb.DropGapCause_gap_unsupported},
		{&pb.ListDropsRequest{SwitchId: "router-1"}, []string{""}, pb.DropGapCause_gap_unsupported},
	} {
		var ports []string
		for _, history := range server.listDrops(t, test.request) {
			ports = append(ports, history.GetPort())
			if len(history.GetSeries()) > 0 || history.GetGaps()[0].GetCause() != test.expectedCause || !strings.HasSuffix(explain.DescribeDrops(history).Summary, "are unknown.") {
				t.Errorf("{%v} gives {%v}, expected only %s", test.request, history, test.expectedCause)
			}
		}
		if !slices.Equal(ports, test.expectedPorts) {
			t.Errorf("{%v} gives the ports %q, expected %q", test.request, ports, test.expectedPorts)
		}
	}
}

func TestDropsShowNothingOfAnotherTenant(t *testing.T) {
	t.Parallel()
	server, target := startDropServer(t, nil)
	const own, foreign = "vm-1/eth0", "secret/eth0"
	target.deny("", own, "secret-of-the-earlier-tenant", "10.0.2.9", "10.0.1.5")
	target.deny("", own, "own", "10.0.2.9", "10.0.1.5")
	target.tracer.NotePortChanges(false, own)
	target.tracer.NotePortChanges(true, own)
	target.now.Add(int64(time.Minute))
	target.deny("", own, "own", "10.0.2.9", "10.0.1.5")
	target.deny("", own, "from-outside", "10.9.9.9", "10.0.1.5")
	target.deny(own, foreign, "secret-1", "10.0.1.5", "10.9.9.9")
	target.deny(own, foreign, "secret-2", "10.0.1.5", "10.9.9.9")
	target.deny(own, "", "secret-of-a-receiver", "10.9.9.9", "10.0.2.9")
	target.deny(foreign, own, "secret-3", "10.9.9.9", "10.0.1.5")
	target.deny(foreign, "", "secret-4", "10.9.9.9", "10.0.1.5")
	limited := server.withCaller("support", "tenant-1")
	history := limited.listDrops(t, &pb.ListDropsRequest{Vm: "vm-1"})[0]
	var actual []string
	for _, cause := range explain.DescribeDrops(history).Causes {
		actual = append(actual, fmt.Sprintf("%d %s>%s %s, %s", cause.PacketCount, cause.From, cause.To, cause.Text, cause.Flow))
	}
	expected := []string{
		"2 vm-1/eth0>(hidden) denied: rule (hidden), tcp 10.0.1.5:* -> 0.0.0.0/0:*", "1 >vm-1/eth0 denied: rule own, tcp 10.0.2.9:* -> 10.0.1.5:443",
		"1 >vm-1/eth0 denied: rule from-outside, tcp 0.0.0.0/0:* -> 10.0.1.5:443", "1 vm-1/eth0> denied: rule (hidden), ",
		"1 (hidden)>vm-1/eth0 denied: rule (hidden), tcp 0.0.0.0/0:* -> 10.0.1.5:443",
	}
	if text := history.String(); !slices.Equal(actual, expected) || strings.Contains(text, "secret") || strings.Contains(text, "10.9.9.9") {
		t.Errorf("the causes are %q, expected %q, in {%v}", actual, expected, history)
	}
	if whole := server.listDrops(t, &pb.ListDropsRequest{Vm: "vm-1"})[0]; len(whole.GetSeries()) != 7 {
		t.Errorf("a caller without a limit gets {%v}, expected all 7 series of the port", whole)
	}
	for _, test := range []struct {
		server   *testServer
		request  *pb.ListDropsRequest
		expected connect.Code
	}{
		{limited, &pb.ListDropsRequest{SwitchId: "host-1"}, connect.CodePermissionDenied},
		{limited, &pb.ListDropsRequest{Vm: "vm-1", SwitchId: "host-3"}, connect.CodePermissionDenied},
		{limited, &pb.ListDropsRequest{Vm: "vm-3"}, connect.CodeNotFound},
		{server, &pb.ListDropsRequest{Vm: "vm-1", Nic: "eth1"}, connect.CodeNotFound},
		{server, &pb.ListDropsRequest{SwitchId: "absent"}, connect.CodeNotFound},
		{server, &pb.ListDropsRequest{}, connect.CodeInvalidArgument},
		{server, &pb.ListDropsRequest{Nic: "eth0", SwitchId: "host-1"}, connect.CodeInvalidArgument},
		{server, &pb.ListDropsRequest{Vm: "vm-1", Since: makeTimeBeforeNow(-time.Hour)}, connect.CodeInvalidArgument},
		{server, &pb.ListDropsRequest{Vm: "vm-1", Since: &timestamppb.Timestamp{Nanos: -1}}, connect.CodeInvalidArgument},
	} {
		if _, err := test.server.traces.ListDrops(t.Context(), connect.NewRequest(test.request)); connect.CodeOf(err) != test.expected {
			t.Errorf("{%v} gives %v, expected %s", test.request, err, test.expected)
		}
	}
}

func TestPartialCountsNeverReadAsZero(t *testing.T) {
	t.Parallel()
	server, target := startDropServer(t, nil)
	target.tracer.DeclareUserSpaceDrops(target.Now())
	target.now.Add(int64(2 * time.Hour))
	for _, expected := range []string{"The drops from", "At least 1 packet dropped"} {
		history := server.listDrops(t, &pb.ListDropsRequest{Vm: "vm-1"})[0]
		if summary := explain.DescribeDrops(history).Summary; !strings.HasPrefix(summary, expected) || !strings.Contains(summary, "The counts are partial") ||
			len(history.GetGaps()) != 1 || history.GetGaps()[0].GetCause() != pb.DropGapCause_gap_user_space_drops {
			t.Errorf("{%v} reads %q, expected %q with the cause of its partial counts", history, summary, expected)
		}
		target.deny("vm-1/eth0", "", "1", "10.0.1.5", "10.0.2.9")
	}
}

func TestDropsBeforeATransferInTheInventoryAreHidden(t *testing.T) {
	t.Parallel()
	newNIC := func(networkID, address string) *pb.InventoryEntries {
		return &pb.InventoryEntries{Nics: []*pb.NIC{{Vm: "vm-1", Name: "eth0", SwitchId: "host-1", NetworkId: networkID, Addresses: []string{address}}}}
	}
	newNetwork := func(tenant string) *pb.InventoryEntries {
		return &pb.InventoryEntries{Networks: []*pb.Network{{Id: "net-1", Tenant: tenant}}}
	}
	movedNIC, movedNetwork := strings.Replace(testInventory, "host-1,net-1", "host-1,net-2", 1), strings.Replace(testInventory, "tenant-1", "tenant-2", 1)
	for name, test := range map[string]struct {
		updates []*pb.UpdateInventoryRequest
		imports []string
		// isKept says that the NIC stays with tenant-1. Otherwise it ends with tenant-2.
		isKept bool
	}{
		"an update of the NIC":     {updates: []*pb.UpdateInventoryRequest{{Put: newNIC("net-2", "10.0.1.5")}, {Put: newNIC("net-2", "10.0.1.6")}}},
		"an update of the network": {updates: []*pb.UpdateInventoryRequest{{Put: newNetwork("tenant-2")}}, imports: []string{movedNetwork}},
		"a removal and a put":      {updates: []*pb.UpdateInventoryRequest{{Remove: newNIC("", "")}, {Put: newNIC("net-2", "10.0.1.5")}}},
		"a removal and an import":  {updates: []*pb.UpdateInventoryRequest{{Remove: newNIC("", "")}}, imports: []string{movedNIC}},
		"an import of the NIC":     {imports: []string{movedNIC, movedNIC, "kind,id,agent_address,import_source\nswitch,host-9,192.0.2.9:7400,other\n"}},
		"an import of the network": {imports: []string{movedNetwork}},
		"no transfer": {
			updates: []*pb.UpdateInventoryRequest{{Put: newNIC("net-1", "10.0.1.6")}, {Put: newNetwork("tenant-1")}}, imports: []string{testInventory}, isKept: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, target := startDropServer(t, nil)
			target.now.Add(int64(2 * time.Hour))
			target.deny("", "vm-1/eth0", "1", "10.0.2.9", "10.0.1.5")
			for _, update := range test.updates {
				_, err := server.inventory.UpdateInventory(t.Context(), connect.NewRequest(update))
				requireNoError(t, err)
			}
			for _, file := range test.imports {
				requireNoError(t, server.importFile(t.Context(), strings.NewReader(file)))
			}
			request := &pb.ListDropsRequest{Vm: "vm-1"}
			if history := server.listDrops(t, request)[0]; len(history.GetSeries()) != 1 || len(history.GetGaps()) > 0 {
				t.Errorf("a caller without a limit gets {%v}, expected the drop", history)
			}
			if test.isKept {
				if history := server.withCaller("support", "tenant-1").listDrops(t, request)[0]; len(history.GetSeries()) != 1 || len(history.GetGaps()) > 0 {
					t.Errorf("the only tenant gets {%v}, expected the drop", history)
				}
			} else if history := server.withCaller("support", "tenant-2").listDrops(t, request)[0]; len(history.GetSeries()) > 0 ||
				len(history.GetGaps()) != 1 || history.GetGaps()[0].GetCause() != pb.DropGapCause_gap_before_tenant {
				t.Errorf("the new tenant gets {%v}, expected only gap_before_tenant", history)
			}
		})
	}
}
