package flowtext

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

// textsWithAnotherValue have a port, an address or a condition beyond those of one five-tuple. A and B stand for addresses.
var textsWithAnotherValue = []string{
	"tcp A:* -> B:80, 443", "tcp A:* -> B:80 and 443", "tcp A:* -> B:80 and\n443", "tcp A:* -> B:{80,443}", "tcp A -> B port 80,443", "A -> B tcp/80,443",
	"tcp A:* -> B:8000 - 9000", "tcp A -> B:80 443", "tcp A -> B:80 but also 443", "tcp A -> B:80, ssh", "tcp A -> B:80 & B:443", "tcp A -> B:80 (and 443)",
	`{"src_ip":"A","dst_ip":"B","dst_port":[80,443],"proto":"tcp"}`, `{"src":"A","dst":"B","port":443,"proto":"tcp"}`, "src=A dst=B proto=tcp ports=80",
	"tcp A, 10.0.1.6 -> B:443", "tcp 10.0.1.6 and A -> B:443", "tcp A -> B:443, 10.0.2.10:443", "tcp A -> B:443 10.0.2.10", "tcp A -> 10.0.2.8 -> B:443",
	"tcp A -> B port https", "A -> B tcp port 443", "tcp from A to B on port 22", "tcp from A to B on port\n22", "A to B tcp 443", "tcp/443 A -> B", "443/tcp A -> B",
	"tcp 443 from A to B", "tcp A B 443", "tcp A -> B port=443", "tcp A -> B ports 80 and 443", "tcp A -> B mysql 3306", "ssh from A to B over tcp", "tcp A -> B : 443 fails",
	"tcp A -> B port: 443", "tcp:443 A -> B", "tcp A -> B dport 80, 443", "tcp A -> B:443 not port 22", "tcp [2001:db8::5] -> [2001:db8::9]:80, 443", "tcp * -> B:80, 443",
	"0 0 DROP tcp -- * * A B tcp dpts:8000:9000", "0 0 DROP !tcp -- * * A B", "DROP tcp -- A B multiport dports 80,443", "DROP tcp -- !A B", "DROP tcp -- A B tcp dpt:!443",
	"0 0 DROP tcp -- eth0 * A B tcp dpt:443", "3 12K 9M DROP 6 -- * * A B tcp dpt:443 ctstate NEW",
	"tcp A -> B:80,443 times out", "tcp A -> B:80, 443 times out", "tcp A -> B:80,443 packets lost", "tcp A -> B:80,443 dropped (since Monday)",
	"tcp A -> B:443, 10.0.2.10:443 dropped (both)", "tcp from A to B on port 443 times out", "tcp from A to B on port 443 packet loss", "tcp A -> B denied (port 443)",
	"tcp A -> B port: 443 packets lost", "tcp/443 packets from A to B",
}

func expandAddresses(text string) string {
	return regexp.MustCompile(`\bB\b`).ReplaceAllString(regexp.MustCompile(`(^|[^-])\bA\b`).ReplaceAllString(text, "${1}10.0.1.5"), "10.0.2.9")
}

func TestAnotherValueGivesARefusalOrANotice(t *testing.T) {
	for _, text := range textsWithAnotherValue {
		if result, err := Parse(expandAddresses(text)); err == nil && len(result.Notices) == 0 {
			t.Errorf("Parse(%q) = %s, expected a refusal or a notice", text, formatResult(result))
		}
	}
}

func TestOrdinaryWordsAndQuantitiesAreNoPorts(t *testing.T) {
	const anyPort, service = "tcp 10.0.1.5:* -> 10.0.2.9:*", "tcp 10.0.1.5:* -> 10.0.2.9:443"
	for _, test := range []struct{ text, expected string }{
		{"Protocol: TCP\nSource: A\nDestination: B", anyPort},
		{`{"protocol":"tcp","source":"A","destination":"B"}`, anyPort},
		{"iptables -A FORWARD -p tcp --source A --destination B -j DROP", anyPort},
		{"-A PREROUTING -s A/32 -d B/32 -p tcp -j REDIRECT --to-ports 15001", anyPort},
		{"tcp A -> B 30% loss", anyPort},
		{"tcp A -> B:443, 0.5 % loss", service},
		{"tcp A -> B:443, 2 min ago", service},
		{"tcp A -> B:443, 14:05 UTC", service},
		{"tcp A -> B:443 since 9:05", service},
		{"tcp A -> B:443, 3 times", service},
		{"DROP tcp -- A B tcp dpt:https", service},
		{"-A FORWARD -s A -d B -p tcp --dport https -j DROP", service},
		{`{"ip_src":"A","ip_dst":"B","ip_proto":"tcp","port_src":51514,"port_dst":443}`, tcpFlow},
		{`{"src":"A","dst":"B","proto":"tcp","reason":"policy denied","dport":443,"url":"/a?b=1"}`, service},
		{"src=A,dst=B,url=/a?proto=udp,proto=tcp,dport=443", service},
	} {
		if result, err := Parse(expandAddresses(test.text)); err != nil || formatResult(result) != test.expected || len(result.Notices) > 0 {
			t.Errorf("Parse(%q) = %s with the notices %q and the error %v, expected %s alone", test.text, formatResult(result), result.Notices, err, test.expected)
		}
	}
}

