package flowtext

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	pcapFilter      = "tcp and src 10.0.1.5 and dst 10.0.2.9"
	wiresharkFilter = "ip.src==10.0.1.5 && ip.dst==10.0.2.9 && tcp"
	iptablesRule    = "iptables -A FORWARD -s 10.0.1.5/32 -d 10.0.2.9/32 -p tcp -m tcp"
	openFlowMatch   = "priority=100,tcp,nw_src=10.0.1.5,nw_dst=10.0.2.9"
	filteredFlow    = "tcp 10.0.1.5:* -> 10.0.2.9:*"

	verboseTunnelCapture = `10:00:00.000001 IP (tos 0x0, ttl 64, id 1, offset 0, flags [none], proto UDP (17), length 110)
    host-a.26000 > host-b.4789: VXLAN, flags [I] (0x08), vni 7
IP (tos 0x0, ttl 63, id 2, offset 0, flags [DF], proto TCP (6), length 60) 10.0.1.5.51514 > 10.0.2.9.443: Flags [S], length 0`
)

var conditionsByFilter = map[string][]string{
	"tcp_flags=+syn": {
		"tcp[tcpflags] & tcp-syn != 0", "tcp[13]&2!=0", "(tcp[13] & 0x02) > 0", "tcp[tcpflags] & (tcp-syn) == tcp-syn", "not tcp[13] & 2 = 0",
		"tcp.flags.syn == 1", "tcp.flags.syn eq True", "tcp.flags & 0x02", "!(tcp.flags.syn==0)", "tcp.flags.syn != 0",
	},
	"tcp_flags=+syn,-ack": {
		"tcp[tcpflags] & (tcp-syn|tcp-ack) == tcp-syn", "tcp[13] & 2 != 0 and tcp[13] & 16 == 0", "(tcp.flags.syn==1 && tcp.flags.ack==0)",
		"tcp.flags & 0x12 == 0x02", "tcp flags & (syn | ack) == syn",
	},
	"tcp_flags=+syn,-fin,-rst,-psh,-ack,-urg,-ece,-cwr": {"tcp[tcpflags] == tcp-syn", "tcp.flags == 0x002"},
	"tcp_flags=+rst packet_size=0-100":                  {"tcp.flags.reset == 1 and ip.len <= 100", "ip[2:2] < 101 and tcp[13] & 4 != 0"},
	"packet_size=1401-":                                 {"ip.len > 1400", "ip[2:2] >= 1401", "not ip.len le 1400", "ipv6.plen > 1360"},
	"packet_size=100-200":                               {"ip.len >= 100 && ip.len <= 200"},
	"packet_size=1500":                                  {"ip.len == 1500"},
}

func assertNotices(t *testing.T, text string, expectedParts ...string) {
	t.Helper()
	result, err := Parse(text)
	if err != nil || len(result.Notices) != len(expectedParts) {
		t.Errorf("Parse(%q) has the notices %q and the error %v, expected %q", text, result.Notices, err, expectedParts)
		return
	}
	for index, part := range expectedParts {
		if !strings.Contains(result.Notices[index], part) {
			t.Errorf("Parse(%q) has the notice %q, expected %q in it", text, result.Notices[index], part)
		}
	}
}

func TestParseConditions(t *testing.T) {
	textsByFilter := map[string][]string{
		"tcp_flags=+syn,-fin,-rst,-ack": {iptablesRule + " --syn -j DROP", iptablesRule + " --tcp-flags FIN,SYN,RST,ACK SYN -j REJECT --reject-with tcp-reset"},
		"packet_size=1400-1500":         {iptablesRule + " -m length --length 1400:1500"},
		"packet_size=1401-":             {filteredFlow + " packet_size=>1400"},
		"tcp_flags=+syn,-ack":           {filteredFlow + " tcp_flags=syn,!ack", openFlowMatch + ",tcp_flags=+syn-ack actions=drop", openFlowMatch + ",tcp_flags=0x002/0x012"},
		"tcp_flags=+syn":                {"sudo tcpdump -nn -i eth0 'src host 10.0.1.5 and dst host 10.0.2.9 and tcp[13] & 2 != 0'"},
	}
	for filter, conditions := range conditionsByFilter {
		for _, condition := range conditions {
			textsByFilter[filter] = append(textsByFilter[filter], pcapFilter+" and "+condition, condition+" && "+wiresharkFilter,
				pcapFilter+"\nand "+condition, filteredFlow+" and "+condition)
		}
	}
	for filter, texts := range textsByFilter {
		for _, text := range append(texts, filteredFlow+" "+filter) {
			assertParses(t, text, filteredFlow+" "+filter)
			assertNotices(t, text)
		}
	}
}

