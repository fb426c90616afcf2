package flowtext

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	tcpFlow  = "tcp 10.0.1.5:51514 -> 10.0.2.9:443"
	udpFlow  = "udp 10.0.1.5:51514 -> 10.0.2.9:53"
	ipv6Flow = "tcp [2001:db8::5]:51514 -> [2001:db8::9]:443"
	icmpFlow = "icmp 10.0.1.5 -> 10.0.2.9"
)

var standardForms = []string{
	tcpFlow,
	"02:00:00.000000 IP 10.0.1.5.51514 > 10.0.2.9.443: Flags [S], seq 1000, win 64240, length 0",
	"tcp 6 118 SYN_SENT src=10.0.1.5 dst=10.0.2.9 sport=51514 dport=443 [UNREPLIED] src=10.0.2.9 dst=203.0.113.7 sport=443 dport=40001",
	"tcp ESTAB 0 0 10.0.1.5:51514 10.0.2.9:443",
	"2 111122223333 eni-0a1b2c3d 10.0.1.5 10.0.2.9 51514 443 6 3 180 1799373600 1799373660 REJECT OK",
	"IN=eth0 OUT= SRC=10.0.1.5 DST=10.0.2.9 LEN=60 TTL=64 ID=4660 DF PROTO=TCP SPT=51514 DPT=443 SYN",
	"tcp,in_port=3,nw_src=10.0.1.5,nw_dst=10.0.2.9,tp_src=51514,tp_dst=443",
	"ip.src==10.0.1.5 && ip.dst==10.0.2.9 && tcp.srcport==51514 && tcp.dstport==443",
	"read tcp 10.0.1.5:51514->10.0.2.9:443: i/o timeout",
}

