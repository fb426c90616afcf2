package controller

import (
	"context"
	"net/netip"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const maxOriginCount = 64

// resolver builds the plan of one request from one version of the inventory.
type resolver struct {
	view    *store.Inventory
	nic     *pb.NIC
	network *pb.Network
	filter  *pb.PacketFilter
	plan    *pb.TracePlan
	// listedSwitchIDs are the plan's hints, and the switches of its origins.
	listedSwitchIDs map[string]bool
	// destinationSwitchIDs are the switches of the NICs that have the destination address.
	destinationSwitchIDs []string
}

// resolveRequest sets the vm, the nic and any missing rate of request, and returns the trace without its submitter, submission time and idempotency.
func (l Limits) resolveRequest(ctx context.Context, view *store.Inventory, request *pb.TraceRequest, selector flow.Selector) (store.NewTrace, error) {
	nic, err := selectNIC(ctx, view.View, request, selector)
	if err != nil {
		return store.NewTrace{}, err
	}
	hasSingleAddress := func(prefix netip.Prefix) bool { return prefix.IsSingleIP() && hasAddress(nic, prefix) }
	if slices.Contains(request.GetDefaultedFields(), "vm") && !hasSingleAddress(selector.Source) && !hasSingleAddress(selector.Destination) {
		return store.NewTrace{}, newError(connect.CodeFailedPrecondition, "nic %q, which was looked up for the earlier trace, no longer has an address of the flow %q; start a new trace",
			inventory.FormatPortName(nic), selector)
	}
	if request.GetVm() != "" && request.GetVm() != nic.GetVm() { // It has the form vm/nic.
		request.DefaultedFields = slices.DeleteFunc(request.DefaultedFields, func(name string) bool { return name == "nic" })
	}
	request.Vm, request.Nic = nic.GetVm(), nic.GetName()
	network, err := view.GetNetwork(ctx, nic.GetNetworkId())
	if err != nil {
		return store.NewTrace{}, err
	}
	if network == nil {
		return store.NewTrace{}, newError(connect.CodeFailedPrecondition, "nic %q is in network %q, which is not in the inventory",
			inventory.FormatPortName(nic), nic.GetNetworkId())
	}
	if err := validateScope(request, nic, network); err != nil {
		return store.NewTrace{}, err
	}
	if len(nic.GetGatewayIds()) > 0 {
		network = proto.CloneOf(network)
		network.GatewayIds = nic.GetGatewayIds()
	}
	r := &resolver{view: view, filter: request.GetFilter(), nic: nic, network: network, listedSwitchIDs: map[string]bool{}, plan: &pb.TracePlan{
		PacketCap: request.GetPacketCap(), MarksPerSecond: request.GetMarksPerSecond(), Window: request.GetWindow(), Deadline: request.GetDeadline(),
		TransitBound: durationpb.New(l.TransitBound), AttachmentPeriod: durationpb.New(l.AttachmentPeriod),
		TraceReplies: request.GetDirections() == pb.Directions_both_directions, Probe: request.GetProbe(), WaitsForLoss: request.GetWaitForLoss(),
		IsBatch: request.GetIsBatch(),
	}}
	// The gateways see only some of the clients of a private address, and its NIC sees the answers to all.
	if slices.Contains(request.GetDefaultedFields(), "source_address") && !request.GetProbe() && request.GetFilter() == nil &&
		len(filterAddresses(nic.GetAddresses(), selector.Destination)) > 0 && len(filterAddresses(nic.GetPublicAddresses(), selector.Destination)) == 0 {
		selector = selector.Reverse()
		request.Flow = selector.Proto()
	}
	isSource, isDestination := hasAddress(nic, selector.Source), hasAddress(nic, selector.Destination)
	// If both sides match, an exact destination outweighs a source prefix that merely includes the NIC.
	inbound := isDestination && (!isSource || selector.Destination.IsSingleIP() && !selector.Source.IsSingleIP())
	if isSource && isDestination && selector.Source.IsSingleIP() && selector.Destination.IsSingleIP() {
		if inbound, err = r.isOnlyReceiver(ctx, selector); err != nil {
			return store.NewTrace{}, err
		}
	}
	switch {
	case request.GetFlow() == nil:
		err = r.resolveWholeNIC()
	case inbound:
		err = r.resolveInbound(ctx, selector)
	case isSource:
		err = r.resolveOutbound(ctx, selector)
	default:
		err = newInvalidArgument("flow is %q, but nic %q has the addresses %s; expected one of them as source_address or destination_address",
			selector, inventory.FormatPortName(nic), strings.Join(listAddresses(nic), ", "))
	}
	if err == nil {
		err = r.validateOrigins(ctx)
	}
	if err == nil && request.GetMarksPerSecond() == 0 {
		request.MarksPerSecond = l.spreadCap(request)
		r.plan.MarksPerSecond = request.GetMarksPerSecond()
	}
	for _, origin := range r.plan.Origins {
		origin.IsLookedUp = request.GetProbe() && origin.GetPort() != agent.ExternalPortName && (inbound || slices.Contains(request.GetDefaultedFields(), "vm"))
	}
	network = r.network // It may have got the routers and gateways of the source's network.
	r.plan.NetworkId = network.GetId()
	if exitIDs := slices.Compact(slices.Concat(network.GetRouterIds(), network.GetGatewayIds())); len(exitIDs) == 1 {
		r.plan.SoleGatewayId = exitIDs[0]
	}
	r.predictExits()
	r.addHints(network.GetRouterIds())
	r.addHints(network.GetGatewayIds())
	if err == nil {
		err = r.completeHints(ctx)
	}
	return store.NewTrace{Request: request, Tenant: network.GetTenant(), Inbound: inbound, Plan: r.plan}, err
}

// isOnlyReceiver reports whether the NIC, which lists both addresses of selector, must be the flow's receiver: another NIC shares the
// source address, as a virtual IP, and none the destination address. If others share both, it is taken as the sender.
func (r *resolver) isOnlyReceiver(ctx context.Context, selector flow.Selector) (bool, error) {
	senders, err := r.view.FindNICs(ctx, r.network.GetId(), selector.Source.Addr())
	if err != nil || len(senders) < 2 {
		return false, err
	}
	receivers, err := r.view.FindNICs(ctx, r.network.GetId(), selector.Destination.Addr())
	return len(receivers) < 2, err
}

// resolveWholeNIC adds an origin for each private address of the NIC. The counters of replies need a single address.
func (r *resolver) resolveWholeNIC() error {
	for _, family := range []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
		destination := netip.PrefixFrom(family, 0)
		for _, source := range filterAddresses(r.nic.GetAddresses(), destination) {
			r.addNICOrigin(r.nic, flow.Selector{IsAnyProtocol: true, Source: source, Destination: destination})
		}
	}
	if len(r.plan.Origins) == 0 {
		return newError(connect.CodeFailedPrecondition, "flow is absent, and nic %q has no addresses in the inventory", inventory.FormatPortName(r.nic))
	}
	return nil
}