func TestFrameSizesAreConvertedWithANotice(t *testing.T) {
	for _, condition := range []string{"greater 1414", "len >= 1414", "frame.len > 1413", "not less 1413"} {
		assertParses(t, pcapFilter+" and "+condition, filteredFlow+" packet_size=1400-")
		assertNotices(t, pcapFilter+" and "+condition, "Ethernet frame")
	}
}

func TestNoConditionIsDroppedSilently(t *testing.T) {
	for text, ignored := range map[string]string{
		pcapFilter + " and vlan 7":                                  "vlan 7",
		pcapFilter + " and port 443":                                "port 443",
		pcapFilter + " and dst portrange 80-90":                     "dst portrange 80-90",
		pcapFilter + " and ip[8] < 5":                               "ip[8] < 5",
		pcapFilter + " and not ip[6] & 64 != 0":                     "not ip[6] & 64 != 0",
		wiresharkFilter + " && tcp.len > 0":                         "tcp.len > 0",
		"tcp.analysis.retransmission && " + wiresharkFilter:         "tcp.analysis.retransmission",
		iptablesRule + " -i eth0 -m conntrack --ctstate NEW -j LOG": "-i eth0; --ctstate new",
		openFlowMatch + ",in_port=3,tcp_flags=ack actions=drop":     "in_port=3; tcp_flags=ack",
		"ip saddr 10.0.1.5 ip daddr 10.0.2.9 tcp flags syn drop":    "tcp flags syn drop",
		filteredFlow + " tcp_flags=syn":                             "tcp_flags=syn",
		pcapFilter + " and ip[2:2] > 100 + 20":                      "ip[2:2] > 100 + 20",
		"-i eth0 -s 10.0.1.5 -d 10.0.2.9 -p tcp":                    "-i eth0",
		filteredFlow + " and ip.ttl < 5":                            "ip.ttl < 5",
	} {
		assertParses(t, text, filteredFlow)
		assertNotices(t, text, "Ignored: "+ignored)
	}
	for _, form := range standardForms {
		if !strings.Contains(form, "in_port") {
			assertNotices(t, form)
		}
	}
	for _, log := range []string{filteredFlow + " failed in less 5 ms", "src=10.0.1.5 dst=10.0.2.9 proto=tcp read and write failed or timed out"} {
		assertParses(t, log, filteredFlow)
		assertNotices(t, log)
	}
	assertNotices(t, "tcp 10.0.1.5 -> 10.0.2.9/22", "10.0.2.9/22 is read as the prefix 10.0.0.0/22")
}

func TestUntraceableConditionsAreRefused(t *testing.T) {
	for condition, expectedMessage := range map[string]string{
		"tcp[tcpflags] & (tcp-syn|tcp-fin) != 0":     "cannot be traced",
		"tcp[13] & 2 > 1":                            "cannot be traced",
		"tcp[13] & tcp-sny != 0":                     "cannot be traced",
		"tcp.flags.syn":                              "cannot be traced",
		"ip.len != 100":                              "cannot be traced",
		"ip.len > 70000":                             "cannot be traced",
		"ip.len > 200 and ip.len < 100":              "no packet satisfies",
		"tcp.flags.syn==1 and tcp.flags.syn==0":      "no packet satisfies",
		"tcp[13] & 2 == 4":                           "no packet satisfies",
		"(tcp.flags.syn==1 or tcp.flags.fin==1)":     "alternative",
		"!(tcp.flags.syn==1 && tcp.flags.ack==0)":    "alternative",
		"vlan 7 or arp":                              "alternative",
		"proto udp and tcp[tcpflags] & tcp-syn != 0": "its protocol is udp",
	} {
		for _, text := range []string{pcapFilter + " and " + condition, pcapFilter + " and\n" + condition} {
			if result, err := Parse(text); err == nil || !strings.Contains(err.Error(), expectedMessage) {
				t.Errorf("Parse(%q) = %v, %v; expected an error with %q", text, result, err, expectedMessage)
			}
		}
	}
}

