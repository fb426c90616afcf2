package flowtext

import (
	"errors"
	"net/netip"
	"regexp"
	"strings"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const anyProtocolNotice = "The text names no protocol, so every protocol is traced."

var (
	errMissingProtocol = errors.New("the protocol is missing")
	// anyProtocol matches "any" as the value of a protocol's key, or before both ends.
	anyProtocol = regexp.MustCompile(`(\bproto(?:col)?"? ?[=:] ?"?)any\b|^any( +[^-<> ]+ *(?:->|<-|>))`)
	// loneEndpoint matches a line of one word, which may follow a protocol.
	loneEndpoint = regexp.MustCompile(`^(?:([a-z][a-z0-9-]*) +)?([^ <>=,]+)$`)
)

// Proto returns the flow of a request for r.
func (r Result) Proto() *pb.Flow {
	message := r.Selector.Proto()
	if r.IsEndpointOnly {
		message.SourceAddress = ""
	}
	return message
}

// parseEndpointOrLine parses a text of one line, which may have only one end.
func parseEndpointOrLine(line string) (Result, error) {
	if match := loneEndpoint.FindStringSubmatch(line); match != nil && isEndpoint(match[2]) && (match[1] == "" || isProtocolOrAny(match[1])) {
		if address, _ := splitEndpoint(match[2]); isSingleAddress(address) {
			result, err := parseWithAnyProtocol([]string{strings.TrimSpace(match[1] + " * -> " + match[2])})
			return Result{Selector: result.Selector, IsEndpointOnly: true}, err
		}
	}
	return parseWithAnyProtocol([]string{line})
}

// parseWithAnyProtocol is parseLines for text whose protocol may be "any" or absent. SCTP then stands for it: that has ports,
// and no other rule depends on it.
func parseWithAnyProtocol(lines []string) (Result, error) {
	isAny := false
	for index, line := range lines {
		lines[index] = anyProtocol.ReplaceAllString(line, "${1}sctp${2}")
		isAny = isAny || lines[index] != line
	}
	result, err := parseLines(lines, "")
	if errors.Is(err, errMissingProtocol) {
		result, err = parseLines(lines, conditionSeparator+"sctp")
		isAny, result.Notices = true, append(result.Notices, anyProtocolNotice)
	}
	if isAny && result.Selector.Protocol == flow.SCTP {
		placeholderText := result.Selector.String()
		result.Selector.Protocol, result.Selector.IsAnyProtocol = 0, true
		for index, notice := range result.Notices {
			result.Notices[index] = strings.ReplaceAll(notice, placeholderText, result.Selector.String())
		}
	}
	return result, err
}

func isProtocolOrAny(word string) bool {
	_, err := parseProtocol(word)
	return err == nil || word == flow.AnyProtocolName
}

func isSingleAddress(text string) bool {
	_, err := netip.ParseAddr(text)
	return err == nil
}