func (r *resolver) resolveOutbound(ctx context.Context, selector flow.Selector) error {
	// A flow that was seen outside the cloud has the public address, but the NIC sends from a private one.
	if len(filterAddresses(r.nic.GetAddresses(), selector.Source)) == 0 {
		sources := filterAddresses(r.nic.GetAddresses(), getFamily(selector.Source))
		if len(sources) != 1 {
			return newInvalidArgument("flow.source_address is %s, a public address of nic %q; expected the address that the VM sends from: %s",
				selector.Proto().GetSourceAddress(), inventory.FormatPortName(r.nic), strings.Join(r.nic.GetAddresses(), ", "))
		}
		selector.Source = sources[0]
	}
	r.addNICOrigin(r.nic, selector)
	if !selector.Destination.IsSingleIP() {
		return nil
	}
	return r.resolveDestination(ctx, selector.Destination.Addr())
}

func (r *resolver) resolveInbound(ctx context.Context, selector flow.Selector) error {
	// A destination prefix is narrowed to the NIC's addresses, so that no traffic to another VM is marked.
	destinations := filterAddresses(listAddresses(r.nic), selector.Destination)
	sources, err := r.findSources(ctx, selector.Source, destinations)
	if err != nil {
		return err
	}
	for _, source := range sources {
		for _, selector.Destination = range destinations {
			r.addNICOrigin(source, selector)
		}
	}
	if len(sources) == 0 {
		if len(r.network.GetGatewayIds()) == 0 {
			return newInvalidArgument("flow.source_address is %s, but no single NIC of network %q has it, and the network has no gateway; "+
				"if the flow is a reply, as from a load balancer, trace its request with both directions: %q",
				selector.Proto().GetSourceAddress(), r.network.GetId(), selector.Reverse())
		}
		if err := r.addGatewayOrigins(ctx, selector); err != nil {
			return err
		}
	}
	receivers := []*pb.NIC{r.nic}
	for _, destination := range destinations {
		sharers, err := r.view.FindNICs(ctx, r.network.GetId(), destination.Addr())
		if err != nil {
			return err
		}
		receivers = append(receivers, sharers...)
	}
	r.addDestinationHints(receivers)
	if len(sources) > 0 && sources[0].GetNetworkId() != r.network.GetId() {
		for _, destination := range destinations {
			r.allowReentry(destination.Addr())
		}
	}
	return nil
}

