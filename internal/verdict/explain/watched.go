package explain

import (
	"slices"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// listGatewayAddresses returns the destinations that the gateways watched, unless that is just the requested one.
func (w wording) listGatewayAddresses() (addresses []string) {
	for _, entry := range findDirection(w.trace.GetVerdict(), pb.Direction_forward).GetWatchedEntries() {
		if entry.GetPort() == agent.ExternalPortName {
			addresses = append(addresses, entry.GetDestinationAddress())
		}
	}
	if slices.Equal(addresses, []string{w.trace.GetRequest().GetFlow().GetDestinationAddress()}) {
		return nil
	}
	return addresses
}

// listSourcePorts returns the NICs at which an inbound flow without traffic was watched.
func (w wording) listSourcePorts() (ports []string) {
	for _, entry := range findDirection(w.trace.GetVerdict(), pb.Direction_forward).GetWatchedEntries() {
		if entry.GetPort() != agent.ExternalPortName && w.trace.GetInbound() {
			ports = append(ports, entry.GetPort())
		}
	}
	return ports
}

// describeWatchedEntries says what was watched if the request does not, and otherwise returns "".
func (w wording) describeWatchedEntries() string {
	if addresses := w.listGatewayAddresses(); len(addresses) > 0 {
		return Sanitize("The gateways watched only packets that arrived for " + joinList(addresses) + ".")
	}
	if ports := w.listSourcePorts(); len(ports) > 0 {
		return "The flow was watched only at " + listNames(ports, "port") + ", where the inventory has the source address."
	}
	return ""
}

// locateNoTraffic is the line of a lead on where nothing matched.
func (w wording) locateNoTraffic(cause *pb.Uncertainty) string {
	text := "Nothing matched" + prefixIfSet(" at ", cause.GetSwitchId()) +
		prefixIfSet(" for ", nameOrCount(w.listGatewayAddresses(), "address")) + prefixIfSet(" from ", nameOrCount(w.listSourcePorts(), "NIC")) + "."
	if w.mayLackNeighbor() {
		text += " A guest whose ARP requests get no answer sends no packets."
	}
	return text
}

// mayLackNeighbor reports whether a guest's failed ARP or neighbor discovery could explain that no packet of the flow has matched.
func (w wording) mayLackNeighbor() bool {
	request := w.trace.GetRequest()
	return w.applies(fact.ExpectedExits) && !request.GetProbe() && !hasAnyProtocol(request) && FormatFilter(request.GetFilter()) == "" &&
		(!w.trace.GetInbound() || len(w.listSourcePorts()) > 0)
}
