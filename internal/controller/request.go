package controller

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The defaults of a request. Each is lowered to the operator's maximum.
const (
	defaultPacketCap      = 300
	defaultMarksPerSecond = 30
	defaultWindow         = 60 * time.Second
	defaultDeadline       = 300 * time.Second
	// defaultWaitWindow is the window with wait_for_loss.
	defaultWaitWindow = 10 * time.Minute
)

const (
	minMarksPerSecond      = 0.01
	minWindow              = time.Millisecond
	minDeadline            = time.Second
	maxNoteBytes           = 1024
	maxIdempotencyKeyBytes = 256
	maxFlowFieldBytes      = 64
)

// normalizeRequest checks what needs no inventory, and returns a copy of sent with the defaults filled in. The rate
// stays 0 if spreadCap is to set it.
func (l Limits) normalizeRequest(sent *pb.TraceRequest) (*pb.TraceRequest, flow.Selector, error) {
	if err := validateTexts(sent); err != nil {
		return nil, flow.Selector{}, err
	}
	selector, err := parseFlow(sent.GetFlow())
	if err != nil {
		return nil, flow.Selector{}, fmt.Errorf("flow: %w", err)
	}
	request := proto.CloneOf(sent)
	request.ProtoReflect().SetUnknown(nil)
	if request.DefaultedFields = listDefaultedFields(sent); sent.GetFlow() != nil {
		request.Flow = selector.Proto()
	}
	return request, selector, errors.Join(l.fillSampling(request), l.fillTimes(request), fillDirections(request), normalizeModes(request, selector))
}

// parseFlow returns a selector without addresses if message is nil. An empty source_address matches any address.
func parseFlow(message *pb.Flow) (flow.Selector, error) {
	if message == nil {
		return flow.Selector{IsAnyProtocol: true}, nil
	}
	if address, err := netip.ParseAddr(message.GetDestinationAddress()); err == nil && isEndpointOnly(message) {
		message = proto.CloneOf(message)
		message.SourceAddress = netip.PrefixFrom(address, 0).Masked().String()
	}
	if message.GetProtocol() == "" {
		message = proto.CloneOf(message)
		message.Protocol = flow.AnyProtocolName
	}
	selector, err := flow.SelectorFromProto(message)
	if selector.Protocol == flow.ICMP && !selector.Source.Addr().Is4() || selector.Protocol == flow.ICMPv6 && selector.Source.Addr().Is4() {
		return flow.Selector{}, fmt.Errorf("protocol is %s with source_address %s, expected icmp for IPv4 and icmpv6 for IPv6", selector.Protocol, message.GetSourceAddress())
	}
	return selector, err
}

// isEndpointOnly reports whether message gives only one end, and leaves the direction to the inventory.
func isEndpointOnly(message *pb.Flow) bool {
	return message != nil && message.GetSourceAddress() == "" && message.SourcePort == nil
}

func listDefaultedFields(sent *pb.TraceRequest) []string {
	var names []string
	for _, field := range []struct {
		name    string
		isUnset bool
	}{
		{"packet_cap", sent.GetPacketCap() == 0}, {"marks_per_second", sent.GetMarksPerSecond() == 0},
		{"window", sent.GetWindow().AsDuration() == 0}, {"deadline", sent.GetDeadline().AsDuration() == 0},
		{"vm", sent.GetVm() == "" || slices.Contains(sent.GetDefaultedFields(), "vm")},
		{"nic", sent.GetNic() == "" || slices.Contains(sent.GetDefaultedFields(), "nic")},
		{"source_address", isEndpointOnly(sent.GetFlow())},
		{"directions", sent.GetDirections() == pb.Directions_directions_unspecified},
	} {
		if field.isUnset {
			names = append(names, field.name)
		}
	}
	return names
}

// normalizeModes checks the filter, probe and wait_for_loss of request against each other and the flow, and removes an
// empty filter.
func normalizeModes(request *pb.TraceRequest, selector flow.Selector) error {
	filter, err := flow.FilterFromProto(request.GetFilter())
	if filter == (flow.Filter{}) {
		request.Filter = nil
	} else {
		request.Filter.ProtoReflect().SetUnknown(nil)
	}
	switch {
	case err != nil:
		return fmt.Errorf("filter: %w", err)
	case filter.TCPFlagMask != 0 && selector.Protocol != flow.TCP:
		return fmt.Errorf("filter has a condition on TCP flags, but flow.protocol is %s", selector.FormatProtocol())
	case request.GetProbe() && request.GetFilter() != nil:
		return errors.New("filter is set with probe, expected one of them: a filter selects among real packets")
	case request.GetProbe() && request.GetWaitForLoss():
		return errors.New("wait_for_loss is set with probe, expected one of them: an idle flow has no packets to count")
	case request.GetProbe() && selector.IsAnyProtocol:
		return errors.New("flow.protocol is any with probe, expected a flow with one protocol: a probe is one packet that the tenant could send")
	case request.GetProbe() && (!selector.Source.IsSingleIP() || !selector.Destination.IsSingleIP()):
		return fmt.Errorf("flow is %q with probe, expected one source_address and one destination_address: a probe is one packet that the tenant could send", selector)
	case request.GetProbe() && selector.Protocol.HasPorts() && selector.DestinationPort == 0:
		return fmt.Errorf("flow is %q with probe, expected a destination_port: rules and load balancers treat each port differently", selector)
	default:
		return nil
	}
}

