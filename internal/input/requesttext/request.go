// Package requesttext builds trace requests from text fields, such as a batch file's row or the web page's form.
package requesttext

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"strings"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/input/flowtext"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Parse returns the request that fields describe, and the notices of SetSelection. An empty field other than vm and nic keeps
// its value from defaults.
func Parse(fields map[string]string, defaults *pb.TraceRequest) (request *pb.TraceRequest, notices []string, err error) {
	fields = maps.Clone(fields)
	for _, field := range Fields {
		text := fields[field.Name]
		if !utf8.ValidString(text) {
			return nil, nil, fmt.Errorf("%s is %.60q, expected text in UTF-8", field.Name, text)
		}
		if text != "" {
			fields[field.Name] = field.removeZeroFraction(text)
		}
	}
	request = proto.CloneOf(defaults)
	request.Vm, request.Nic = "", ""
	pasted, err := parseFlow(fields)
	if err == nil {
		notices, err = SetSelection(request, pasted, fields["tcp_flags"], fields["packet_size"])
	}
	if err := cmp.Or(err, parseValues(fields, request)); err != nil {
		return nil, nil, err
	}
	return request, notices, nil
}

// SetSelection sets the flow and the filter of request. Each of the two conditions is the first that is given of
// tcpFlags or packetSize, that of pasted, and that of request. The notices say what of pasted does not apply.
// The zero value of pasted gives no flow.
func SetSelection(request *pb.TraceRequest, pasted flowtext.Result, tcpFlags, packetSize string) (notices []string, err error) {
	pastedFlags, pastedSize := explain.FormatTCPFlags(pasted.Filter), explain.FormatSizeBounds(pasted.Filter)
	if request.Flow = nil; pasted.Selector.Source.IsValid() {
		request.Flow = pasted.Proto()
	}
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
	fields := formatSetFields(request)
	for _, field := range Fields {
		if field.GetKind() == KindNumber && thousandsPattern.MatchString(fields[field.Name]) {
			fields[field.Name] += "0" // Parse refuses 1.125 as ambiguous.
		}
	}
	return fields
}

func formatSetFields(request *pb.TraceRequest) map[string]string {
	fields := map[string]string{
		"flow": explain.FormatFlow(request.GetFlow()), "tcp_flags": explain.FormatTCPFlags(request.GetFilter()), "packet_size": explain.FormatSizeBounds(request.GetFilter()),
	}
	for _, field := range Fields {
		if field.GetTarget != nil {
			fields[field.Name] = field.formatValue(request)
		}
	}
	maps.DeleteFunc(fields, func(_, value string) bool { return value == "" })
	return fields
}

// unsetKeyFields are in the input of DeriveKey even if they are unset. A key must stay the same in every release, so
// no field may be added here.
var unsetKeyFields = map[string]string{"vm": "", "nic": "", "flow": "", "note": "", "probe": "false", "packet_cap": "0", "rate": "0", "window": "0s", "deadline": "0s"}

// DeriveKey returns an idempotency key that is the same exactly if scope and request are.
func DeriveKey(scope string, request *pb.TraceRequest) string {
	fields := maps.Clone(unsetKeyFields)
	maps.Copy(fields, formatSetFields(request))
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", scope, fields)) // fmt sorts the keys of a map.
	return fmt.Sprintf("%x", digest[:16])
}

// parseFlow returns the zero value if fields have a vm and no flow.
func parseFlow(fields map[string]string) (flowtext.Result, error) {
	text, err := GetFlowText(fields)
	if err != nil || text == "" && fields["vm"] != "" {
		return flowtext.Result{}, err
	}
	return flowtext.Parse(text)
}

var flowPartNames = ListFieldNames(func(field Field) bool { return field.isFlowPart })

// GetFlowText returns the field flow, or the same as a text if fields give it by its protocol, addresses and ports.
func GetFlowText(fields map[string]string) (string, error) {
	var keyed []string
	for _, name := range flowPartNames {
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

// NormalizeChoices rewrites the fields that have a fixed set of values as Format gives them, and refuses any other value.
func NormalizeChoices(fields map[string]string) error {
	request := &pb.TraceRequest{}
	for _, field := range Fields {
		if kind := field.GetKind(); kind != KindBoolean && kind != KindDirection {
			continue
		}
		if err := field.parseValue(fields[field.Name], request); err != nil {
			return err
		}
		fields[field.Name] = field.formatValue(request)
	}
	return nil
}

func parseValues(fields map[string]string, request *pb.TraceRequest) error {
	for _, field := range Fields {
		if err := field.parseValue(fields[field.Name], request); err != nil {
			return err
		}
	}
	return nil
}
