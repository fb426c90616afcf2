// Package requesttext builds trace requests from text fields, such as a batch file's row or the web page's form.
package requesttext

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/input/flowtext"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// FieldNames are the fields that Parse reads. The flow is given by flow, or by the five fields after it.
var FieldNames = []string{
	"vm", "nic", "flow", "protocol", "source_address", "source_port", "destination_address", "destination_port",
	"direction", "probe", "packet_cap", "rate", "window", "deadline", "note", "tenant", "network", "tcp_flags", "packet_size", "wait_for_loss",
}

// integerFieldNames are the fields in which a spreadsheet or a data frame may write an integer as 10.0.
var integerFieldNames = []string{"protocol", "source_port", "destination_port", "probe", "packet_cap", "packet_size", "wait_for_loss"}

// zeroFractionPattern leaves out 1.000, whose point may separate thousands.
var zeroFractionPattern = regexp.MustCompile(`^(\d+)[.,]00?$`)

// thousandsPattern matches a number whose point may be a decimal point or a thousands separator.
var thousandsPattern = regexp.MustCompile(`^[1-9]\d{0,2}\.\d{3}$`)

// DirectionsByName holds the values of the field direction.
var DirectionsByName = map[string]pb.Directions{"both": pb.Directions_both_directions, "forward": pb.Directions_forward_only}

// Parse returns the request that fields describe, and the notices of SetSelection. An empty field keeps its value
// from defaults.
func Parse(fields map[string]string, defaults *pb.TraceRequest) (request *pb.TraceRequest, notices []string, err error) {
	for _, name := range FieldNames {
		if !utf8.ValidString(fields[name]) {
			return nil, nil, fmt.Errorf("%s is %.60q, expected text in UTF-8", name, fields[name])
		}
	}
	fields = maps.Clone(fields)
	for _, name := range integerFieldNames {
		if match := zeroFractionPattern.FindStringSubmatch(fields[name]); match != nil {
			fields[name] = match[1]
		}
	}
	request = proto.CloneOf(defaults)
	request.Vm, request.Nic, request.Note = fields["vm"], fields["nic"], cmp.Or(fields["note"], request.GetNote())
	request.Tenant, request.Network = cmp.Or(fields["tenant"], request.GetTenant()), cmp.Or(fields["network"], request.GetNetwork())
	pasted, err := parseFlow(fields)
	if err == nil {
		notices, err = SetSelection(request, pasted, fields["tcp_flags"], fields["packet_size"])
	}
	if err := cmp.Or(err, parseOptions(fields, request)); err != nil {
		return nil, nil, err
	}
	return request, notices, nil
}

// SetSelection sets the flow and the filter of request. Each of the two conditions is the first that is given of
// tcpFlags or packetSize, that of pasted, and that of request. The notices say what of pasted does not apply.
func SetSelection(request *pb.TraceRequest, pasted flowtext.Result, tcpFlags, packetSize string) (notices []string, err error) {
	pastedFlags, pastedSize := explain.FormatTCPFlags(pasted.Filter), explain.FormatSizeBounds(pasted.Filter)
	request.Flow = pasted.Selector.Proto()
	if request.Filter, err = flowtext.OverrideFilter(request.GetFilter(), cmp.Or(tcpFlags, pastedFlags), cmp.Or(packetSize, pastedSize)); err != nil {
		return nil, err
	}
	notices = pasted.Notices
	if pastedFlags != "" && pastedFlags != explain.FormatTCPFlags(request.GetFilter()) {
		notices = append(notices, fmt.Sprintf("The TCP flags %q replace the pasted condition, %s.", tcpFlags, pastedFlags))
	}
	if pastedSize != "" && pastedSize != explain.FormatSizeBounds(request.GetFilter()) {
		notices = append(notices, fmt.Sprintf("The packet size %q replaces the pasted condition, %s.", packetSize, pastedSize))
	}
	return notices, nil
}

// Format is the inverse of Parse. It leaves out the fields that request does not set.
func Format(request *pb.TraceRequest) map[string]string {
	fields := formatKeyFields(request)
	maps.DeleteFunc(fields, func(name, value string) bool { return unsetValues[name] == value })
	if thousandsPattern.MatchString(fields["rate"]) {
		fields["rate"] += "0" // Parse refuses 1.125 as ambiguous.
	}
	return fields
}

// unsetValues holds what formatKeyFields gives for an unset field, where that is not "".
var unsetValues = map[string]string{"probe": "false", "packet_cap": "0", "rate": "0", "window": "0s", "deadline": "0s"}

