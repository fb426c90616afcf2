package flowtext

import (
	"regexp"
	"strings"

	"github.com/curiocloud/hoptrace/flow"
)

var (
	echoName = regexp.MustCompile(`echo[- ]?(?:\(ping\) )?(?:request|reply)`)
	// replySignature matches the first answer of a connection in tcpdump, Wireshark, Hubble and netfilter's log.
	replySignature = regexp.MustCompile(`flags \[s[ew]*\.[ew]*\]|\bsyn[, ]+ack\b|\back syn\b|echo[- ]?(?:\(ping\) )?reply|\btype=(?:0|129)\b|query response|: +\d+[*|$-]* +(?:\w+[*|$-]* +)?\d+/\d+/\d+`)
	// requestSignature matches the packet that opens a connection, unless replySignature does.
	requestSignature = regexp.MustCompile(`flags \[s[ew]*\]|\bsyn(?:[ ,)\]]|$)|echo[- ]?(?:\(ping\) )?request|\btype=(?:8|128)\b|standard query|: +\d+[+%]* +(?:\[\w+\] +)?\w+\? `)
)

func reverseSelector(selector flow.Selector) flow.Selector {
	selector.Source, selector.Destination = selector.Destination, selector.Source
	selector.SourcePort, selector.DestinationPort = selector.DestinationPort, selector.SourcePort
	return selector
}

// mergeReadings returns the one flow of readings, which has an element for each of tuples. A request and its replies
// are one flow, in the direction of the request.
func mergeReadings(line string, tuples []tuple, readings []Result) (Result, error) {
	first, hasBothDirections := readings[0], false
	for _, reading := range readings[1:] {
		switch reading.Selector {
		case first.Selector:
		case reverseSelector(first.Selector):
			hasBothDirections = true
		default:
			return Result{}, refuse("the text holds more than one flow, such as %q and %q: keep only the one to trace", first.Selector, reading.Selector)
		}
	}
	if !hasBothDirections {
		return first, nil
	}
	for index, text := range splitAtTuples(line, tuples) {
		reading := readings[index]
		switch {
		case replySignature.MatchString(text):
			reading.Selector = reverseSelector(reading.Selector)
			return reading, nil
		case requestSignature.MatchString(text):
			return reading, nil
		}
	}
	first.Notices = append(first.Notices, "The text has both directions of one flow, and does not say which end opened it. The flow is read as "+first.Selector.String()+".")
	return first, nil
}

// splitAtTuples returns, for each of tuples, the part of line from its addresses up to those of the next. It returns
// nil if line does not have them in that order.
func splitAtTuples(line string, tuples []tuple) (parts []string) {
	var starts []int
	searchStart := 0
	for _, found := range tuples {
		source, _ := splitEndpoint(found.source)
		destination, _ := splitEndpoint(found.destination)
		sourceIndex, destinationIndex := strings.Index(line[searchStart:], source), strings.Index(line[searchStart:], destination)
		if sourceIndex < 0 || destinationIndex < 0 {
			return nil
		}
		starts = append(starts, searchStart+min(sourceIndex, destinationIndex))
		searchStart += max(sourceIndex+len(source), destinationIndex+len(destination))
	}
	for index, end := range append(starts[1:], len(line)) {
		parts = append(parts, line[starts[index]:end])
	}
	return parts
}
