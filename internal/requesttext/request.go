// Package requesttext builds trace requests from text fields, such as a batch file's row or the web page's form.
package requesttext

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/explain"
	"github.com/curiocloud/hoptrace/internal/flowtext"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// FieldNames are the fields that Parse reads. The flow is given by flow, or by the five fields after it.
var FieldNames = []string{
	"vm", "nic", "flow", "protocol", "source_address", "source_port", "destination_address", "destination_port",
	"direction", "probe", "packet_cap", "rate", "window", "deadline", "note",
}

// integerFieldNames are the fields in which a spreadsheet or a data frame may write an integer as 10.0.
var integerFieldNames = []string{"protocol", "source_port", "destination_port", "probe", "packet_cap"}

// zeroFractionPattern leaves out 1.000, whose point may separate thousands.
var zeroFractionPattern = regexp.MustCompile(`^(\d+)[.,]00?$`)

// DirectionsByName holds the values of the field direction.
var DirectionsByName = map[string]pb.Directions{"both": pb.Directions_both_directions, "forward": pb.Directions_forward_only}

// Parse returns the request that fields describe. An empty field keeps its value from defaults.
func Parse(fields map[string]string, defaults *pb.TraceRequest) (*pb.TraceRequest, error) {
	for _, name := range FieldNames {
		if !utf8.ValidString(fields[name]) {
			return nil, fmt.Errorf("%s is %.60q, expected text in UTF-8", name, fields[name])
		}
	}
	fields = maps.Clone(fields)
	for _, name := range integerFieldNames {
		if match := zeroFractionPattern.FindStringSubmatch(fields[name]); match != nil {
			fields[name] = match[1]
		}
	}
	request := proto.CloneOf(defaults)
	if err := cmp.Or(parseTarget(fields, request), parseOptions(fields, request)); err != nil {
		return nil, err
	}
	return request, nil
}

// Format is the inverse of Parse, for a request whose defaults are filled in.
func Format(request *pb.TraceRequest) map[string]string {
	fields := map[string]string{
		"vm": request.GetVm(), "nic": request.GetNic(), "flow": explain.FormatFlow(request.GetFlow()), "note": request.GetNote(),
		"probe": strconv.FormatBool(request.GetProbe()), "packet_cap": fmt.Sprint(request.GetPacketCap()), "rate": fmt.Sprint(request.GetMarksPerSecond()),
		"window": request.GetWindow().AsDuration().String(), "deadline": request.GetDeadline().AsDuration().String(),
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
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", scope, Format(request))) // fmt sorts the keys of a map.
	return fmt.Sprintf("%x", digest[:16])
}

// ParseSince reads an age such as "2h", a UTC date or time, or an RFC 3339 time.
func ParseSince(text string, now time.Time) (time.Time, error) {
	if age, err := time.ParseDuration(text); err == nil && age >= 0 {
		return now.Add(-age), nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly, time.DateTime, time.DateTime + " UTC"} {
		if instant, err := time.Parse(layout, text); err == nil {
			return instant, nil
		}
	}
	return time.Time{}, fmt.Errorf("since is %q, expected a duration such as 2h, a date such as 2027-01-31, or an RFC 3339 time", text)
}

func parseTarget(fields map[string]string, request *pb.TraceRequest) error {
	request.Vm, request.Nic, request.Note = fields["vm"], fields["nic"], cmp.Or(fields["note"], request.GetNote())
	if request.GetVm() == "" {
		return errors.New("vm is empty")
	}
	var keyed []string
	for _, name := range []string{"protocol", "source_address", "source_port", "destination_address", "destination_port"} {
		if strings.ContainsFunc(fields[name], isSeparator) {
			return fmt.Errorf("%s is %q, expected one value in ASCII, without spaces or separators", name, fields[name])
		}
		if fields[name] != "" {
			keyed = append(keyed, name+"="+fields[name])
		}
	}
	if fields["flow"] != "" && len(keyed) > 0 {
		return fmt.Errorf("the request has both flow and %s, expected one or the other", keyed[0])
	}
	selector, err := flowtext.Parse(fields["flow"] + strings.Join(keyed, " "))
	request.Flow = selector.Proto()
	return err
}

// isSeparator reports whether flowtext.Parse may end a value at character, and then ignore the rest.
func isSeparator(character rune) bool {
	return character > unicode.MaxASCII || !unicode.IsLetter(character) && !unicode.IsDigit(character) && !strings.ContainsRune(".:/*-_%[]", character)
}

var booleansByName = map[string]bool{"true": true, "yes": true, "y": true, "1": true, "false": false, "no": false, "n": false, "0": false}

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
		{"packet_cap", "a whole number above 0, without a thousands separator", func(text string) bool {
			packetCap, err := strconv.ParseUint(text, 10, 32)
			request.PacketCap = uint32(packetCap)
			return err == nil && packetCap > 0
		}},
		{"rate", "a number above 0, with a decimal point", func(text string) bool {
			rate, err := strconv.ParseFloat(text, 64)
			request.MarksPerSecond = rate
			return err == nil && rate > 0 && !math.IsInf(rate, 0)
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
	duration, err := time.ParseDuration(strings.ReplaceAll(text, " ", ""))
	*target = durationpb.New(duration)
	return err == nil && duration > 0
}
