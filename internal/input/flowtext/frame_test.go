package flowtext

import (
	"fmt"
	"strings"
	"testing"
)

var realLines = map[string]string{
	"[ERROR] plugin/errors: 2 db.example. A: read udp 10.0.1.5:47168->10.0.2.19:53: i/o timeout":                       "udp 10.0.1.5:47168 -> 10.0.2.19:53",
	"kernel: DROP IN=eth0 OUT= SRC=10.0.1.15 DST=10.0.2.19 LEN=60 TTL=63 PROTO=TCP SPT=51514 DPT=8443 WINDOW=64240":    "tcp 10.0.1.15:51514 -> 10.0.2.19:8443",
	"12:00:00.000000 IP 10.0.1.15.51514 > 10.0.2.19.8443: Flags [S], seq 1000, win 64240, length 0":                    "tcp 10.0.1.15:51514 -> 10.0.2.19:8443",
	"12:00:00.000000 IP6 2001:db8::5.51514 > 2001:db8::f816:3eff:fe12:3456.443: Flags [S], seq 1, win 64800, length 0": "tcp [2001:db8::5]:51514 -> [2001:db8::f816:3eff:fe12:3456]:443",
	`{"src_ip":"10.0.1.15","src_port":51514,"dest_ip":"10.0.2.19","dest_port":8443,"proto":"TCP"}`:                     "tcp 10.0.1.15:51514 -> 10.0.2.19:8443",
}

func TestFramedLineGivesItsFlowOrARefusalAtEveryWidth(t *testing.T) {
	for line, expected := range realLines {
		for _, format := range []string{"%-[1]*[2]s", "│ %-[1]*[2]s │", "┃%-[1]*[2]s┃", "| %-[1]*[2]s |", "    %[2]s", "▌ %[2]s", "%-[1]*[2]s │"} {
			for width := 30; width <= len(line); width++ {
				var wrapped []string
				for start := 0; start < len(line); start += width {
					wrapped = append(wrapped, fmt.Sprintf(format, width, line[start:min(start+width, len(line))]))
				}
				text := strings.Join(wrapped, "\n")
				result, err := Parse(text)
				if err == nil && result.Selector.String() != expected || err != nil && width == len(line) {
					t.Errorf("%q gives %s with error %v, expected %s", text, result.Selector, err, expected)
				}
			}
		}
	}
}

func TestListOfAddressesIsRefused(t *testing.T) {
	for _, format := range []string{
		"-A INPUT -s %s,%s -p tcp --dport 22 -j DROP", "ip saddr 10.0.1.5 ip daddr { %s, %s } tcp dport 443 drop", "ip.src == 10.0.1.5 && ip.dst in {%s %s} && tcp.dstport == 443",
		`{"src_ip":"10.0.1.5","dst_ip":["%s","%s"],"dst_port":443,"proto":"tcp"}`, "outport == @database && ip4.src == {%s, %s} && tcp.dst == 5432",
		"source: 10.0.1.5\ndestinations:\n  - %s\n  - %s\nprotocol: tcp", "src=10.0.1.5 proto=tcp via %s %s", "src=10.0.1.5 dst=%s, %s proto=tcp",
	} {
		text := fmt.Sprintf(format, "10.0.2.9", "10.0.2.10")
		if result, err := Parse(text); err == nil {
			t.Errorf("%q gives %s, expected a refusal", text, result.Selector)
		}
	}
}

func TestSizesAndRepeatedAddressesAreNoFlow(t *testing.T) {
	for _, text := range []string{
		"PING 10.0.2.9 (10.0.2.9) 56(84) bytes of data.", "traceroute to 10.0.2.9 (10.0.2.9), 30 hops max, 60 byte packets", "sent 10.0.1.5 10.0.2.9 56 84 bytes",
	} {
		if result, err := Parse(text); err == nil && (result.Selector.SourcePort != 0 || result.Selector.Source == result.Selector.Destination) {
			t.Errorf("%q gives %s, expected no ports and no flow to itself", text, result.Selector)
		}
	}
}

func TestProtocolIsTakenFromAFieldAndNeverInvented(t *testing.T) {
	if result, err := Parse("ip4.src == 10.0.1.5 && ip4.dst == 10.0.2.9 && icmp4.type == 8"); err != nil || !strings.HasPrefix(result.Selector.String(), "icmp ") {
		t.Errorf("the flow is %s with error %v, expected ICMP", result.Selector, err)
	}
	if result, err := Parse("10.0.1.5:80 -> 10.0.2.9:443 via 10.0.1.1"); err != nil || strings.Contains(strings.Join(result.Notices, " "), "sctp") {
		t.Errorf("the notices are %q with error %v, expected none about SCTP", result.Notices, err)
	}
}

func TestNumberAtTheStartOfTheNextLineJoinsNoPort(t *testing.T) {
	const flow, first = "tcp 10.0.1.5:41234 -> 10.0.2.9:443", "Our monitoring reports loss since this morning on tcp 10.0.1.5:41234 -> 10.0.2.9:443"
	for text, isRefusable := range map[string]bool{
		first + "\n2 of our customers are affected":              true,
		"    " + first + "\n    2 of our customers are affected": true,
		fmt.Sprintf("| %-90s |\n| %-90s |", first, "2 of our customers are affected, and they are calling every hour to ask when it will be fixed"): false,
	} {
		if result, err := Parse(text); err == nil && result.Selector.String() != flow || err != nil && !isRefusable {
			t.Errorf("%q gives %s with error %v, expected %s", text, result.Selector, err, flow)
		}
	}
}

func TestValuesThatAgreeWithTheFlowAreAccepted(t *testing.T) {
	for text, expected := range map[string]string{
		"src net 10.0.1.0/24\nIP 10.0.1.5.51514 > 10.0.2.9.443: Flags [S]":       "tcp 10.0.1.5:51514 -> 10.0.2.9:443",
		"dst=::ffff:10.0.2.9 read tcp 10.0.1.5:51514->10.0.2.9:443: i/o timeout": "tcp 10.0.1.5:51514 -> 10.0.2.9:443",
		"TCP 10.0.1.5 10.0.2.9 51514 443 bytes_sent=1200":                        "tcp 10.0.1.5:51514 -> 10.0.2.9:443",
		"2 123456789010 eni-1 10.0.1.5 10.0.1.5 51514 443 6 20 4249 ACCEPT OK":   "tcp 10.0.1.5:51514 -> 10.0.1.5:443",
	} {
		if result, err := Parse(text); err != nil || result.Selector.String() != expected {
			t.Errorf("%q gives %s with error %v, expected %s", text, result.Selector, err, expected)
		}
	}
}
