package flowtext

import (
	"regexp"
	"slices"
	"strings"
)

var (
	// remarkPattern matches the actions and comments of a rule, free text in JSON, and a URL's query. Their keys and values are not the flow's.
	remarkPattern = regexp.MustCompile(`\bactions[:=]\S*|/\*.*?\*/|(?:--comment|--log-prefix|\bcomment|\bprefix) +"[^"]*"|--(?:comment|to-ports?|on-port) +\S+|` +
		`"(?:comment|description|note|payload|query)" *: *"[^"]*"|[^\s",;|]*/[^\s",;|]*\?[\w.-]+=[^\s",;|]*`)
	// ruleCommentStart matches the remarks that iptables and nftables write, and ruleWordPattern a target or a port of their rules.
	ruleCommentStart = regexp.MustCompile(`^(?:--|/\*|(?:comment|prefix) )`)
	ruleWordPattern  = regexp.MustCompile(`(?:^| )(?:-[jg]|accept|drop|reject|jump|counter|log|(?:--)?[sd]ports?) `)
	// packetHeader matches what tcpdump prints of a packet's addresses, with its time if that directly precedes them.
	packetHeader = regexp.MustCompile(`\S*[.:]\S+ > \S*[.:]\S+: `)
	// payloadStart matches, after packetHeader, the headers that tcpdump prints before the decoded payload, or the name of a decoder
	// that prints text. Any other word before a colon may be the protocol or a key.
	payloadStart = regexp.MustCompile(`^(?:(flags \[.*?, length \d+|udp, length \d+): |(?:sip|http|ftp|smtp|rtsp|whois): )`)
	// nextPacketStart matches the end of a text that is the start of another packet's line.
	nextPacketStart = regexp.MustCompile(`(?:\d\d:\d\d:\d\d\S* .*|\bip6? +)$`)
	// tracedPacket matches a line of nft monitor trace, which writes the fields of one packet in the syntax of a rule.
	tracedPacket  = regexp.MustCompile(`\btrace id \w+ .*\bpacket:`)
	escapedSpaces = strings.NewReplacer(`\n`, " ", `\r`, " ", `\t`, " ")
)

// removeTrailingComment returns one physical line without what follows " # " after an address.
func removeTrailingComment(line string) string {
	if before, _, found := strings.Cut(line, " # "); found && slices.ContainsFunc(splitTokens(before), isEndpoint) {
		return before + " "
	}
	return line
}

// removeFreeText returns line without the matches of remarkPattern. If the rest has no flow, it keeps those that have one, as a ticket's description does.
// A rule's comment never gives the flow, because a rule may omit either address.
func removeFreeText(line string) string {
	rest := remarkPattern.ReplaceAllString(line, " ")
	if rest == line || countAddresses(rest) >= 2 {
		return rest
	}
	isRule := countAddresses(rest) > 0 || ruleWordPattern.MatchString(rest)
	return remarkPattern.ReplaceAllStringFunc(line, func(remark string) string {
		remark = escapedSpaces.Replace(remark)
		if countAddresses(remark) < 2 || strings.HasPrefix(remark, "actions") || (isRule && ruleCommentStart.MatchString(remark)) {
			return " "
		}
		return remark
	})
}

func countAddresses(text string) int {
	tokens := splitTokens(strings.ReplaceAll(text, "&", " "))
	return len(slices.DeleteFunc(tokens, func(token string) bool {
		_, value, _ := strings.Cut(token, ":") // A key may precede the address.
		return !isEndpoint(token) && !isWildcard(token) && !isEndpoint(value)
	}))
}

// removeRemarks returns line without the parts that say nothing about the flow, and in which a key or a protocol could be mistaken for the flow's.
func removeRemarks(line string) string {
	if strings.ContainsAny(line, `"?*`) || strings.Contains(line, "actions") || strings.Contains(line, "comment") || strings.Contains(line, "-port") {
		line = removeFreeText(line)
	}
	if !strings.Contains(line, " > ") {
		return line
	}
	var kept strings.Builder
	headers, start := packetHeader.FindAllStringIndex(line, -1), 0
	for index, header := range headers {
		end := len(line)
		if index+1 < len(headers) {
			end = headers[index+1][0]
		}
		tail := line[header[1]:end]
		if match := payloadStart.FindStringSubmatch(tail); match != nil && end < len(line) {
			tail = match[1] + " " + nextPacketStart.FindString(tail)
		} else if match != nil {
			tail = match[1]
		}
		kept.WriteString(line[start:header[1]] + tail)
		start = end
	}
	return kept.String() + line[start:]
}
