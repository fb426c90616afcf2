package web

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/input/requesttext"
)

// apiName is what the form has in place of a name in an error of the API or of requesttext.
type apiName struct {
	// input is the one to mark if the error begins with the name.
	input, text string
}

var apiNames = listAPINames()

func listAPINames() map[string]apiName {
	names := map[string]apiName{
		"flow": {"flow", "“Flow”"}, "filter": {"tcp_flags", "“TCP flags” or “Packet size”"},
		"flow.protocol": {"flow", "the flow's protocol"}, "flow.source_address": {"flow", "the flow's source address"},
		"source_address": {"flow", "source address"}, "destination_address": {"flow", "destination address"},
		"source_port": {"flow", "source port"}, "destination_port": {"flow", "destination port"},
		"both_directions": {"direction", "“Forward and reply”"}, "forward_only": {"direction", "“Forward only”"},
	}
	for _, field := range requesttext.Fields {
		if label, _, _ := strings.Cut(field.Label, ":"); label != "" {
			names[field.Name] = apiName{field.Name, "“" + label + "”"}
		}
	}
	names["marks_per_second"], names["directions"] = names["rate"], names["direction"]
	return names
}

var (
	// errorToken matches a quoted value, which is the user's text, or a possible name.
	errorToken = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[\w-]+(?:\.[\w-]+)*`)
	// errorSubject matches the name of the field that an error is about.
	errorSubject = regexp.MustCompile(`^([\w.]+)(?: is | has |: )`)
)

// refuse is fail for an error that the form's values have caused. It words that with the form's labels, and marks the input
// that it names, or else defaultInput.
func (p *formPage) refuse(err error, defaultInput string) int {
	status := p.fail(err)
	if code := connect.CodeOf(err); code != connect.CodeInvalidArgument && code != connect.CodeFailedPrecondition {
		return status
	}
	var subject apiName
	if match := errorSubject.FindStringSubmatch(p.Error); match != nil && apiNames[match[1]].input != "" {
		subject, p.Error = apiNames[match[1]], p.Error[len(match[1]):]
	}
	p.InvalidInput = cmp.Or(subject.input, defaultInput)
	p.Error = subject.text + errorToken.ReplaceAllStringFunc(p.Error, func(token string) string {
		if name, isKnown := apiNames[token]; isKnown && strings.ContainsAny(token, "_.") {
			return name.text
		} else if slices.Contains([]string{"vm", "nic"}, token) {
			return strings.ToUpper(token)
		}
		return token
	})
	return status
}