func (r *resolver) addNICOrigin(nic *pb.NIC, selector flow.Selector) {
	if len(r.plan.Origins) == 0 {
		r.plan.OriginVm, r.plan.OriginNic = nic.GetVm(), nic.GetName()
	}
	r.addOrigin(nic.GetSwitchId(), inventory.FormatPortName(nic), selector)
	r.addDestinations(pb.Direction_reply, nic)
}

func (r *resolver) addOrigin(switchID, port string, selector flow.Selector) {
	r.listedSwitchIDs[switchID] = true
	r.plan.Origins = append(r.plan.Origins, &pb.Origin{Direction: pb.Direction_forward, SwitchId: switchID, Port: port, Selector: selector.Proto(), Filter: r.filter})
}

func (r *resolver) validateOrigins(ctx context.Context) error {
	originCount := len(r.plan.Origins)
	if originCount > maxOriginCount {
		return newError(connect.CodeFailedPrecondition, "the flow can enter network %q in %d ways (ports times addresses), expected at most %d",
			r.network.GetId(), originCount, maxOriginCount)
	}
	if originCount > int(r.plan.GetPacketCap()) {
		return newInvalidArgument("packet_cap is %d, expected at least %d: one packet for each first hop", r.plan.GetPacketCap(), originCount)
	}
	for _, origin := range r.plan.Origins {
		entry, err := r.view.GetSwitch(ctx, origin.GetSwitchId())
		if err != nil {
			return err
		}
		if entry == nil {
			return newError(connect.CodeFailedPrecondition, "port %q is on switch %q, which is not in the inventory", origin.GetPort(), origin.GetSwitchId())
		}
	}
	return nil
}

func (r *resolver) addDestinationHints(nics []*pb.NIC) {
	for _, nic := range nics {
		r.destinationSwitchIDs = append(r.destinationSwitchIDs, nic.GetSwitchId())
		r.predictReplyOrigin(nic.GetSwitchId(), inventory.FormatPortName(nic), r.findReplySelector(nic))
	}
	r.addHints(r.destinationSwitchIDs)
	r.addDestinations(pb.Direction_forward, nics...)
}

// listAddresses returns the private and then the public addresses of nic, each once.
func listAddresses(nic *pb.NIC) []string {
	addresses := slices.Clone(nic.GetAddresses())
	for _, address := range nic.GetPublicAddresses() {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func hasAddress(nic *pb.NIC, prefix netip.Prefix) bool {
	return len(filterAddresses(listAddresses(nic), prefix)) > 0
}

// filterAddresses returns the addresses that prefix contains, as single-address prefixes.
func filterAddresses(addresses []string, prefix netip.Prefix) []netip.Prefix {
	var matches []netip.Prefix
	for _, text := range addresses {
		if address, err := netip.ParseAddr(text); err == nil && prefix.Contains(address) {
			matches = append(matches, netip.PrefixFrom(address, address.BitLen()))
		}
	}
	return matches
}

// getFamily returns the prefix of all addresses with the IP version of prefix.
func getFamily(prefix netip.Prefix) netip.Prefix { return netip.PrefixFrom(prefix.Addr(), 0).Masked() }