var variantsByFlow = map[string][]string{
	tcpFlow: {
		"TCP 10.0.1.5:51514 → 10.0.2.9:443",
		"DROP 1024 OUT 52 TCP 10.0.1.5/51514->10.0.2.9/443 S",
		"%ASA-4-106023: Deny tcp src outside:10.0.1.5/51514 dst inside:10.0.2.9/443 by access-group acl_out",
		"%ASA-6-106015: Deny TCP (no connection) from 10.0.1.5/51514 to 10.0.2.9/443 flags RST on interface inside",
		"10.0.1.5:51514 (ID:7) -> 10.0.2.9:443 (ID:9) to-endpoint FORWARDED (TCP Flags: SYN)",
		"Jan  8 02:00:00.123: 10.0.1.5:51514 (world) <> 10.0.2.9:443 (ID:9) Policy denied DROPPED (TCP Flags: SYN)",
		"10.0.2.9:443 (remote-node) <- 10.0.1.5:51514 (host) to-overlay FORWARDED (TCP Flags: ACK, PSH)",
		"10.0.1.5:51514 (tcp) -> 10.0.2.9:443",
		"\ufeff tcp\u00a010.0.1.5:51514\u200b => 10.0.2.9:443.\r\n",
		"`tcp 10.0.1.5:51514 --> 10.0.2.9:443`",
		"> tcp 10.0.1.5:51514\n> -> 10.0.2.9:443",
		"10.0.1.5:51514 -> 10.0.2.9:443 (tcp)",
		"10.0.1.5:51514 -&gt; 10.0.2.9:https tcp",
		"6 10.0.1.5:51514 -> 10.0.2.9:443",
		"tcp 10.0.2.9:443 <- 10.0.1.5:51514",
		"TCP from 10.0.1.5 port 51514 to 10.0.2.9 port 443",
		"tcp to 10.0.2.9:443 from 10.0.1.5:51514",
		"10.0.1.5,10.0.2.9,51514,443,tcp",
		"tcp://10.0.1.5:51514 -> tcp://10.0.2.9:443",
		"10.0.1.5:51514 -> 10.0.2.9:443/tcp",
		"tcp 10.0.1.5 51514 -> 10.0.2.9 443",
		"tcp 10.0.1.5:51514 -> 10.0.2.9 443",
		"curl 812 root 3u IPv4 1234 0t0 TCP 10.0.1.5:51514->10.0.2.9:443 (ESTABLISHED)",
		"Jan 8 02:00:00,123 192.0.2.1 192.0.2.2 tcp ESTAB 0 0 10.0.1.5:51514 10.0.2.9:443",
		"tcp 6 118 SYN_SENT src=10.0.1.5 dst=10.0.2.9 sport=51514 dport=443 [UNREPLIED] src=10.0.2.9 dst=20",
		"tcp,nw_src=10.0.1.5,nw_dst=10.0.2.9,tp_src=51514,tp_dst=443 actions=ct(commit,nat(src=203.0.113.7:40000-50000))",
		"tcp 10.0.1.5 51514 10.0.2.9 443",
		"%SEC-6-IPACCESSLOGP: list 101 denied tcp 10.0.1.5(51514) -> 10.0.2.9(443), 1 packet",
		"02:00:00.000000 eth0 Out IP 10.0.1.5.51514 > 10.0.2.9.https: Flags [P.], seq 1:5, length 4",
		"02:00:00.0 52:54:00:aa:bb:01 > 52:54:00:aa:bb:02, ethertype IPv4 (0x0800), length 74: 10.0.1.5.51514 > 10.0.2.9.443: Flags [S]",
		"02:00:00.0 IP (tos 0x0, ttl 64, id 1, offset 0, flags [DF], proto TCP (6), length 60)\n    10.0.1.5.51514 > 10.0.2.9.443: Flags [S], cksum 0x1",
		"IP 10.0.1.5.51514 > 10.0.2.9.443: Flags [S], seq 1\nIP 10.0.1.5.51514 > 10.0.2.9.443: Flags [S], seq 1",
		"1 0.000000 10.0.1.5 → 10.0.2.9 TCP 74 51514 → 443 [SYN] Seq=0",
		"ipv4 2 tcp 6 431999 ESTABLISHED src=10.0.1.5 dst=10.0.2.9 sport=51514 dport=443 src=10.0.2.9 dst=10.0.1.5 sport=443 dport=51514 [ASSURED] mark=0",
		"[DESTROY] tcp      6 src=10.0.1.5 dst=10.0.2.9 sport=51514 dport=443 packets=1 src=10.0.2.9 dst=10.0.1.5 sport=443 dport=51514",
		"tcp,orig=(src=10.0.1.5,dst=10.0.2.9,sport=51514,dport=443),reply=(src=10.0.2.9,dst=10.0.1.5,sport=443,dport=51514),zone=1",
		"Netid State Recv-Q Send-Q Local Address:Port Peer Address:Port\ntcp ESTAB 0 0 10.0.1.5:51514 10.0.2.9:443 users:((\"udp-proxy\",pid=7,fd=3))",
		"SYN-SENT 0 1 10.0.1.5%eth0:51514 10.0.2.9:443",
		"tcp ESTAB 0 0 [::ffff:10.0.1.5]:51514 [::ffff:10.0.2.9]:443",
		"tcp        0      0 10.0.1.5:51514          10.0.2.9:443            ESTABLISHED 812/curl",
		"[UFW BLOCK] IN=eth0 OUT= MAC=52:54:00:aa:bb:01:52:54:00:aa:bb:02:08:00 SRC=10.0.1.5 DST=10.0.2.9 PROTO=6 SPT=51514 DPT=443",
		"recirc_id(0),eth(src=52:54:00:aa:bb:01,dst=52:54:00:aa:bb:02),ipv4(src=10.0.1.5,dst=10.0.2.9,proto=6),tcp(src=51514,dst=443)",
		"ip,nw_proto=6,nw_src=10.0.1.5,nw_dst=10.0.2.9,tp_src=51514,tp_dst=443 actions=drop",
		"(tcp.dstport eq 443) and (ip.dst == 10.0.2.9) and (ip.src == 10.0.1.5) and (tcp.srcport == 51514)",
		"tcp and src host 10.0.1.5 and dst host 10.0.2.9 and src port 51514 and dst port 443",
		"-A INPUT -s 10.0.1.5/32 -d 10.0.2.9/32 -p tcp -m tcp --sport 51514 --dport 443 -j DROP",
		`{"protocol":"tcp","source_address":"10.0.1.5","source_port":51514,"destination_address":"10.0.2.9","destination_port":443}`,
		`{"level":"error","source":"main.go","error":"write tcp 10.0.1.5:51514-\u003e10.0.2.9:443: broken pipe"}`,
		"Source IP: 10.0.1.5\nSource port: 51514\nDestination IP: 10.0.2.9\nDestination port: 443\nProtocol: TCP",
		"\x1b[31mtcp\x1b[0m 10.0.1.5:51514 -> 10.0.2.9:443",
	},
	udpFlow: {
		"IP 10.0.1.5.51514 > 10.0.2.9.53: UDP, length 32",
		"IP 10.0.1.5.51514 > 10.0.2.9.53: 4660+ [1au] A? example.com. (40)",
		"udp 17 29 src=10.0.1.5 dst=10.0.2.9 sport=51514 dport=53 src=10.0.2.9 dst=10.0.1.5 sport=53 dport=51514",
		"2 111122223333 eni-0a1b2c3d 10.0.1.5 10.0.2.9 51514 53 17 3 180 1799373600 1799373660 ACCEPT OK",
		"dial tcp: lookup example.com on 10.0.2.9:53: read udp 10.0.1.5:51514->10.0.2.9:53: i/o timeout",
		"udp,nw_src=10.0.1.5,nw_dst=10.0.2.9,udp_src=51514,udp_dst=53",
		"ip.src==10.0.1.5 && ip.dst==10.0.2.9 && udp.srcport==51514 && udp.dstport==53",
	},
	ipv6Flow: {
		"02:00:00.000000 IP6 2001:db8::5.51514 > 2001:DB8::9.443: Flags [S], seq 1000",
		"tcp 6 118 SYN_SENT src=2001:db8::5 dst=2001:db8::9 sport=51514 dport=443 [UNREPLIED] src=2001:db8::9 dst=2001:db8::5 sport=443 dport=51514",
		"tcp ESTAB 0 0 [2001:db8::5]:51514 [2001:db8::9]:443",
		"tcp6 0 0 2001:db8::5:51514 2001:db8::9:443 ESTABLISHED",
		"2 111122223333 eni-0a1b2c3d 2001:db8:0:0:0:0:0:5 2001:db8::9 51514 443 6 3 180 1 2 REJECT OK",
		"SRC=2001:0db8:0000:0000:0000:0000:0000:0005 DST=2001:0db8:0000:0000:0000:0000:0000:0009 PROTO=TCP SPT=51514 DPT=443",
		"tcp6,ipv6_src=2001:db8::5,ipv6_dst=2001:db8::9,tp_src=51514,tp_dst=443",
		"ipv6.src==2001:db8::5 && ipv6.dst==2001:db8::9 && tcp.srcport==51514 && tcp.dstport==443",
		"read tcp6 [2001:db8::5%eth0]:51514->[2001:db8::9]:443: i/o timeout",
		"tcp from 2001:db8::5 port 51514 to 2001:db8::9 port 443",
	},
	icmpFlow: {
		"IP 10.0.1.5 > 10.0.2.9: ICMP echo request, id 7, seq 1, length 64",
		"icmp 1 29 src=10.0.1.5 dst=10.0.2.9 type=8 code=0 id=7 src=10.0.2.9 dst=10.0.1.5 type=0 code=0 id=7",
		"2 111122223333 eni-0a1b2c3d 10.0.1.5 10.0.2.9 0 0 1 4 336 1799373600 1799373660 REJECT OK",
		"2 111122223333 eni-0a1b2c3d 10.0.1.5 10.0.2.9 0 2048 1 4 336 1799373600 1799373660 REJECT OK",
		"SRC=10.0.1.5 DST=10.0.2.9 LEN=84 PROTO=ICMP TYPE=8 CODE=0 ID=7 SEQ=1",
		"icmp,nw_src=10.0.1.5,nw_dst=10.0.2.9,icmp_type=8",
		`{"protocol":"icmp","source_address":"10.0.1.5","source_port":null,"destination_address":"10.0.2.9","destination_port":null}`,
	},
	"icmpv6 2001:db8::1:5 -> 2001:db8::9": {
		"IP6 2001:db8::1:5 > 2001:db8::9: ICMP6, echo request, seq 1, length 64",
		"icmp 2001:db8::1:5 -> 2001:db8::9",
	},
	"tcp 10.0.1.5:* -> 10.0.2.9:443": {
		"tcp 10.0.1.5 -> 10.0.2.9:443",
		"tcp 10.0.1.5:any -> 10.0.2.9 port 443",
		"10.0.1.5 -> 10.0.2.9 443/tcp",
		"tcp 10.0.1.5 -> 10.0.2.9 dport=443",
		"IP 10.0.1.5.* > 10.0.2.9.443: Flags [S]",
		"ip.src==10.0.1.5 && ip.dst==10.0.2.9 && tcp.dstport==443",
	},
	"udp 10.0.1.0/24:* -> 10.0.0.0/8:53": {
		"udp 10.0.1.* -> 10.*.*.*:53",
		"udp 10.0.1.5/24 -> 10.0.0.0/8:53",
		"udp,nw_src=10.0.1.0/255.255.255.0,nw_dst=10.0.0.0/8,tp_dst=53",
	},
	"tcp [2001:db8::/64]:* -> [2001:db8::9]:443": {"tcp 2001:db8::/64 -> [2001:db8::9]:443", "tcp [2001:db8::]/64:* -> [2001:db8::9]:443"},
	"tcp 0.0.0.0/0:* -> 10.0.2.9:443":            {"tcp *:* -> 10.0.2.9:443", "tcp any -> 10.0.2.9:443"},
	"tcp 10.0.1.5:51514 -> 10.0.2.9:22":          {"DROP 1024 OUT 52 TCP 10.0.1.5/51514->10.0.2.9/22 S"},
	"udp [fd00::1]:40000 -> [fd00::2]:123":       {"DROP 1024 OUT 76 UDP fd00:0:0:0:0:0:0:1/40000->fd00:0:0:0:0:0:0:2/123"},
	"tcp 10.0.1.0/24:* -> 10.0.2.0/25:*":         {"tcp 10.0.1.0/24 -> 10.0.2.0/25", "tcp and src net 10.0.1.0 mask 255.255.255.0 and dst net 10.0.2.0/25", "-p tcp -s 10.0.1.5/24 -d 10.0.2.9/25"},
	"47 10.0.1.5 -> 10.0.2.9":                    {"gre 10.0.1.5 -> 10.0.2.9"},
}

