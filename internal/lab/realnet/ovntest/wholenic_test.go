package ovntest

import (
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// checkWholeNIC traces vm1 without a flow, while it sends TCP over IPv6, UDP over IPv4 and neighbor solicitations. One more flow is denied.
func (c *cloud) checkWholeNIC() {
	healthyTCP := tracedFlow{network: "tcp", source: "[fd00::1]:40030", destination: "[fd00::2]:7000", hasBursts: true}
	healthyUDP := tracedFlow{network: "udp", source: "10.0.0.1:40031", destination: "10.0.0.2:7000"}
	denied := tracedFlow{network: "udp", source: "10.0.0.1:40032", destination: "10.0.0.2:7004", deniedAt: "hv2"}
	// Nobody has this address, so vm1 sends multicast solicitations for it.
	unresolved := tracedFlow{network: "udp", source: "[fd00::1]:40033", destination: "[fd00::99]:7000", deniedAt: "vm1"}
	var output string
	run := func() {
		// The exit status tells the outcome, which the output has too.
		output, _ = c.hosts[0].runCommand("hoptrace trace --vm vm1 --packet-cap 120 --rate 20 --window 40s --deadline 150s --retry-timeout 150s -o json")
	}
	for _, traced := range []tracedFlow{healthyTCP, healthyUDP, denied, unresolved} {
		inner := run
		run = func() { c.runWithTraffic("whole NIC, "+traced.source, traced, inner) }
	}
	run()
	trace := &pb.Trace{}
	requireSuccess(c, protojson.Unmarshal([]byte(output), trace))
	output = c.run(c.hosts[0], "hoptrace get --retry-timeout 150s -o json "+trace.GetId()) // It adds the evidence.
	requireSuccess(c, protojson.Unmarshal([]byte(output), trace))
	c.Logf("the whole NIC:\n%s", explain.FormatText(trace, explain.Style{}))
	var lostFlows []string
	for _, direction := range trace.GetVerdict().GetDirections() {
		for _, lost := range direction.GetLostFlows() {
			lostFlows = append(lostFlows, explain.FormatFlow(lost.GetFlow()))
		}
	}
	if expected := []string{"udp 10.0.0.1:* -> 10.0.0.2:7004"}; !slices.Equal(lostFlows, expected) {
		c.Errorf("the whole NIC has the lost flows %q, expected %q", lostFlows, expected)
	}
	if !slices.ContainsFunc(trace.GetEvidence().GetFlows(), func(seen *pb.NetworkFlow) bool { return seen.GetFlow().GetDestinationAddress() == "fd00::2" }) ||
		slices.ContainsFunc(trace.GetEvidence().GetFlows(), func(seen *pb.NetworkFlow) bool { return seen.GetFlow().GetDestinationAddress() == "ff02::1:ff00:99" }) {
		c.Errorf("the whole NIC has the flows %v, expected one to fd00::2 and no multicast", trace.GetEvidence().GetFlows())
	}
}
