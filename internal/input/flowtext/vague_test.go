package flowtext_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/input/flowtext"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
)

func TestTextWithoutAProtocolHasAny(t *testing.T) {
	const anyConnection, notice = "any 10.0.1.5:51514 -> 10.0.2.9:443", "names no protocol"
	checkPastes(t, []pasteCase{
		{"<A>:51514 -> <B>:443", anyConnection, notice},
		{"ESTAB 0 0 <A>:51514 <B>:443", anyConnection, notice},
		{"IP <A>.51514 > <B>.443:", anyConnection, notice},
		{"Source: <A>\nDestination: <B>", anyFlow, notice},
		{"Protocol: any\nSource: <A>\nDestination: <B>", anyFlow, ""},
		{"ANY <A>:51514 -> <B>:443", anyConnection, ""},
		{"protocol=any source_address=<A> destination_address=<B>", anyFlow, ""},
		{`{"protocol":"any","source_address":"<A>","source_port":null,"destination_address":"<B>","destination_port":null}`, anyFlow, ""},
		{"any * -> <B>", "any 0.0.0.0/0:* -> 10.0.2.9:*", ""},
		{"any -> <B>:443", "any 0.0.0.0/0:* -> 10.0.2.9:443", notice},
		{"any [fd00::1]:* -> [::/0]:*", "any [fd00::1]:* -> [::/0]:*", ""},
		{"sctp <A> -> <B>", "sctp 10.0.1.5:* -> 10.0.2.9:*", ""},
		{"any <A> -> <B> packet_size=1400-", anyFlow, ""},
		{"<A>:70000 -> <B>", "", "expected 1 to 65535"},
		{"* -> *", "", "address"},
	})
}

func TestOneEndpointSurvivesItsOwnFormat(t *testing.T) {
	for text, expected := range map[string]string{
		"100.64.0.9": "any 100.64.0.9", " 100.64.0.9:443\n": "any 100.64.0.9:443", "UDP 100.64.0.9:53": "udp 100.64.0.9:53", "icmp 100.64.0.9": "icmp 100.64.0.9",
		"2001:db8::9": "any [2001:db8::9]", "[2001:db8::9]:443": "any [2001:db8::9]:443",
		"2001:db8::9:443": "", "100.64.0.0/24": "", "100.64.0.9:0": "", "100.64.0.900": "", "from 100.64.0.9": "", "src=100.64.0.9": "", "icmp 100.64.0.9:443": "",
	} {
		for _, input := range []string{text, expected} {
			result, err := flowtext.Parse(input)
			if (err != nil) != (expected == "") || err == nil && (explain.FormatFlow(result.Proto()) != expected || !result.IsEndpointOnly) {
				t.Errorf("Parse(%q) = %v, %v; expected the endpoint %q, or an error if that is empty", input, result, err, expected)
			}
		}
	}
}
