package flowtext

import (
	"fmt"
	"testing"
)

func TestFlowIsNotRemovedAsARemarkOrAPayload(t *testing.T) {
	const echo, service = "icmp 10.0.1.5 -> 10.0.2.9", "tcp 10.0.1.5:* -> 10.0.2.9:443"
	for _, test := range []struct{ text, expected string }{
		{"A > B: icmp: echo request", echo},
		{"12:00:01.1 A > B: icmp: echo request (DF)\n12:00:02.1 A > B: icmp: echo request (DF)", echo},
		{"Jan 08 14:05:01.123456 rule 3/(match) block in on em0: A > B: icmp: echo request", echo},
		{"A:51514 > B:443: error: tcp connection refused", tcpFlow},
		{"tcp A > B: dport: 443", service},
		{"A > B: protocol: tcp dport: 443", service},
		{`{"id":4711,"description":"tcp A:51514 -> B:443 times out"}`, tcpFlow},
		{`{"description":"Hello,\ntcp A:51514 -> B:443\r\nThanks","comment":"udp works"}`, tcpFlow},
		{`{"description":"A -> B:443","protocol":"tcp"}`, service},
		{`{"note":"tcp * -> B:443"}`, "tcp 0.0.0.0/0:* -> 10.0.2.9:443"},
		{`{"host":"192.0.2.1","payload":"SRC=A DST=B PROTO=TCP SPT=51514 DPT=443"}`, tcpFlow},
		{"https://portal.example.com/flows?src=A&dst=B&proto=tcp&dport=443", service},
		{`{"src":"A","dst":"B","proto":"tcp","dport":443,"description":"udp B -> A:53 works"}`, service},
		{"2027-01-08 14:05:01 DROP TCP A B 51514 443 132 S 1 0 8192 - - - RECEIVE", tcpFlow},
	} {
		if result, err := Parse(expandAddresses(test.text)); err != nil || formatResult(result) != test.expected {
			t.Errorf("Parse(%q) = %s with the error %v, expected %s", test.text, formatResult(result), err, test.expected)
		}
	}
	for _, text := range []string{
		`{"note":"tcp A -> B:80, 443"}`, `{"description":"tcp A -> B:80","comment":"tcp A -> B:443"}`, `-s A -p tcp --dport 22 --comment "dst=B"`,
		"tcp actions=ct(nat(src=A,dst=B))", "tcp A > B: port: 443", "tcp A > B: error: timeout on port 443",
	} {
		if result, err := Parse(expandAddresses(text)); err == nil {
			t.Errorf("Parse(%q) = %s, expected a refusal", text, formatResult(result))
		}
	}
}

func TestAddressesInARulesCommentAreIgnored(t *testing.T) {
	for _, rule := range []string{
		`-d 10.0.2.9/32 -p tcp --dport 443 -m comment --comment "%s" -j DROP`,
		`-p tcp --dport 443 -m comment --comment "%s" -j DROP`,
		`ip daddr 10.0.2.9 tcp dport 443 drop comment "%s"`,
		`tcp dport 443 log prefix "%s"`,
		`DROP tcp -- anywhere 10.0.2.9 tcp dpt:443 /* %s */`,
	} {
		expected, expectedError := Parse(fmt.Sprintf(rule, "moved"))
		actual, err := Parse(fmt.Sprintf(rule, "moved from 10.1.1.1 to 10.2.2.2"))
		if (err == nil) != (expectedError == nil) || formatResult(actual) != formatResult(expected) {
			t.Errorf("%q gives %s (error %v), expected %s (error %v)", rule, formatResult(actual), err, formatResult(expected), expectedError)
		}
	}
}
