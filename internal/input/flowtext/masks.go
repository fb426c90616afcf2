package flowtext

import (
	"fmt"
	"math/bits"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

var (
	// maskedField matches a field of a datapath flow or an OpenFlow rule: its key, value and mask.
	maskedField = regexp.MustCompile(`\b((?:(?:nw|ip|ipv6|tp|tcp|udp|sctp)_)?(?:src|dst|proto))=([\da-fx.:]+)/([\da-fx.:]+)`)
	// datapathHeader matches the IP header of a datapath flow. Group 1 has its fields, without those that are masked out.
	datapathHeader = regexp.MustCompile(`\bipv[46]\(([^()]*)\)`)
	// neutralField matches the fields of a datapath flow that select no packets of it: the tuple that connection tracking
	// had before a NAT, the IP version, and TCP flags that are masked out.
	neutralField = regexp.MustCompile(`\b(?:ct_tuple[46]|eth_type)\([^()]*\)|\btcp_flags\(\w+/(?:0x)?0+\)`)
)

// applyMasks returns line with each masked field as a prefix, a value or a wildcard. A mask that a selector cannot
// express is widened, and quoted in the notice.
func applyMasks(line string) (rewritten, notice string) {
	if strings.Contains(line, "ipv4(") || strings.Contains(line, "ipv6(") {
		line = datapathHeader.ReplaceAllStringFunc(neutralField.ReplaceAllString(line, ""), addOmittedAddresses)
	}
	if !strings.Contains(line, "/") {
		return line, ""
	}
	var widened []string
	line = maskedField.ReplaceAllStringFunc(line, func(text string) string {
		match := maskedField.FindStringSubmatch(text)
		replacement, isExact := applyMask(match[1], match[2], match[3])
		if !isExact {
			widened = append(widened, text)
		}
		return replacement
	})
	if len(widened) == 0 {
		return line, ""
	}
	return line, fmt.Sprintf("A flow has a prefix and one port or any, so it includes more than these masks: %.*s", maxIgnoredTextLength, strings.Join(widened, "; "))
}

func addOmittedAddresses(header string) string {
	start, fields, _ := strings.Cut(header, "(")
	hasSource, hasDestination := strings.Contains(fields, "src="), strings.Contains(fields, "dst=")
	switch {
	case hasSource && !hasDestination:
		return start + "(dst=*," + fields
	case hasDestination && !hasSource:
		return start + "(src=*," + fields
	}
	return header
}

// applyMask returns the field without its mask, or unchanged if value and mask are not both addresses or both numbers.
func applyMask(key, value, mask string) (field string, isExact bool) {
	address, addressError := netip.ParseAddr(value)
	addressMask, addressMaskError := netip.ParseAddr(mask)
	if addressError == nil && addressMaskError == nil && address.BitLen() == addressMask.BitLen() {
		length, setBitCount := 0, 0
		for index, part := range addressMask.AsSlice() {
			setBitCount += bits.OnesCount8(part)
			if length == 8*index {
				length += bits.LeadingZeros8(^part)
			}
		}
		if length == 0 {
			return key + "=*", setBitCount == 0
		}
		return key + "=" + netip.PrefixFrom(address, length).Masked().String(), length == setBitCount
	}
	number, numberError := strconv.ParseUint(value, 0, 16)
	numberMask, numberMaskError := strconv.ParseUint(mask, 0, 16)
	isProtocol := strings.HasSuffix(key, "proto")
	switch {
	case numberError != nil || numberMaskError != nil:
		return key + "=" + value + "/" + mask, true
	case numberMask == 0xffff || isProtocol && numberMask == 0xff:
		return key + "=" + strconv.FormatUint(number, 10), true
	case isProtocol:
		return "", true // The protocol is then missing, unless the flow has that protocol's header.
	}
	return key + "=*", numberMask == 0
}