func formatResult(result Result) string {
	return explain.FormatSelection(&pb.TraceRequest{Flow: result.Selector.Proto(), Filter: result.Filter})
}

func assertParses(t *testing.T, text, expectedFlow string) {
	t.Helper()
	if result, err := Parse(text); err != nil || formatResult(result) != expectedFlow {
		t.Errorf("Parse(%q) = %v, %v; expected %s", text, formatResult(result), err, expectedFlow)
	}
}

func TestParseStandardForms(t *testing.T) {
	prefixes := []string{"", "Jan  8 02:00:00 host-7 kernel: [1234.567890] ", "2027-01-08T02:00:00.123Z 192.0.2.1 app[42]: ERROR "}
	for _, form := range standardForms {
		for _, prefix := range prefixes {
			assertParses(t, prefix+form, tcpFlow)
			assertParses(t, strings.ToUpper(prefix+form), tcpFlow)
			assertParses(t, strings.ToLower(prefix+form)+"\r\n", tcpFlow)
		}
	}
}

func TestParseVariants(t *testing.T) {
	for expectedFlow, variants := range variantsByFlow {
		for _, text := range append(variants, expectedFlow) {
			assertParses(t, text, expectedFlow)
		}
	}
}

func TestParseLinesWrappedAtSpaces(t *testing.T) {
	for _, form := range standardForms {
		assertParses(t, strings.ReplaceAll(form, " ", "\n"), tcpFlow)
		for index, character := range form {
			if character == ' ' {
				assertParses(t, form[:index]+"\n"+form[index+1:], tcpFlow)
				assertParses(t, form[:index]+"\r\n    "+form[index+1:], tcpFlow)
			}
		}
	}
}

