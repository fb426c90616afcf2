package redaction

import (
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// fieldClass says why a caller who is limited to tenants may see a field. A field that can hold text, directly or in a message of
// its own, is hidden unless it has a class. Numbers, flags, enumerations and times need none.
type fieldClass int

const (
	unclassifiedField fieldClass = iota
	// A neutralField has values of the operator or of the caller's own request, or a message whose fields have classes.
	neutralField
	// A portField has names of ports, of which only the caller's are shown.
	portField
	// A checkedField is shown only after a check of its own in this package.
	checkedField
)

// fieldClasses has the full name of each classified field. Each line of its arguments has a message and some of its fields.
var fieldClasses = parseFieldClasses(map[fieldClass]string{
	neutralField: `
		Trace id request tenant submitter verdict notices
		TraceRequest vm nic flow note filter tenant network defaulted_fields
		Progress directions notices
		Verdict directions
		DirectionResult cause loss_sites uncertainties nodes edges packet_groups loop_switch_ids delivered_sizes flow_counts sample_period
		DirectionResult interruptions timeline sample_restart sample_end
		Uncertainty switch_id last_seen_switch_id period addressed_switch_id
		LossSite switch_id previous_switch_id packet_ids sizes passed_sizes underlay
		Drop tunnel_peer
		UnderlayReport paths arrived_sizes
		UnderlayPath header
		OuterHeader source_address destination_address interface_name
		PathNode switch_id flow_counts exits
		PathEdge flow_counts
		PacketGroup packet_ids
		Interruption switch_id period
		TimelinePeriod period packet_ids
		Evidence origins grants hops epochs events flows trails slow_links tracer_outages balances mark_periods reply_coverage
		Evidence probe_congested_switch_ids destinations sole_gateway_id wildcard_coverages delivery_balances margin_pauses
		Evidence unmarked_losses marked_flows link_headers unlisted_switch_ids sent_tunnels
		Origin switch_id filter
		Grant packet_ids
		HopEvidence switch_id error counter_error samplers
		SamplerStatus error stalls sample_matches tail_matches enclosed_matches
		EpochEvidence switch_id clock_samples watermark gaps sequences omitted_sequences counter_readings
		Watermark samplers corrupt_marks counters flow_readings receive_drop_periods hop_readings delivery_readings fingerprint_answers
		Watermark address_periods reception
		CounterReading peer
		FlowReading discards
		HopReading peer
		AddressPeriod peer silent_switch_id holder_switch_id unanswered
		Reception ports senders outages
		ReceptionOutage interval interface_name addresses
		WatchedSender peer addresses
		Event addressed_switch_id outer_header
		Trail packet_ids steps
		SlowLink from_switch_id to_switch_id
		MarkPeriod interval packet_ids
		ReplyCoverage foreign_packet_ids unmatched_switch_id uncounted_switch_id
		WildcardCoverage uncounted_switch_id shared_loss_switch_id
		DeliveryBalance uncounted_switch_id
		UnmarkedLoss interval matches
		FingerprintMatch switch_id
		MarkedFlow packet_ids
		LinkHeaders sender_switch_id receiver_switch_id headers header_numbers
		SentTunnel sender_switch_id receiver_switch_id source_address destination_address
		LateRecords switch_id batch
		RecordBatch events flows gaps watermark receipt
		SignedMessage payload signature certificates
		DropHistory switch_id port series gaps`,
	portField: `
		Uncertainty exit_port
		PathNode entry_port exit_port
		PathExit port
		WatchedEntry port
		Destination ports
		Origin port followed_port
		DiscardCount port`,
	checkedField: `
		Trace summary next_step wording lead evidence late_records rule_owners
		Wording release summary next_step headline form_next_step lead
		Lead what where action customer
		RuleOwner tenants verdict_supplement supplement_wording
		Flow protocol source_address destination_address
		Drop rule_id rule_group rule_text rule_name allow_groups detail
		DirectionResult lost_flows destination watched_entries
		Uncertainty detail
		LossSite drop refused_packet
		RefusedPacket entry_port flow translated_destination_address exit_port
		PathNode flow_in flow_out
		LostFlow flow
		Destination addresses public_addresses switch_ids
		WatchedEntry destination_address
		Origin selector
		Event peer drop
		DiscardCount drop
		UnmarkedLoss drop
		NetworkFlow flow
		MarkedFlow flow
		DropSeries from_port to_port drop example_flow`,
})

const protoPackage = "hoptrace.v1"

func parseFieldClasses(textsByClass map[fieldClass]string) map[protoreflect.FullName]fieldClass {
	classes := map[protoreflect.FullName]fieldClass{}
	for class, text := range textsByClass {
		for line := range strings.Lines(strings.TrimSpace(text)) {
			words := strings.Fields(line)
			for _, name := range words[1:] {
				classes[protoreflect.FullName(protoPackage+"."+words[0]+"."+name)] = class
			}
		}
	}
	return classes
}

func getFieldClass(field protoreflect.FieldDescriptor) fieldClass {
	if class, isListed := fieldClasses[field.FullName()]; isListed || canHoldText(field.Kind(), field.Message()) {
		return class
	}
	return neutralField
}

// canHoldText takes the type of a field. message is nil unless that is a message.
func canHoldText(kind protoreflect.Kind, message protoreflect.MessageDescriptor) bool {
	if message == nil {
		return kind == protoreflect.StringKind || kind == protoreflect.BytesKind
	}
	for index := range message.Fields().Len() {
		if field := message.Fields().Get(index); field.Message() == message || canHoldText(field.Kind(), field.Message()) {
			return true
		}
	}
	return false
}

// walkMessages passes message, and each one in it, to visit. It descends into a message after visit has changed it.
func walkMessages(message protoreflect.Message, visit func(protoreflect.Message)) {
	if !message.IsValid() {
		return
	}
	visit(message)
	for field, value := range message.Range {
		switch {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for index := range value.List().Len() {
				walkMessages(value.List().Get(index).Message(), visit)
			}
		default:
			walkMessages(value.Message(), visit)
		}
	}
}

// hideUnprovenFields removes the fields without a class, among them those of a later release, and replaces the ports for which
// isPortVisible is false. It reports whether it has changed root.
func hideUnprovenFields(root protoreflect.Message, isPortVisible func(string) bool) (hasChanged bool) {
	hidePort := func(name protoreflect.Value) protoreflect.Value {
		if name.String() == Placeholder || isPortVisible(name.String()) {
			return name
		}
		hasChanged = true
		return protoreflect.ValueOfString(Placeholder)
	}
	walkMessages(root, func(message protoreflect.Message) {
		if len(message.GetUnknown()) > 0 {
			message.SetUnknown(nil)
			hasChanged = true
		}
		for field, value := range message.Range {
			switch class := getFieldClass(field); {
			case class == unclassifiedField:
				message.Clear(field)
				hasChanged = true
			case class == portField && field.IsList():
				for index := range value.List().Len() {
					value.List().Set(index, hidePort(value.List().Get(index)))
				}
			case class == portField:
				message.Set(field, hidePort(value))
			}
		}
	})
	return hasChanged
}
