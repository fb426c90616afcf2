package flowtext

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/curiocloud/hoptrace/flow"
)

const endpointSyntax = `\[?[\da-f]*[.:][\da-f]*[.:][^\s,"]*`

var (
	// fixedFormat matches output whose every field has a known meaning: tcpdump, a flow log, conntrack, a socket table, Hubble and nftables.
	fixedFormat = regexp.MustCompile(`\bip6? +(?:\(.*\) +)?\S+ > \S+:| > \S+: +(?:flags \[|udp,|icmp|sctp|\d+[+%*|$-]* +\S*[?/])|` +
		endpointSyntax + `[ ,]+` + endpointSyntax + `[ ,]+\d+[ ,]+\d+[ ,]+\d+[ ,]+\d+|` +
		`\b[a-z][\w-]* +\d+ +\d+ +` + endpointSyntax + ` +` + endpointSyntax + `|` +
		` (?:dropped|forwarded|denied|allowed|audited|traced|translated) \((?:tcp flags:|(?:tcp|udp|sctp)\)|icmpv[46] |http/|dns )|` +
		conntrackHeader.String() + `|` + conntrackMarkers.String() + `|` + tracedPacket.String())
	// capturedRow matches the frame number and time that begin a row of tshark or Wireshark.
	capturedRow = regexp.MustCompile(`^"?\d+"?[ ,]+"?\d+\.\d+"?[ ,]`)
	// neutralValue matches a time, a date, a process ID, and a key with a value. Group 1 is that key.
	neutralValue = regexp.MustCompile(`\b\d{4}[-/]\d\d[-/]\d\d(?:t\S*)?|(?:^|[ "\[(])\d\d?:\d\d:\d\d(?:[.,]\d+)?(?: ?[+-]\d\d:?\d\d)?\b|` +
		`\b(?:\d\d?[ /])?(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[ /]+\d+(?: \d{4}\b)?|[a-z]\[\d+\]|` +
		`(?:^|[ (])\d\d?:\d\d ?(?:[ap]m|z|utc|[a-z]{1,3}t)\b|\b(?:at|since|around) \d\d?:\d\d(?:[ ,;)]|$)|` +
		`([a-z][\w.-]*)(?:"? *[:=] *"?|\()\d+(?:[^\s\d.:]|[.:]?(?: |$))`)
	// quantityPattern matches a number with its unit. It is a port all the same if group 1 or 2 matches: it then follows the name of a
	// port or a protocol, or continues a list, or is followed by "times out".
	quantityPattern = regexp.MustCompile(`(\b(?:[sd]?ports?[ :=]+|(?:tcp|udp|sctp)[/:])|[:.]\d+[,;/&+|-])?\b\d+(?:\.\d+)? ?` +
		`(?:(times out\b)|(?:ms|s|secs?|seconds?|mins?|minutes?|h|hours?|days?|bytes|packets?|times)\b|%(?:[ ,;)]|$))`)
	// portKeyPattern matches a word that names a transport port, unless otherPortKey does: that is a switch's port, or another word.
	portKeyPattern = regexp.MustCompile(`(?:ports?|^[sd]pts?|^service|^svc)$`)
	otherPortKey   = regexp.MustCompile(`(?:^|[._-])(?:in|out|of|input|output|v|trans|sup|re|ex|im)_?ports?$`)
	// itemPattern splits a line into addresses with their ports, words, numbers and the punctuation of a list.
	itemPattern = regexp.MustCompile(`\[?(?:\d+\.[\d*]+\.[\d*]+\.[\d*]+|[\da-f]*:[\da-f]*:(?:[\da-f:.]*[\da-f:])?)(?:%[\w-]+)?(?:/[\d.]+)?\]?(?:/\d+)?(?:[:.#][a-z\d*][\w*-]*)?|` +
		`\*[:.#]\w+|[<=-]*>|[a-z_][\w.-]*\w|[a-z]|\d+(?:[a-z_]\w*|(?:\.\d+)+)?|\.\.|[,;&+/|-]`)
	listSeparators = []string{",", ";", "&", "+", "/", "|", "-", "..", "and", "or", "also", "plus", "through", "thru"}
	// openBounds end a range, as in "1024 and above".
	openBounds = []string{"above", "higher", "up", "upwards", "greater", "below", "lower", "less"}
)

