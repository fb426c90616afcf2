// Package flowtext finds the five-tuple, and conditions on TCP flags and size, in text pasted from a log, a packet capture or a filter.
package flowtext

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// MaxTextBytes is the longest text that Parse accepts.
const MaxTextBytes = 8 << 10

const (
	example = `"tcp 10.0.1.5:51514 -> 10.0.2.9:443"`
	// maxMixedBreakCount is the most line breaks for which every mix of "between tokens" and "inside a token" is tried.
	maxMixedBreakCount = 4
	minTerminalWidth   = 60
)

// Result is what a text says about the packets to trace.
type Result struct {
	Selector flow.Selector
	// IsEndpointOnly is set if the text has one address, perhaps with a port. That is the destination of Selector.
	IsEndpointOnly bool
	// Filter has the conditions of a filter or a rule, or is nil. The flags and the size of a logged packet are no conditions.
	Filter *pb.PacketFilter
	// Notices are sentences on what was ignored or interpreted. The user must see them.
	Notices []string
}

// refusalError reports text that was understood and cannot be traced. Joining its lines would only hide the cause.
type refusalError struct{ error }

func refuse(format string, values ...any) error { return refusalError{fmt.Errorf(format, values...)} }

// Parse returns the one flow that text describes. An error says what is missing, invalid or ambiguous.
func Parse(text string) (Result, error) {
	if len(text) > MaxTextBytes {
		return Result{}, fmt.Errorf("the flow text is too long, expected at most %d bytes: keep only the line with the flow", MaxTextBytes)
	}
	lines := strings.FieldsFunc(normalize(text), func(character rune) bool { return character == '\n' })
	if len(lines) == 0 {
		return Result{}, errors.New("the flow is empty, expected text such as " + example)
	}
	for index, line := range lines {
		lines[index] = removeTrailingComment(line)
	}
	if len(lines) == 1 {
		return parseEndpointOrLine(lines[0])
	}
	return parseWithAnyProtocol(lines)
}

// parseLines parses normalized text, to which it appends suffix. A line break may separate two tokens or split one.
func parseLines(lines []string, suffix string) (Result, error) {
	separated, err := parseLine(strings.Join(lines, " ") + suffix)
	if _, isRefusal := errors.AsType[refusalError](err); len(lines) == 1 || isRefusal && !isHardWrapped(lines) {
		return separated, err
	}
	var readings []Result
	if err == nil {
		readings = append(readings, separated)
	}
	for _, line := range listRejoinings(lines) {
		if reading, rejoinError := parseLine(line + suffix); rejoinError == nil && (reading.Selector.DestinationPort != 0 || !errors.Is(err, errDetachedPort)) {
			readings = append(readings, reading)
		}
	}
	if len(readings) == 0 {
		return Result{}, err
	}
	return chooseReading(readings, lines, suffix)
}

// listRejoinings returns the texts that result if some line breaks split a token.
func listRejoinings(lines []string) []string {
	// A break next to a space splits no token.
	var merged []string
	for index, line := range lines {
		if index > 0 && (strings.HasSuffix(lines[index-1], " ") || strings.HasPrefix(line, " ")) {
			merged[len(merged)-1] += line
		} else {
			merged = append(merged, line)
		}
	}
	lines = merged
	breakCount := len(lines) - 1
	if breakCount == 0 || breakCount > maxMixedBreakCount {
		return []string{strings.Join(lines, "")}
	}
	var texts []string
	for splitMask := 1; splitMask < 1<<breakCount; splitMask++ {
		text := lines[0]
		for index, line := range lines[1:] {
			if splitMask&(1<<index) == 0 {
				text += " "
			}
			text += line
		}
		texts = append(texts, text)
	}
	return texts
}

// isHardWrapped reports whether lines look like one line that a terminal cut at a fixed column.
func isHardWrapped(lines []string) bool {
	width, last := len(lines[0]), len(lines)-1
	if last == 1 && leadingNumber.MatchString(lines[1]) {
		return false // One break shows no fixed column, and a line of prose may begin with a number.
	}
	return width >= minTerminalWidth && len(lines[last]) < width &&
		!slices.ContainsFunc(lines[:last], func(line string) bool { return len(line) != width })
}