// A break inside a token gives the right flow or says that it is ambiguous, and never gives another flow.
func TestParseLinesWrappedInsideTokens(t *testing.T) {
	for _, form := range standardForms {
		for column := 1; column < len(form); column++ {
			text := form[:column] + "\n" + form[column:]
			if _, err := Parse(text); err != nil && strings.Contains(err.Error(), "line break") && !isHardWrapped(strings.Split(text, "\n")) {
				continue
			}
			assertParses(t, text, tcpFlow)
		}
	}
}

func TestParseErrors(t *testing.T) {
	for text, expectedMessage := range map[string]string{
		" \n":                                            "empty",
		"10.0.1.5:1 -> 10.0.2.9:2 tcp or udp":            "protocols tcp and udp",
		"dial tcp 10.0.2.9:443: i/o timeout":             `only "10.0.2.9:443"`,
		"tcp web-1:80 -> db-1:5432":                      "host names are not resolved",
		"tcp,nw_src=10.0.1.5,tp_dst=443":                 "destination address is missing",
		"tcp,nw_dst=10.0.1.5,tp_dst=443":                 "source address is missing",
		"tcp 10.0.1.5:1 <-> 10.0.2.9:2":                  "which end is the source",
		"tcp between 10.0.1.5 and 10.0.2.9":              "is the source",
		"tcp 10.0.1.500:1 -> 10.0.2.9:2":                 `source address is "10.0.1.500:1"`,
		"tcp 010.0.1.5 -> 10.0.2.9":                      `source address is "010.0.1.5"`,
		"tcp 10.0.1.5:1 -> 10.0.2.9:70000":               `destination port is "70000"`,
		"tcp 10.0.1.5:0 -> 10.0.2.9:443":                 `source port is "0"`,
		"tcp 10.0.1.5 -> 10.0.2.9:80-90":                 `destination port is "80-90"`,
		"tcp 10.0.1.5/33 -> 10.0.2.9":                    `source prefix is "10.0.1.5/33"`,
		"tcp 10.0.1.5:1 -> [2001:db8::9]:2":              "different IP versions",
		"tcp 2001:db8::5:51514 -> 2001:db8::9:443":       "write [2001:db8::9]:443 or [2001:db8::9:443]",
		"icmp 10.0.1.5:7 -> 10.0.2.9":                    "has no ports",
		"tcp LISTEN 0 128 10.0.1.5:22 0.0.0.0:*":         "write * for any address",
		"proto=300 src=10.0.1.5 dst=10.0.2.9":            `protocol is "300"`,
		"tcp 10.0.1.5 -> 10.0.2.9:80,443":                `destination port is "80,443"`,
		"-s 10.0.1.5 -d 10.0.2.9 -p tcp --dports 80,443": `destination port is "80,443"`,
		"ip.src==10.0.1.5 || ip.dst==10.0.2.9 && tcp":    "alternative",
		"ip.src==10.0.1.5 && ip.dst==10.0.2.9 && !tcp":   "exclusion",
		"tcp src=* dst=*":                                "both addresses are wildcards",
		"tcp 10.0.1.5:1 -> 10.0.2.9:2 dport=3":           `both "2" and "3"`,
		"tcp 10.0.1.5:1 -> 10.0.2.9:80\n80 packets":      "line break",
		tcpFlow + "\n" + udpFlow:                         "more than one flow",
		strings.Repeat("x", MaxTextBytes+1):              "at most 8192",

		"DROP 1024 OUT 76 UDP fd00:0:0:0:0:0:0:1/123->fd00:0:0:0:0:0:0:2/123":                    "ambiguous, because a slash may precede a port or a prefix length: write [fd00::1]:123 -> [fd00::2]:123",
		"TCP 10.0.1.5/20->10.0.2.9/21":                                                           "ambiguous",
		"TCP 10.0.1.0/24->10.0.2.9/443":                                                          "ambiguous",
		"TCP 10.0.1.5/70000->10.0.2.9/443":                                                       `source port is "70000"`,
		"proto UDP (17) proto TCP (6) 10.0.1.5.1 > 10.0.2.9.2":                                   "protocols udp and tcp",
		"ip.src==10.0.1.5 && ip.dst==10.0.2.9 && tcp.port==443":                                  "source or the destination",
		"ip.src==10.0.1.5 && ip.dst!=10.0.2.9 && tcp":                                            `compared with "!="`,
		"ip.src==10.0.1.5 && !(ip.dst==10.0.2.9) && tcp":                                         "negated",
		"ip.src==10.0.1.5 && ip.dst==10.0.2.9 && (tcp.dstport==80 || tcp.dstport==443)":          "more than once",
		"IP 10.0.1.5.1 > 10.0.2.9.443: Flags [S]\nIP 10.0.2.9.443 > 10.0.1.5.2: Flags [S.]":      "more than one flow",
		"SRC=10.0.1.5 DST=10.0.2.9 PROTO=TCP DPT=1\nSRC=10.0.1.6 DST=10.0.2.9 PROTO=TCP DPT=443": "more than one flow",
	} {
		if selector, err := Parse(text); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("Parse(%.80q) = %v, %v; expected an error with %q", text, selector, err, expectedMessage)
		}
	}
}