// errDetachedPort is no refusalError, because a line break may have separated the port from its address.
var errDetachedPort = errors.New("the text has a port that is not at an address")

// usage finds the values of a line that are not part of its flow. Every port and address must be used, be explained by a recognized
// format, or be reported: a text that names two ports must not be traced for one of them, nor one with a port for any.
type usage struct {
	selector flow.Selector
	items    []string
	// firstIndex and lastIndex are those of the first and the last address of the flow in items.
	firstIndex, lastIndex int
	isCaptured            bool
}

// describeUnusedValues returns a refusal if line has a further port or address of the flow, and otherwise a notice on those that it
// may have, or "".
func describeUnusedValues(line string, selector flow.Selector) (string, error) {
	if fixedFormat.MatchString(line) {
		return "", nil
	}
	u := usage{selector: selector, firstIndex: -1, isCaptured: capturedRow.MatchString(line)}
	u.items = itemPattern.FindAllString(removeQuantities(neutralValue.ReplaceAllStringFunc(line, removeUnlessPort)), -1)
	for index, item := range u.items {
		if u.isUsedAddress(item) {
			if u.lastIndex = index; u.firstIndex < 0 {
				u.firstIndex = index
			}
		}
	}
	var ignored []string
	for index, item := range u.items {
		isReported, err := u.checkItem(index)
		if err != nil {
			return "", err
		}
		if isReported && !slices.Contains(ignored, item) {
			ignored = append(ignored, item)
		}
	}
	if len(ignored) == 0 {
		return "", nil
	}
	return fmt.Sprintf("The flow is read as %s. Ignored: %.*s", selector, maxIgnoredTextLength, strings.Join(ignored, "; ")), nil
}

func removeUnlessPort(text string) string {
	if key := neutralValue.FindStringSubmatch(text)[1]; isPortKey(key) || isProtocolName(key) || isDirection(key) {
		return text
	}
	return " x "
}

func removeQuantities(line string) string {
	var kept strings.Builder
	start := 0
	for _, span := range quantityPattern.FindAllStringSubmatchIndex(line, -1) {
		// After a dot or a colon, the number ends an address.
		endsAddress := strings.HasSuffix(line[:span[0]], ".") || strings.HasSuffix(line[:span[0]], ":")
		if isPort := span[2] >= 0 || span[4] >= 0; !isPort && !endsAddress {
			kept.WriteString(line[start:span[0]] + " x ")
			start = span[1]
		}
	}
	return kept.String() + line[start:]
}

func isPortKey(word string) bool {
	return portKeyPattern.MatchString(word) && !otherPortKey.MatchString(word)
}

func isProtocolName(word string) bool {
	_, err := parseProtocol(word)
	return err == nil && !isNumber(word)
}

func isDirection(word string) bool {
	target := fieldsByKey[keyPunctuation.Replace(word)]
	return target != noField && target != protocolField
}

func (u *usage) isUsedAddress(item string) bool {
	if !isEndpoint(item) {
		return isWildcard(item)
	}
	host, _ := splitEndpoint(trimPunctuation(item))
	host, _, _ = strings.Cut(host, "/")
	if shorter, _, mayHavePort := splitLastGroup(host); mayHavePort && u.isUsedAddress(shorter) {
		return true
	}
	address, err := netip.ParseAddr(host)
	return err == nil && slices.ContainsFunc([]netip.Prefix{u.selector.Source, u.selector.Destination}, func(prefix netip.Prefix) bool {
		return prefix.Contains(address.Unmap()) && (prefix.Bits() > 0 || address.IsUnspecified())
	})
}

