package flowtext

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

var (
	tokenPattern = regexp.MustCompile(`<-+>|<=+>|[-=]*>|<[-=]*|[^\s,;|"'` + "`" + `(){}<>=]+`)
	// portSpelling matches a port that is set off from its address: "10.0.1.5 port 80" and "10.0.1.5(80)".
	portSpelling = regexp.MustCompile(`([0-9a-f\]:]*[.:][0-9a-f]+(?:/\d+)?\]?)(?:,? +port +(\d+|\*|any)|\((\d+)\))`)
	// protocolPrefix and protocolSuffix match a protocol that is joined to an address: "tcp://10.0.1.5", ":443/tcp".
	protocolPrefix = regexp.MustCompile(`(-*> *)?\b(tcp|udp|sctp|icmp)(?:://|[:/])(\d+\.|\[)`)
	protocolSuffix = regexp.MustCompile(`(:\d+)/(tcp|udp|sctp)\b`)
	// namedPort matches a port after the name of its service, as in tshark's "https(443)".
	namedPort    = regexp.MustCompile(`((?:^|[ ">]) ?)[a-z][\w-]*\((\d+)\)( *-*>| \[| len=|"|$)`)
	arrowPattern = regexp.MustCompile(`<-+>|<=+>|[-=]+>`)
	// annotatedEndpoint matches a source that a remark without an address follows, as in Hubble's "10.0.1.5:80 (ID:7) ->".
	annotatedEndpoint = regexp.MustCompile(`(\S) +([(\[][a-z][\w:=/ -]*[)\]]) *(<-|[-=]*>)`)
	// hubbleUnknownDirection matches the "<>" of a packet that may be a reply or not. Its source is still on the left.
	hubbleUnknownDirection = regexp.MustCompile(`<>( .* (?:dropped|forwarded|denied|allowed|audited|traced|translated|error) \()`)
	// interfacePrefix matches the interface before an address and its port: "outside:10.0.1.5/443".
	interfacePrefix = regexp.MustCompile(` [a-z][\w-]{3,}:(\d+\.\d+\.\d+\.\d+/\d+)`)
)

// splitTokens returns the words of line, with each arrow as "->", "<-" or "<->".
func splitTokens(line string) []string {
	// A pattern without a literal prefix takes up to 1 ms for 8 KiB, so a substring that it requires is searched first.
	if strings.Contains(line, "p:") || strings.Contains(line, "p/") {
		line = protocolPrefix.ReplaceAllStringFunc(line, func(text string) string {
			match := protocolPrefix.FindStringSubmatch(text)
			return cmp.Or(match[1], match[2]) + " " + match[3] // After an arrow, the protocol is only repeated.
		})
	}
	if strings.Contains(line, "<>") {
		line = hubbleUnknownDirection.ReplaceAllString(line, "->$1")
	}
	if strings.Contains(line, ") ") || strings.Contains(line, "] ") {
		line = annotatedEndpoint.ReplaceAllString(line, "$1 $3")
	}
	line = protocolSuffix.ReplaceAllString(line, "$1 $2")
	if capturedRow.MatchString(line) {
		line = namedPort.ReplaceAllString(line, "$1$2$3")
	}
	if strings.Contains(line, " port ") || strings.Contains(line, "(") {
		line = portSpelling.ReplaceAllString(line, "${1}#${2}${3}")
	}
	if strings.Contains(line, ">") {
		line = arrowPattern.ReplaceAllString(line, " $0 ")
	}
	tokens := tokenPattern.FindAllString(line, -1)
	for index, token := range tokens {
		pointsLeft, pointsRight := strings.HasPrefix(token, "<"), strings.HasSuffix(token, ">")
		switch {
		case pointsLeft && pointsRight:
			tokens[index] = "<->"
		case pointsLeft:
			tokens[index] = "<-"
		case pointsRight:
			tokens[index] = "->"
		default:
			tokens[index] = trimPunctuation(token)
		}
	}
	return tokens
}

// trimPunctuation removes the period of a sentence, the colon before a message, and an unmatched bracket.
func trimPunctuation(token string) string {
	if !strings.HasSuffix(token, "::") {
		token = strings.TrimRight(token, ":.")
	}
	switch excess := strings.Count(token, "[") - strings.Count(token, "]"); {
	case excess > 0:
		return strings.TrimPrefix(token, "[")
	case excess < 0:
		return strings.TrimSuffix(token, "]")
	}
	return token
}