func validateTexts(request *pb.TraceRequest) error {
	if err := errors.Join(validateOptionalName("vm", request.GetVm()), validateOptionalName("nic", request.GetNic()),
		validateOptionalName("tenant", request.GetTenant()), validateOptionalName("network", request.GetNetwork())); err != nil {
		return err
	}
	message := request.GetFlow()
	if message == nil && request.GetVm() == "" {
		return errors.New("flow is absent and vm is empty, expected a flow, a vm or both")
	}
	return errors.Join(
		validateText("flow.protocol", message.GetProtocol(), maxFlowFieldBytes),
		validateText("flow.source_address", message.GetSourceAddress(), maxFlowFieldBytes),
		validateText("flow.destination_address", message.GetDestinationAddress(), maxFlowFieldBytes),
		validateText("note", request.GetNote(), maxNoteBytes),
	)
}

func validateOptionalName(field, value string) error {
	if value == "" {
		return nil
	}
	return inventory.ValidateName(field, value)
}

func validateText(field, value string, maxBytes int) error {
	if len(value) > maxBytes {
		return fmt.Errorf("%s is %.40q... (%d bytes), expected at most %d bytes", field, value, len(value), maxBytes)
	}
	if !utf8.ValidString(value) || strings.ContainsRune(value, 0) {
		return fmt.Errorf("%s is %.40q, expected UTF-8 text without NUL", field, value)
	}
	return nil
}

func (l Limits) fillSampling(request *pb.TraceRequest) error {
	if request.GetPacketCap() == 0 {
		request.PacketCap = min(defaultPacketCap, l.MaxPacketCap)
	}
	if request.GetPacketCap() > l.MaxPacketCap {
		return fmt.Errorf("packet_cap is %d, expected 1 to %d", request.GetPacketCap(), l.MaxPacketCap)
	}
	if request.GetMarksPerSecond() == 0 {
		if request.GetWindow().AsDuration() != 0 && !request.GetWaitForLoss() {
			return nil
		}
		request.MarksPerSecond = min(defaultMarksPerSecond, l.MaxMarksPerSecond)
	}
	if rate := request.GetMarksPerSecond(); !(rate >= minMarksPerSecond && rate <= l.MaxMarksPerSecond) { // Also true for NaN.
		return fmt.Errorf("marks_per_second is %v, expected %v to %v", rate, minMarksPerSecond, l.MaxMarksPerSecond)
	}
	return nil
}

// spreadCap returns the rate at which the cap of request lasts for its window, if each direction keeps up. The
// collector divides it among gateways. The rate has three significant digits.
func (l Limits) spreadCap(request *pb.TraceRequest) float64 {
	samplerCount := 1
	if request.GetDirections() == pb.Directions_both_directions {
		samplerCount++
	}
	rate := float64(request.GetPacketCap()) / float64(samplerCount) / request.GetWindow().AsDuration().Seconds()
	scale := math.Pow(10, max(0, 2-math.Floor(math.Log10(rate))))
	return min(max(math.Floor(rate*scale+1e-9)/scale, minMarksPerSecond), l.MaxMarksPerSecond)
}

// fillTimes fits the default of window or deadline to the other one, if only that is given.
func (l Limits) fillTimes(request *pb.TraceRequest) error {
	window, err := parseDuration("window", request.GetWindow(), minWindow, l.MaxWindow)
	if err != nil {
		return err
	}
	deadline, err := parseDuration("deadline", request.GetDeadline(), minDeadline, l.MaxDeadline)
	if err != nil {
		return err
	}
	if window == 0 && request.GetWaitForLoss() {
		window = min(defaultWaitWindow, l.MaxWindow, l.MaxDeadline/2)
		if deadline != 0 {
			window = min(l.MaxWindow, max(deadline/2, deadline-(defaultDeadline-defaultWindow)))
		}
	}
	if deadline == 0 {
		deadline = min(max(window, defaultWindow)+defaultDeadline-defaultWindow, l.MaxDeadline)
	}
	if window == 0 {
		window = min(defaultWindow, l.MaxWindow, deadline/2)
	}
	if window > deadline {
		return fmt.Errorf("window is %s, expected at most the deadline, %s", window, deadline)
	}
	request.Window, request.Deadline = durationpb.New(window), durationpb.New(deadline)
	return nil
}

// parseDuration returns 0 if value is absent or 0.
func parseDuration(field string, value *durationpb.Duration, minimum, maximum time.Duration) (time.Duration, error) {
	if value != nil && !value.IsValid() {
		return 0, fmt.Errorf("%s has %d seconds and %d nanoseconds, expected a duration", field, value.GetSeconds(), value.GetNanos())
	}
	duration := value.AsDuration()
	if duration != 0 && (duration < minimum || duration > maximum) {
		return 0, fmt.Errorf("%s is %s, expected %s to %s", field, duration, minimum, maximum)
	}
	return duration, nil
}

func fillDirections(request *pb.TraceRequest) error {
	switch request.GetDirections() {
	case pb.Directions_directions_unspecified:
		request.Directions = pb.Directions_both_directions
		if request.GetProbe() {
			request.Directions = pb.Directions_forward_only
		}
	case pb.Directions_both_directions:
		if request.GetProbe() {
			return errors.New("directions is both_directions with probe, expected forward_only: a probe never reaches a guest, so it has no reply")
		}
	case pb.Directions_forward_only:
	default:
		return fmt.Errorf("directions is %d, expected both_directions or forward_only", request.GetDirections())
	}
	return nil
}