// FuzzParse checks that the echo of any accepted text parses to the same flow.
func FuzzParse(f *testing.F) {
	for _, form := range standardForms {
		f.Add(form)
	}
	for _, variants := range variantsByFlow {
		f.Add(variants[0])
	}
	for _, conditions := range conditionsByFilter {
		f.Add(pcapFilter + " and " + conditions[0])
	}
	f.Add(verboseTunnelCapture)
	f.Fuzz(func(t *testing.T, text string) {
		if result, err := Parse(text); err == nil {
			assertParses(t, formatResult(result), formatResult(result))
		}
	})
}

func BenchmarkParse(b *testing.B) {
	for name, text := range map[string]string{
		"line":       standardForms[2],
		"largest":    strings.Repeat(strings.Repeat(tcpFlow+" ", 46)+"\n", 5),
		"unspaced":   strings.Repeat(strings.TrimSpace(strings.Repeat(tcpFlow+" ", 46))+";\n", 4) + tcpFlow,
		"filter":     pcapFilter + " and tcp[tcpflags] & (tcp-syn|tcp-ack) == tcp-syn and greater 100",
		"conditions": pcapFilter + strings.Repeat(strings.Repeat(" and tcp[13] & 2 != 0 and ip.len > 100 and vlan 7", 32)+"\n", 5),
		"tunnels":    strings.Repeat(verboseTunnelCapture+"\n", 27),
		"capture":    strings.Repeat(standardForms[1]+"\n", 85),
		"log":        strings.Repeat(strings.Repeat("app worker 12 retry 10.1 status=failed ", 50)+"\n", 4) + standardForms[8],
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := Parse(text); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