// chooseReading returns the first reading that agrees with all others and has the most ports and conditions. A wrong
// guess about a line break may hide one of those, but if it changes a value the text is ambiguous, unless a terminal
// wrapped it.
func chooseReading(readings []Result, lines []string, suffix string) (Result, error) {
	best := readings[0]
	for _, reading := range readings[1:] {
		switch {
		case refines(best, reading):
		case refines(reading, best):
			best = reading
		case isHardWrapped(lines):
			return parseLine(strings.Join(lines, "") + suffix)
		case reading.Selector == best.Selector:
			return Result{}, errors.New("a line break changes a condition on flags or size: put the filter on one line")
		default:
			return Result{}, fmt.Errorf("a line break makes the flow either %q or %q: put it on one line", best.Selector, reading.Selector)
		}
	}
	return best, nil
}

// refines reports whether specific equals general, apart from the ports, flags and bounds that general leaves open.
func refines(specific, general Result) bool {
	selector := general.Selector
	selector.SourcePort = cmp.Or(selector.SourcePort, specific.Selector.SourcePort)
	selector.DestinationPort = cmp.Or(selector.DestinationPort, specific.Selector.DestinationPort)
	narrow, wide := newCondition(specific.Filter), newCondition(general.Filter)
	return specific.Selector == selector && narrow.flagMask&wide.flagMask == wide.flagMask && narrow.flags&wide.flagMask == wide.flags &&
		(wide.minSize == 0 || wide.minSize == narrow.minSize) && (wide.maxSize == maxPacketSize || wide.maxSize == narrow.maxSize)
}

var (
	colorSequence = regexp.MustCompile(`\x1b\[[0-9;]*[mK]`)
	leadingNumber = regexp.MustCompile(`^\d+[.)%]? `)
	// quotePrefix matches the markers of a quoted mail or chat message.
	quotePrefix = regexp.MustCompile(`(?m)^(> ?)+`)
	spellings   = strings.NewReplacer(
		"\r\n", "\n", "\r", "\n", "\\\r\n", " ", "\\\n", " ", `\u003e`, ">", "&gt;", ">", "&lt;", "<", "&amp;", "&", `\"`, `"`,
		"→", "->", "⟶", "->", "⇒", "->", "➔", "->", "←", "<-", "↔", "<->", "–", "-", "—", "-", "−", "-", "：", ":", "“", `"`, "”", `"`)
)

// normalize returns text in lower case, with ASCII arrows, plain spaces and no invisible characters.
func normalize(text string) string {
	text = spellings.Replace(colorSequence.ReplaceAllString(text, ""))
	text = strings.TrimSpace(removeFrame(strings.Map(func(character rune) rune {
		switch {
		case character == '\n':
			return character
		case unicode.IsSpace(character):
			return ' '
		case unicode.Is(unicode.Cf, character):
			return -1
		}
		return unicode.ToLower(character)
	}, text)))
	if strings.HasPrefix(text, ">") {
		return quotePrefix.ReplaceAllString(text, "")
	}
	return text
}

// parseLine parses normalized text without line breaks.
func parseLine(line string) (Result, error) {
	line, hasTunnel := removeOuterHeaders(line)
	line, hasICMPError := replaceICMPErrors(line)
	line, maskNotice := applyMasks(removeToolArguments(removeRemarks(line)))
	line = completePortRanges(rewriteListedRule(line))
	conditions, notices, err := anyPacket, []string(nil), error(nil)
	if !tracedPacket.MatchString(line) {
		if line, conditions, notices, err = extractConditions(line); err != nil {
			return Result{}, err
		}
	}
	if conditions.flagMask != 0 {
		line += conditionSeparator + "tcp" // The condition may have been all that named the protocol.
	}
	result, err := parseTuple(line)
	_, isRefusal := errors.AsType[refusalError](err)
	switch {
	case err != nil && hasTunnel && !isRefusal:
		return Result{}, newTunnelError(err)
	case err != nil:
		return Result{}, err
	case conditions.flagMask != 0 && result.Selector.Protocol != flow.TCP:
		return Result{}, refuse("the filter has a condition on TCP flags, but its protocol is %s", result.Selector.Protocol)
	case hasTunnel:
		notices = append(notices, tunnelNotice)
	case describeTunnelPort(result.Selector) != "":
		notices = append(notices, describeTunnelPort(result.Selector))
	}
	if err := checkNotICMPError(line, result.Selector); err != nil {
		return Result{}, err
	}
	if hasICMPError {
		notices = append(notices, icmpErrorNotice)
	}
	if maskNotice != "" {
		notices = append(notices, maskNotice)
	}
	result.Filter, result.Notices = conditions.getFilter(), append(notices, result.Notices...)
	return result, nil
}