func TestRemarksAndPayloadsDoNotChangeTheFlow(t *testing.T) {
	const service, rule = "tcp 10.0.1.5:* -> 10.0.2.9:443", "    0     0 DROP       tcp  --  *      *       A             B             tcp dpt:443 "
	for text, expected := range map[string]string{
		"1\t0.000000\tA\tB\tTCP\t74\t51514 → 443 [SYN] Seq=0 Win=64240 Len=0":                                                                        tcpFlow,
		`"1","0.000000","A","B","TCP","74","51514 > 443 [SYN] Seq=0 Win=64240 Len=0"`:                                                                tcpFlow,
		"    1   0.000000     A → B     TCP 54 51514 → https(443) [SYN] Seq=0 Win=64240 Len=0":                                                       tcpFlow,
		"00:00:01.000000 IP A.51514 > B.443: Flags [P.], seq 1:34, ack 0, win 64240, length 33: HTTP: GET /check?proto=udp HTTP/1.1":                 tcpFlow,
		"00:00:01.000000 IP A.51514 > B.443: Flags [P.], seq 1:34, length 33: FTP: SITE proto udp dport 21":                                          tcpFlow,
		"trace id 1a ip filter forward packet: ip saddr A ip daddr B ip protocol tcp ip length 52 tcp sport 51514 tcp dport 443 tcp flags == ack":    tcpFlow,
		"Jan  9 02:00:00 10.9.9.9 proxy[812]: read tcp A:51514->B:443: i/o timeout after 30 s":                                                       tcpFlow,
		"recirc_id(0),ipv4(src=A,dst=B,proto=6,frag=no),tcp(dst=443), packets:0, bytes:0, used:never, actions:ct(commit,nat(src=203.0.113.7,dst=1))": service,
		`-A FORWARD -s A/32 -d B/32 -p tcp --dport 443 -m comment --comment "was sport 80" -j DROP`:                                                  service,
		`{"src":"A","dst":"B","dport":443,"proto":"tcp","comment":"was sport 80","bytes":1200}`:                                                      service,
		"tcp A -> B:443 # was sport 80":                       service,
		rule + "/* was spt:80 */":                             service,
		rule + "flags:0x17/0x02":                              service + " tcp_flags=+syn,-fin,-rst,-ack",
		rule + "length 1400:1500":                             service + " packet_size=1400-1500",
		"REJECT tcp -- A B tcp dpt:443 reject-with tcp-reset": service,
	} {
		if result, err := Parse(expandAddresses(text)); err != nil || formatResult(result) != expected || len(result.Notices) > 0 {
			t.Errorf("Parse(%q) = %s with the notices %q and the error %v, expected %s alone", text, formatResult(result), result.Notices, err, expected)
		}
	}
	for _, text := range []string{
		"00:00:01.000000 IP A.5060 > B.5060: SIP: REGISTER sip:B;transport=tcp SIP/2.0",
	} {
		if result, err := Parse(expandAddresses(text)); err == nil {
			t.Errorf("Parse(%q) = %s, expected a refusal for what only the action or the payload has", text, formatResult(result))
		}
	}
}

// TestEveryPortAndAddressMatters changes each one in turn, in every form of a flow. Only a conntrack entry's reply tuple may be ignored.
func TestEveryPortAndAddressMatters(t *testing.T) {
	replacements := map[string]string{"10.0.1.5": "10.7.7.7", "10.0.2.9": "10.8.8.8", "51514": "40404", "443": "8443"}
	valuePattern := regexp.MustCompile(`\b(?:10\.0\.1\.5|10\.0\.2\.9|51514|443)\b`)
	for _, text := range slices.Concat(standardForms, variantsByFlow[tcpFlow], textsWithAnotherValue) {
		text = expandAddresses(text)
		original, err := Parse(text)
		spans := valuePattern.FindAllStringIndex(text, -1)
		if lowered := strings.ToLower(text); conntrackHeader.MatchString(lowered) || conntrackMarkers.MatchString(lowered) {
			spans = spans[:min(len(spans), len(replacements))]
		}
		for _, span := range spans {
			changed := text[:span[0]] + replacements[text[span[0]:span[1]]] + text[span[1]:]
			if result, changedError := Parse(changed); err == nil && changedError == nil && result.Selector == original.Selector && len(result.Notices) == 0 {
				t.Errorf("Parse(%q) = %s without a notice, as for %q", changed, result.Selector, text)
			}
		}
	}
}
