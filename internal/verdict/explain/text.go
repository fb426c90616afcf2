// Package explain words traces for people. It does no I/O. Text that came from a switch or a user is passed
// through Sanitize, so every result is safe to print on a terminal.
package explain

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Sanitize returns text as one printable line. Control characters, bidirectional overrides and other invisible
// characters are written as Go escapes, and invalid UTF-8 as U+FFFD.
func Sanitize(text string) string {
	if !strings.ContainsFunc(text, func(character rune) bool { return !isPrintableASCII(character) }) {
		return text
	}
	var builder strings.Builder
	characters := []rune(text)
	for index, character := range characters {
		if unicode.IsGraphic(character) || isJoinerWithinText(characters, index) {
			builder.WriteRune(character)
		} else {
			builder.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
		}
	}
	return builder.String()
}

// isJoinerWithinText reports whether characters[index] is a zero-width joiner or non-joiner between two visible characters
// outside ASCII. Persian, Indic scripts and emoji need them there.
func isJoinerWithinText(characters []rune, index int) bool {
	isJoinable := func(neighborIndex int) bool {
		return neighborIndex >= 0 && neighborIndex < len(characters) && characters[neighborIndex] > unicode.MaxASCII && unicode.IsPrint(characters[neighborIndex])
	}
	return unicode.Is(unicode.Join_Control, characters[index]) && isJoinable(index-1) && isJoinable(index+1)
}

func isPrintableASCII(character rune) bool { return character >= ' ' && character <= '~' }

// FormatFlow returns message in the form "tcp 10.0.1.5:* -> 10.0.2.9:443". That is "" for nil, and lacks the source and the
// arrow if message has only a destination.
func FormatFlow(message *pb.Flow) string {
	if message == nil {
		return ""
	}
	if address, err := netip.ParseAddr(message.GetDestinationAddress()); err == nil && message.GetSourceAddress() == "" {
		endpoint := netip.AddrPortFrom(address, uint16(message.GetDestinationPort())).String()
		return Sanitize(message.GetProtocol() + " " + strings.TrimSuffix(endpoint, ":0"))
	}
	selector, err := flow.SelectorFromProto(message)
	if err != nil {
		return Sanitize(fmt.Sprintf("%s %s -> %s",
			message.GetProtocol(), message.GetSourceAddress(), message.GetDestinationAddress()))
	}
	return selector.String()
}

// FormatDuration returns duration with about three significant digits.
func FormatDuration(duration time.Duration) string {
	for _, unit := range []struct {
		size time.Duration
		name string
	}{{time.Microsecond, "µs"}, {time.Millisecond, "ms"}, {time.Second, "s"}} {
		value := float64(duration) / float64(unit.size)
		if value < 9.95 {
			return strings.TrimSuffix(strconv.FormatFloat(value, 'f', 1, 64), ".0") + " " + unit.name
		}
		if value < 999.5 {
			return strconv.FormatFloat(value, 'f', 0, 64) + " " + unit.name
		}
	}
	return duration.Round(time.Second).String()
}

// FormatTime returns instant in UTC, to the second.
func FormatTime(instant time.Time) string { return instant.UTC().Format("2006-01-02 15:04:05 UTC") }

// FormatCount returns count followed by noun, in the plural unless count is 1.
func FormatCount[Integer int | uint32 | uint64](count Integer, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	if strings.HasSuffix(noun, "ch") {
		noun += "e"
	}
	return fmt.Sprintf("%d %ss", count, noun)
}

// formatRate rounds up, so that the stated rate is excluded too.
func formatRate(rate float64) string {
	return formatNumber(math.Ceil(rate*1000-1e-9)/10) + "%"
}

func formatNumber(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }

func formatSizes(sizes *pb.SizeRange) string {
	if sizes.GetMinBytes() == sizes.GetMaxBytes() {
		return fmt.Sprintf("%d bytes", sizes.GetMinBytes())
	}
	return fmt.Sprintf("%d to %d bytes", sizes.GetMinBytes(), sizes.GetMaxBytes())
}

// GetLinkName returns the name of an encapsulation or port type.
func GetLinkName(link pb.Link) string {
	switch link {
	case pb.Link_geneve:
		return "Geneve"
	case pb.Link_vxlan_gpe:
		return "VXLAN-GPE"
	case pb.Link_vxlan:
		return "VXLAN"
	case pb.Link_vm_port:
		return "VM port"
	case pb.Link_external_port:
		return "external port"
	default:
		return "tunnel"
	}
}

// joinList returns "a", "a and b" or "a, b and c".
func joinList(items []string) string {
	if len(items) < 2 {
		return strings.Join(items, "")
	}
	return strings.Join(items[:len(items)-1], ", ") + " and " + items[len(items)-1]
}

// capitalize must not be applied to text that starts with an identifier.
func capitalize(text string) string {
	if text == "" {
		return ""
	}
	return strings.ToUpper(text[:1]) + text[1:]
}

func prefixIfSet(prefix, text string) string {
	if text == "" {
		return ""
	}
	return prefix + text
}

func joinNonEmpty(texts []string, separator string) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(texts), func(text string) bool { return text == "" }), separator)
}

func joinClauses(clauses ...string) string { return joinNonEmpty(clauses, "; ") }

func joinSentences(sentences ...string) string { return joinNonEmpty(sentences, " ") }