func TestOverrideFilter(t *testing.T) {
	pasted := &pb.PacketFilter{TcpFlagMask: 1, TcpFlags: 1, MinSize: 7}
	for _, test := range []struct{ tcpFlags, packetSize, expected string }{
		{"", "", "tcp_flags=+fin packet_size=7-"},
		{"SYN, !ACK", "any", "tcp_flags=+syn,-ack"},
		{"+syn-ack", "0100", "tcp_flags=+syn,-ack packet_size=100"},
		{"syn+ack", "> 1400", "tcp_flags=+syn,+ack packet_size=1401-"},
		{"any", "-100", "packet_size=0-100"},
		{"any", "100 - 200", "packet_size=100-200"},
		{"syn-ack", "", "ambiguous"}, {"sin", "", `tcp_flags is "sin"`}, {"syn,-syn", "", "tcp_flags is"}, {"syn|fin", "", "tcp_flags is"}, {"all", "", "tcp_flags is"},
		{"", "200-100", `packet_size is "200-100"`}, {"", "0", "packet_size is"}, {"", "-", "packet_size is"}, {"", "1 400", "packet_size is"}, {"", "70000", "packet_size is"},
	} {
		filter, err := OverrideFilter(pasted, test.tcpFlags, test.packetSize)
		if err == nil && explain.FormatFilter(filter) != test.expected || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("OverrideFilter(%q, %q) = %v, %v; expected %s", test.tcpFlags, test.packetSize, filter, err, test.expected)
		}
	}
}

func TestParseTakesTheInnerFlowOfATunnel(t *testing.T) {
	numericCapture := strings.NewReplacer("host-a", "192.0.2.1", "host-b", "192.0.2.2").Replace(verboseTunnelCapture)
	const inner = "IP 10.0.1.5.51514 > 10.0.2.9.443: Flags [S], seq 1, length 0"
	for _, text := range []string{
		verboseTunnelCapture, numericCapture, numericCapture + "\n" + numericCapture,
		"10:00:00.0 IP 192.0.2.1.26000 > 192.0.2.2.4789: VXLAN, flags [I] (0x08), vni 7\n" + inner,
		"10:00:00.0 IP 192.0.2.1.26000 > 192.0.2.2.6081: Geneve, Flags [C], vni 0x7, options [8 bytes]: " + inner,
		"IP6 (hlim 64, next-header UDP (17) payload length: 90) fd00::1.26000 > fd00::2.4790: VXLAN-GPE, flags [IP], vni 7\n\t" + inner,
		strings.Replace(numericCapture, "VXLAN", "[bad udp cksum 0x1 -> 0x2!] VXLAN", 1),
		strings.Replace(numericCapture, "VXLAN, flags [I] (0x08), vni 7", "[no cksum] Geneve, Flags [C], vni 0x7, proto TEB (0x6558), options [class (0x102) type 0x80(C)]", 1),
		strings.ReplaceAll(numericCapture, "IP (", "52:54:00:aa:bb:01 > 52:54:00:aa:bb:02, ethertype IPv4 (0x0800), length 124: ("),
		"IP 192.0.2.1 > 192.0.2.2: GREv0, key=0x7, length 68: " + inner,
		"IP 192.0.2.1 > 192.0.2.2: " + inner + " (ipip-proto-4)",
		"tunnel(tun_id=0x7,src=192.0.2.1,dst=192.0.2.2,geneve({class=0x102}),flags(+key)),ipv4(src=10.0.1.5,dst=10.0.2.9,proto=6),tcp(src=51514,dst=443)",
	} {
		assertParses(t, text, tcpFlow)
		assertNotices(t, text, "inner flow was taken")
	}
	for _, capture := range []string{verboseTunnelCapture, numericCapture} {
		outer := capture[:strings.LastIndex(capture, "\n")]
		for _, text := range []string{outer, outer + "\nARP, Request who-has 10.0.2.9 tell 10.0.1.5, length 28"} {
			if result, err := Parse(text); err == nil || !strings.Contains(err.Error(), "a tunnel, not a tenant's flow") {
				t.Errorf("Parse(%q) = %v, %v; expected an error that names the tunnel", text, result, err)
			}
		}
	}
	assertParses(t, "udp 192.0.2.1:26000 -> 192.0.2.2:4789", "udp 192.0.2.1:26000 -> 192.0.2.2:4789")
	assertNotices(t, "IP 192.0.2.1.26000 > 192.0.2.2.4789: UDP, length 82", "port 4789 is that of VXLAN")
}