// formatKeyFields returns the input of DeriveKey. It must stay the same for a request, so a new field is absent if unset.
func formatKeyFields(request *pb.TraceRequest) map[string]string {
	fields := map[string]string{
		"tenant": request.GetTenant(), "network": request.GetNetwork(),
		"tcp_flags": explain.FormatTCPFlags(request.GetFilter()), "packet_size": explain.FormatSizeBounds(request.GetFilter()),
	}
	maps.DeleteFunc(fields, func(_, value string) bool { return value == "" })
	maps.Copy(fields, map[string]string{
		"vm": request.GetVm(), "nic": request.GetNic(), "flow": explain.FormatFlow(request.GetFlow()), "note": request.GetNote(),
		"probe": strconv.FormatBool(request.GetProbe()), "packet_cap": fmt.Sprint(request.GetPacketCap()), "rate": fmt.Sprint(request.GetMarksPerSecond()),
		"window": request.GetWindow().AsDuration().String(), "deadline": request.GetDeadline().AsDuration().String(),
	})
	if request.GetWaitForLoss() {
		fields["wait_for_loss"] = "true"
	}
	for name, directions := range DirectionsByName {
		if directions == request.GetDirections() {
			fields["direction"] = name
		}
	}
	return fields
}

// DeriveKey returns an idempotency key that is the same exactly if scope and request are.
func DeriveKey(scope string, request *pb.TraceRequest) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", scope, formatKeyFields(request))) // fmt sorts the keys of a map.
	return fmt.Sprintf("%x", digest[:16])
}

func parseFlow(fields map[string]string) (flowtext.Result, error) {
	text, err := GetFlowText(fields)
	if err != nil {
		return flowtext.Result{}, err
	}
	return flowtext.Parse(text)
}

// GetFlowText returns the field flow, or the same as a text if fields give it by its protocol, addresses and ports.
func GetFlowText(fields map[string]string) (string, error) {
	var keyed []string
	for _, name := range []string{"protocol", "source_address", "source_port", "destination_address", "destination_port"} {
		if strings.ContainsFunc(fields[name], isSeparator) {
			return "", fmt.Errorf("%s is %q, expected one value in ASCII, without spaces or separators", name, fields[name])
		}
		if fields[name] != "" {
			keyed = append(keyed, name+"="+fields[name])
		}
	}
	if fields["flow"] != "" && len(keyed) > 0 {
		return "", fmt.Errorf("the request has both flow and %s, expected one or the other", keyed[0])
	}
	return fields["flow"] + strings.Join(keyed, " "), nil
}

// isSeparator reports whether flowtext.Parse may end a value at character, and then ignore the rest.
func isSeparator(character rune) bool {
	return character > unicode.MaxASCII || !unicode.IsLetter(character) && !unicode.IsDigit(character) && !strings.ContainsRune(".:/*-_%[]", character)
}

var booleansByName = map[string]bool{"true": true, "yes": true, "y": true, "1": true, "false": false, "no": false, "n": false, "0": false}

// NormalizeChoices rewrites the fields that have a fixed set of values as Format gives them, and refuses any other value.
func NormalizeChoices(fields map[string]string) error {
	choices, request := map[string]string{"direction": fields["direction"], "probe": fields["probe"], "wait_for_loss": fields["wait_for_loss"]}, &pb.TraceRequest{}
	if err := parseOptions(choices, request); err != nil {
		return err
	}
	formatted := Format(request)
	for name := range choices {
		fields[name] = formatted[name]
	}
	return nil
}

func parseOptions(fields map[string]string, request *pb.TraceRequest) error {
	for _, option := range []struct {
		name, expectation string
		parse             func(text string) (isValid bool)
	}{
		{"direction", "both or forward", func(text string) (isValid bool) {
			request.Directions, isValid = DirectionsByName[text]
			return isValid
		}},
		{"probe", "true or false", func(text string) (isValid bool) {
			request.Probe, isValid = booleansByName[text]
			return isValid
		}},
		{"wait_for_loss", "true or false", func(text string) (isValid bool) {
			request.WaitForLoss, isValid = booleansByName[text]
			return isValid
		}},
		{"packet_cap", "a whole number above 0, without a thousands separator", func(text string) bool {
			packetCap, err := strconv.ParseUint(text, 10, 32)
			request.PacketCap = uint32(packetCap)
			return err == nil && packetCap > 0
		}},
		{"rate", "a number above 0, with a decimal point and no thousands separator; for 1.000 write 1 or 1000", func(text string) bool {
			rate, err := strconv.ParseFloat(text, 64)
			request.MarksPerSecond = rate
			return err == nil && rate > 0 && !math.IsInf(rate, 0) && !thousandsPattern.MatchString(text)
		}},
		{"window", "a duration such as 30s", func(text string) bool { return parseDuration(text, &request.Window) }},
		{"deadline", "a duration such as 5m", func(text string) bool { return parseDuration(text, &request.Deadline) }},
	} {
		if text := fields[option.name]; text != "" && !option.parse(strings.ToLower(text)) {
			return fmt.Errorf("%s is %.60q, expected %s", option.name, text, option.expectation)
		}
	}
	return nil
}

func parseDuration(text string, target **durationpb.Duration) bool {
	duration, err := ParseDuration("duration", text)
	*target = durationpb.New(duration)
	return err == nil && duration > 0
}