// findPositionalTuples returns the tuples that tokens give by their order. Tuples with an arrow outrank adjacent
// addresses, which a log prefix may hold too.
func findPositionalTuples(tokens []string) []tuple {
	getToken := func(index int) string {
		if index < 0 || index >= len(tokens) {
			return ""
		}
		return tokens[index]
	}
	var directed, adjacent []tuple
	for index, first := range tokens {
		if !isEndpoint(first) && !isWildcard(first) {
			continue
		}
		previous, second, third, fourth := getToken(index-1), getToken(index+1), getToken(index+2), getToken(index+3)
		isPair := isEndpoint(third) || isWildcard(third) && isEndpoint(first)
		found := tuple{precedingWord: previous}
		switch {
		case isPair && (second == "->" || second == "to"):
			found.source, found.destination, found.hasArrow = first, third, true
			found.readTrailingPorts(tokens[index+3:])
			directed = append(directed, found)
		case isPair && (second == "<-" || second == "from"):
			found.source, found.destination, found.hasArrow = third, first, true
			directed = append(directed, found)
		case !isEndpoint(first):
		case isEndpoint(second) && isNumber(third) && isNumber(fourth) && slices.Contains([]string{"byte", "bytes"}, getToken(index+4)) && !isNumber(getToken(index+5)):
		case first == second && (!isNumber(third) || !isNumber(fourth)): // Programs such as ping repeat an address that has no name.
		case isNumber(second) && third == "->" && isEndpoint(fourth) && !hasPort(first):
			found.source, found.sourcePort, found.destination, found.hasArrow = first, second, fourth, true
			found.readTrailingPorts(tokens[index+4:])
			directed = append(directed, found)
		case isEndpoint(second) && isNumber(third) && isNumber(fourth) && !hasPort(second):
			// A flow log: source, destination, both ports, protocol. The log of Windows' firewall has the protocol first, and the size there.
			found.source, found.destination, found.sourcePort, found.destinationPort = first, second, third, fourth
			if protocol := getToken(index + 4); isNumber(protocol) && !isProtocolName(previous) {
				found.protocol = protocol
			}
			if found.protocol == "1" || found.protocol == "58" {
				found.sourcePort, found.destinationPort = "", "" // They hold the ICMP type and code.
			}
			adjacent = append(adjacent, found)
		case isNumber(second) && isEndpoint(third) && isNumber(fourth) && !hasPort(first):
			found.source, found.sourcePort, found.destination, found.destinationPort = first, second, third, fourth
			adjacent = append(adjacent, found)
		case isEndpoint(second):
			found.source, found.destination = first, second
			// A socket table has two queue lengths before the addresses, and always prints ports.
			found.alwaysHasPorts = isNumber(previous) && isNumber(getToken(index-2))
			if isProtocolName(third) && isNumber(fourth) { // A row of Wireshark's packet list: the protocol, the length and the ports.
				found.readTrailingPorts(tokens[index+2:])
			}
			adjacent = append(adjacent, found)
		}
	}
	if len(directed) > 0 {
		return directed
	}
	hasNoPort := func(t tuple) bool {
		return t.protocol == "" && t.destinationPort == "" && !hasPort(t.source) && !hasPort(t.destination)
	}
	if withPorts := slices.DeleteFunc(slices.Clone(adjacent), hasNoPort); len(withPorts) > 0 {
		return withPorts
	}
	return adjacent
}

// readTrailingPorts reads ports that follow the addresses, as in tshark's "tcp 74 51514 -> 443" or in "443/tcp".
func (t *tuple) readTrailingPorts(tokens []string) {
	if hasPort(t.destination) {
		return
	}
	if len(tokens) > 0 && isNumber(tokens[0]) && (t.sourcePort != "" || hasPort(t.source) || len(tokens) == 1) {
		t.destinationPort = tokens[0]
		return
	}
	if end := slices.IndexFunc(tokens, isEndpoint); end >= 0 {
		tokens = tokens[:end]
	}
	for index, token := range tokens {
		if token == "->" && index > 0 && index+1 < len(tokens) && isNumber(tokens[index-1]) && isNumber(tokens[index+1]) {
			t.sourcePort, t.destinationPort = tokens[index-1], tokens[index+1]
			return
		}
		left, right, _ := strings.Cut(token, "/")
		if isNumber(right) {
			left, right = right, left
		}
		if isNumber(left) && (right == "tcp" || right == "udp") {
			t.destinationPort = left
			return
		}
	}
}

func isNumber(text string) bool {
	return text != "" && strings.Trim(text, "0123456789") == ""
}
