package topology

import (
	"net/netip"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/draw"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	firstSourcePort = 32768
	sourcePortRange = 28000
	// wildcardHostBits is the number of address bits that a wildcard address leaves open.
	wildcardHostBits = 8
)

func (p *Plan) buildTraffic(added *Flow) traffic.Flow {
	config, firstHop := &added.Group.Traffic, &added.route.hops[0]
	p.flowIDCount++
	built := traffic.Flow{
		ID: packet.FlowID(p.flowIDCount), Switch: firstHop.Switches[0], Port: added.route.getEntryPort(),
		Tuple: flow.Tuple{
			Source: firstHop.in.source, Destination: firstHop.in.destinations[0],
			Protocol: getProtocol(added.Group.Protocol, added.Group.IPVersion),
		},
		SourcePortCount: config.SourcePortCount, Pattern: config.Pattern, PacketsPerSecond: config.PacketsPerSecond,
		Start: added.Arrival - LeadTime, TTL: uint8(config.TTL), DontFragment: *config.DontFragment, Reply: *config.Replies,
		ThinAfter: config.ThinAfter, IsCounted: !added.Group.Background, Filter: buildFilter(&added.Group.Trace.Filter),
	}
	built.MixesProtocols = slices.Contains(added.Group.Trace.Wildcards, scenario.WildcardProtocol) || slices.Contains(added.Group.Trace.Wildcards, scenario.WildcardFlow)
	if rates := added.Group.RateMix; len(rates) > 0 {
		built.PacketsPerSecond = drawWeighted(p.random, rates, func(choice scenario.WeightedRate) float64 { return choice.Weight }).PacketsPerSecond
	}
	for _, flags := range config.TCPFlags {
		built.TCPFlags = append(built.TCPFlags, int(flags.Bits()))
	}
	if built.Tuple.Protocol.HasPorts() {
		built.Tuple.SourcePort = uint16(firstSourcePort + p.random.IntN(sourcePortRange))
		built.Tuple.DestinationPort = added.Group.DestinationPort
	}
	if added.route.source != nil {
		built.Tuple.Network = added.route.network.number
	}
	if config.Pattern == traffic.Burst {
		built.BurstSize = config.BurstSize
	}
	if config.Start != 0 {
		built.Start = added.Arrival + config.Start
	}
	if config.Duration != 0 {
		built.End = added.Arrival + config.Start + config.Duration
	}
	for _, size := range config.Sizes {
		built.Sizes = append(built.Sizes, traffic.SizeRange{Minimum: uint16(size)})
	}
	return built
}

func buildFilter(config *scenario.Filter) traffic.Filter {
	flags := config.TCPFlags.Bits()
	return traffic.Filter{TCPFlagMask: flags | config.ExcludedTCPFlags.Bits(), TCPFlags: flags, MinSize: config.MinSize, MaxSize: config.MaxSize}
}

func buildRequest(added *Flow) *pb.TraceRequest {
	config := &added.Group.Trace
	selector := added.Traffic[0].Tuple.Selector()
	if added.Traffic[0].SourcePortCount > 1 {
		selector.SourcePort = 0
	}
	widenPrefix := func(prefix *netip.Prefix) {
		*prefix = netip.PrefixFrom(prefix.Addr(), prefix.Addr().BitLen()-wildcardHostBits).Masked()
	}
	for _, field := range config.Wildcards {
		switch field {
		case scenario.WildcardSourcePort:
			selector.SourcePort = 0
		case scenario.WildcardDestinationPort:
			selector.DestinationPort = 0
		case scenario.WildcardSourceAddress:
			widenPrefix(&selector.Source)
		case scenario.WildcardDestinationAddress:
			widenPrefix(&selector.Destination)
		case scenario.WildcardProtocol:
			selector.Protocol, selector.IsAnyProtocol = 0, true
		}
	}
	request := &pb.TraceRequest{
		Nic: nicName, Flow: selector.Proto(), PacketCap: uint32(config.PacketCap), MarksPerSecond: config.MarksPerSecond,
		Window: durationpb.New(config.Window), Deadline: durationpb.New(config.Deadline),
		Directions: pb.Directions_forward_only, Probe: *config.Probe, WaitForLoss: *config.WaitForLoss,
	}
	if slices.Contains(config.Wildcards, scenario.WildcardFlow) {
		request.Flow = nil
	}
	if filter := added.Traffic[0].Filter; filter != (traffic.Filter{}) {
		request.Filter = &pb.PacketFilter{
			TcpFlagMask: uint32(filter.TCPFlagMask), TcpFlags: uint32(filter.TCPFlags), MinSize: uint32(filter.MinSize), MaxSize: uint32(filter.MaxSize),
		}
	}
	if config.Directions == scenario.BothDirections {
		request.Directions = pb.Directions_both_directions
	}
	if source := added.route.source; source != nil && (config.VM == scenario.SourceVM || added.route.path.IsToOutside()) {
		request.Vm = source.name
	} else {
		request.Vm = added.route.destinations[0].name
	}
	return request
}

func (p *Plan) addTraces(traced *Flow) {
	config := &traced.Group.Trace
	for index := range config.Count {
		trace := &Trace{
			Name: numberName(traced.Name, "#", index, config.Count), Flow: traced, Request: traced.Request,
			SubmitTime: traced.Arrival + time.Duration(index)*config.Interval,
		}
		trace.IsUnjudged = draw.Key(p.Baseline.Seed).WithText(trace.Name).Uniform() > p.Scenario.Clients.JudgedShare
		for _, change := range traced.migrations {
			if change.TrafficIndex > 0 && change.Time <= trace.SubmitTime {
				trace.StaleInventory = change.NIC == nil
			}
		}
		p.Traces = append(p.Traces, trace)
	}
}

// BuildRequest returns the request of t, with its name as the note.
func (t *Trace) BuildRequest() *pb.TraceRequest {
	request := proto.CloneOf(t.Request)
	request.Note = t.Name
	return request
}