// parseItemPort returns the port that item gives as a number or as a service's name, or 0.
func parseItemPort(item string) uint16 {
	if isNumber(item) {
		port, _ := strconv.ParseUint(item, 10, 32)
		return uint16(min(port, 1<<16))
	}
	if item[0] < 'a' || item == "null" || isProtocolName(item) || isDirection(item) {
		return 0
	}
	// An unknown name gives 0. The C library would read the table of services again for each word.
	port, _ := (&net.Resolver{PreferGo: true}).LookupPort(context.Background(), "", item)
	return uint16(port)
}

func (u *usage) isUsedPort(port uint16) bool {
	return port != 0 && (port == u.selector.SourcePort || port == u.selector.DestinationPort)
}

// findNeighbor returns the nearest item from index on, in steps of step, that is no separator, and whether a separator came before it.
func (u *usage) findNeighbor(index, step int) (item string, isListed bool) {
	for index += step; index >= 0 && index < len(u.items); index += step {
		if !slices.Contains(listSeparators, u.items[index]) {
			return u.items[index], isListed
		}
		isListed = true
	}
	return "", false
}

// checkItem reports whether a notice must name the item at index.
func (u *usage) checkItem(index int) (isReported bool, err error) {
	item := u.items[index]
	if slices.Contains(listSeparators, item) {
		return false, nil
	}
	previous, followsSeparator := u.findNeighbor(index, -1)
	next, precedesSeparator := u.findNeighbor(index, 1)
	if isEndpoint(item) {
		_, portText := splitEndpoint(trimPunctuation(item))
		if u.isUsedAddress(item) && (portText == "" || portText == "*" || parseItemPort(portText) == 0 || u.isUsedPort(parseItemPort(portText))) {
			return false, nil
		}
		if (followsSeparator && u.isUsedAddress(previous)) || (precedesSeparator && u.isUsedAddress(next)) {
			return false, refuse("the text lists %q beside the flow %q, expected one flow: trace each by itself, or give a prefix or *", item, u.selector)
		}
		// A log's prefix may have the address of its host.
		return index > u.firstIndex, nil
	}
	lacksPort := u.selector.DestinationPort == 0 && u.selector.Protocol.HasPorts()
	followsPort := isEndpoint(previous) && hasPort(trimPunctuation(previous)) || previous != "" && u.isUsedPort(parseItemPort(previous))
	isCalledPort := isPortKey(previous) || (!u.isCaptured && (isProtocolName(previous) || (isProtocolName(next) && precedesSeparator)))
	if followsPort && followsSeparator && slices.Contains(openBounds, item) && (u.items[index-1] == "and" || u.items[index-1] == "or") {
		return false, refuse("%q is a range of ports, expected one port or *", previous+" "+u.items[index-1]+" "+item)
	}
	// The name of a service is also an ordinary word.
	if !isNumber(item) && !lacksPort && !isPortKey(previous) && (!followsPort || !followsSeparator) {
		return false, nil
	}
	port := parseItemPort(item)
	switch {
	case port == 0 || u.isUsedPort(port) || (item == strconv.Itoa(int(u.selector.Protocol)) && !isCalledPort):
		return false, nil
	case u.isCaptured:
		return lacksPort && index > u.lastIndex, nil
	case followsPort && followsSeparator && isNumber(item) && index > u.firstIndex:
		end, previousPort := "destination", previous
		if isEndpoint(previous) {
			_, previousPort = splitEndpoint(trimPunctuation(previous))
		}
		if parseItemPort(previousPort) != u.selector.DestinationPort {
			end = "source"
		}
		return false, refuse("%s port is %q, expected one port or *: trace each port by itself", end, previousPort+","+item)
	case lacksPort && (isCalledPort || (isNumber(item) && u.isUsedAddress(previous))):
		return false, fmt.Errorf("%w: it has %q; write the flow as in %s", errDetachedPort, item, example)
	}
	return isCalledPort || lacksPort || index > u.firstIndex, nil
}