// parseTuple parses a line that has no conditions on flags or size.
func parseTuple(line string) (Result, error) {
	if strings.Contains(line, "/") {
		line = interfacePrefix.ReplaceAllString(line, " $1")
	}
	line = strings.ReplaceAll(line, " mask 255.", "/255.")
	keyed, unread, err := findKeyedTuples(line)
	if err != nil {
		return Result{}, err
	}
	tokens := splitTokens(line)
	tuples := findPositionalTuples(tokens)
	complete := slices.DeleteFunc(slices.Clone(keyed), isIncomplete)
	switch {
	case len(complete) > 0 && len(complete) < len(keyed):
		return Result{}, errors.New("the text gives an address or port more than once: keep only the flow to trace")
	case len(complete) > 0:
		tuples = slices.Concat(complete, slices.DeleteFunc(tuples, func(t tuple) bool { return !t.hasArrow }))
	case len(tuples) == 0:
		return Result{}, describeMissingAddress(keyed, tokens)
	case len(keyed) > 0:
		if index := slices.IndexFunc(keyed, func(t tuple) bool { return t.protocol != "" && t.protocol != keyed[0].protocol }); index >= 0 {
			return Result{}, refuse("the text gives the protocols %s and %s: keep only the flow to trace", keyed[0].protocol, keyed[index].protocol)
		}
		for index := range tuples {
			if err := tuples[index].checkKeyedAddresses(keyed); err != nil {
				return Result{}, err
			}
			tuples[index].fillFrom(keyed[0])
		}
	}
	protocols, readings := newLineProtocols(line), make([]Result, len(tuples))
	for index, found := range tuples {
		if readings[index], err = found.resolve(protocols); err != nil {
			return Result{}, err
		}
	}
	result, err := mergeReadings(line, tuples, readings)
	if err != nil {
		return Result{}, err
	}
	orientConnection(&result, line)
	notice, err := describeIgnoredConditions(line, unread, len(complete) > 0)
	if notice == "" && err == nil {
		notice, err = describeUnusedValues(line, result.Selector)
	}
	if notice != "" {
		result.Notices = append(result.Notices, notice)
	}
	return result, err
}

func describeMissingAddress(keyed []tuple, tokens []string) error {
	addresses := slices.Compact(slices.DeleteFunc(slices.Clone(tokens), func(token string) bool { return !isEndpoint(token) }))
	switch {
	case slices.Contains(tokens, "<->"):
		return errors.New(`"<->" does not say which end is the source: use "->", as in ` + example)
	case len(keyed) > 0 && keyed[0].source != "":
		return fmt.Errorf("the destination address is missing: the text gives only the source %q", keyed[0].source)
	case len(keyed) > 0 && keyed[0].destination != "":
		return fmt.Errorf("the source address is missing: the text gives only the destination %q", keyed[0].destination)
	case len(addresses) == 0:
		return errors.New("the source and destination IP addresses are missing (host names are not resolved), expected text such as " + example)
	case len(addresses) == 1:
		return fmt.Errorf("the source or destination address is missing: the text gives only %q, expected text such as %s", addresses[0], example)
	default:
		return fmt.Errorf("the text does not say which of %q and %q is the source: write it as %s", addresses[0], addresses[1], example)
	}
}
