package flowtext_test

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/input/flowtext"
)

// pasteCase has the placeholders <A>, <B> and <R> for the client, the server and a router.
type pasteCase struct {
	text string
	// expectedFlow is empty for a refusal. expectedMessage is a part of the refusal or of a notice, or empty for no notice.
	expectedFlow, expectedMessage string
}

const (
	connectionFlow = "tcp 10.0.1.5:51514 -> 10.0.2.9:443"
	anyFlow        = "any 10.0.1.5:* -> 10.0.2.9:*"
	serviceFlow    = "tcp 10.0.1.5:* -> 10.0.2.9:443"
)

func checkPastes(t *testing.T, cases []pasteCase) {
	addresses := strings.NewReplacer("<A>", "10.0.1.5", "<B>", "10.0.2.9", "<R>", "10.0.1.1")
	for _, test := range cases {
		for _, lineBreak := range []string{"\n", "\r\n", " "} {
			text := strings.ReplaceAll(addresses.Replace(test.text), "\n", lineBreak)
			result, err := flowtext.Parse(text)
			actualFlow, message := result.Selector.String(), strings.Join(result.Notices, " ")
			if err != nil {
				actualFlow, message = "", err.Error()
			}
			if actualFlow != test.expectedFlow || !strings.Contains(message, test.expectedMessage) || test.expectedMessage == "" && message != "" {
				t.Errorf("%q gives %q with %q, expected %q with %q", text, actualFlow, message, test.expectedFlow, test.expectedMessage)
			}
		}
	}
}

func TestICMPErrorIsNeverTheFlow(t *testing.T) {
	const refusal, notice = "ICMP error about a packet that 10.0.1.5 sent", "The flow that it is about was taken"
	checkPastes(t, []pasteCase{
		{"12:00:00.000001 eth0  Out IP <R> > <A>: ICMP host 203.0.113.9 unreachable - admin prohibited filter, length 68", "", refusal},
		{"IP <R> > <A>: ICMP <B> unreachable - need to frag (mtu 1400), length 556", "", refusal},
		{"IP <R> > <A>: ICMP time exceeded in-transit, length 68", "", refusal},
		{"IP <R> > <A>: ICMP redirect <B> to host 10.0.1.2, length 68", "", refusal},
		{"IP6 2001:db8::1 > 2001:db8::5: ICMP6, packet too big, mtu 1400, length 1240", "", "that 2001:db8::5 sent"},
		{"7 0.001203 <R> → <A> ICMP 102 Destination unreachable (Communication administratively filtered)", "", refusal},
		{"7 0.001203 <R> <A> ICMP 102 Time-to-live exceeded (Time to live exceeded in transit)", "", refusal},
		{"<R> (host) -> <A> (ID:7) to-endpoint FORWARDED (ICMPv4 DestinationUnreachable(Port))", "", refusal},
		{"IN=eth0 OUT= SRC=<R> DST=<A> LEN=88 PROTO=ICMP TYPE=11 CODE=0", "", refusal},
		{"%SEC-6-IPACCESSLOGDP: list 101 denied icmp <R> -> <A> (3/4), 1 packet", "", refusal},
		{"recirc_id(0),eth_type(0x0800),ipv4(src=<R>,dst=<A>,proto=1,frag=no),icmp(type=3,code=4)", "", refusal},
		{"trace id 1a2b inet filter input packet: iif \"eth0\" ip saddr <R> ip daddr <A> ip protocol icmp icmp type destination-unreachable", "", refusal},
		{"IP <B> > <A>: ICMP <B> udp port 53 unreachable, length 68", "udp 10.0.1.5:* -> 10.0.2.9:53", notice},
		{"IP6 2001:db8::9 > 2001:db8::5: ICMP6, destination unreachable, unreachable port, 2001:db8::9 udp port 53, length 68", "udp [2001:db8::5]:* -> [2001:db8::9]:53", notice},
		{"12:00:00.1 IP (tos 0xc0, ttl 64, id 7, offset 0, flags [none], proto ICMP (1), length 88)\n    <R> > <A>: ICMP host <B> unreachable - admin prohibited filter, length 68\n" +
			"\tIP (tos 0x0, ttl 63, id 9, offset 0, flags [DF], proto TCP (6), length 60)\n    <A>.51514 > <B>.443: Flags [S], seq 1, win 64240, length 0", connectionFlow, notice},
		{"12:00:00.1 IP <A>.51514 > <B>.443: Flags [S], seq 1, length 0\n12:00:00.2 IP <R> > <A>: ICMP host <B> unreachable, length 68", connectionFlow, notice},
		{"IP <A> > <B>: ICMP echo request, id 7, seq 1, length 64\nIP <R> > <A>: ICMP time exceeded in-transit, length 92", "icmp 10.0.1.5 -> 10.0.2.9", notice},
		{"IN=eth0 SRC=<R> DST=<A> LEN=88 PROTO=ICMP TYPE=3 CODE=4 [SRC=<A> DST=<B> LEN=1500 DF PROTO=TCP SPT=51514 DPT=443 ACK URGP=0 ] MTU=1400", connectionFlow, notice},
		{"%ASA-4-313005: No matching connection for ICMP error message: icmp src outside:<R> dst inside:<A> (type 3, code 3) on outside interface.  " +
			"Original IP payload: tcp src <A>/51514 dst <B>/443.", connectionFlow, notice},
		{"icmp <A> -> <B> is unreachable", "icmp 10.0.1.5 -> 10.0.2.9", ""},
		{"read tcp <A>:51514-><B>:443: network is unreachable", connectionFlow, ""},
		{"icmp,nw_src=<R>,nw_dst=<A>,icmp_type=3", "icmp 10.0.1.1 -> 10.0.1.5", "icmp_type=3"},
	})
}

func TestToolArgumentsNameNoProtocol(t *testing.T) {
	const missing, microflow = "names no protocol", " ls1 'inport==\"p1\" && ip4.src==<A> && ip4.dst==<B>"
	checkPastes(t, []pasteCase{
		{"ovn-trace --db=tcp:HOST:6642" + microflow + "'", anyFlow, missing},
		{"ovn-trace --db=tcp:192.0.2.1:6642,tcp:192.0.2.2:6642" + microflow + "'", anyFlow, missing},
		{"ovn-trace --db 'tcp:[2001:db8::1]:6642'" + microflow + "'", anyFlow, missing},
		{"OVN_SB_DB=tcp:ovn-sb.example.net:6642 ovn-trace" + microflow + "'", anyFlow, missing},
		{"ovn-trace --db=tcp:$HOST:6642" + microflow + " && icmp'", "icmp 10.0.1.5 -> 10.0.2.9", "inport"},
		{"ovn-trace --db=tcp:192.0.2.1:6642" + microflow + " && udp.dst==53'", "udp 10.0.1.5:* -> 10.0.2.9:53", "inport"},
		{"ovs-ofctl dump-flows tcp:127.0.0.1:6640 ip,nw_src=<A>,nw_dst=<B>", anyFlow, missing},
		{"docker -H tcp://192.0.2.1:2375 logs app: <A>:51514 -> <B>:53", "any 10.0.1.5:51514 -> 10.0.2.9:53", missing},
		{"ovn-trace --db=tcp:192.0.2.1:6642 <A>", "", "address is missing"},
		{"grep timeout /var/log/udp/app.log: <A>:51514 -> <B>:443", "any 10.0.1.5:51514 -> 10.0.2.9:443", missing},
		{"tcpdump -i gre src host <A> and dst host <B>", anyFlow, missing},
		{"tcp://<A>:51514 -> tcp://<B>:443", connectionFlow, ""},
		{"10.9.9.9 app: tcp:<A>:51514 -> <B>:443", connectionFlow, ""},
		{"--flow tcp:<A>:51514 <B>:443", connectionFlow, ""},
		{"<A> -> <B>:443/tcp", serviceFlow, ""},
	})
}

func TestRequestAndReplyAreOneFlow(t *testing.T) {
	const (
		syn    = "12:00:00.1 IP <A>.51514 > <B>.443: Flags [S], seq 1000, win 29200, length 0"
		synAck = "12:00:00.2 IP <B>.443 > <A>.51514: Flags [S.], seq 2000, ack 1001, win 14480, length 0"
		ack    = "12:00:00.3 IP <A>.51514 > <B>.443: Flags [.], ack 1, win 229, length 0"
		data   = "12:00:00.4 IP <B>.443 > <A>.51514: Flags [P.], seq 1:9, ack 1, win 229, length 8"
	)
	checkPastes(t, []pasteCase{
		{syn + "\n" + synAck + "\n" + ack, connectionFlow, ""},
		{synAck + "\n" + ack, connectionFlow, ""},
		{data + "\n" + syn, connectionFlow, ""},
		{ack + "\n" + data, connectionFlow, "does not say which end opened it"},
		{"IP <B> > <A>: ICMP echo reply, id 7, seq 1, length 64\nIP <A> > <B>: ICMP echo request, id 7, seq 2, length 64", "icmp 10.0.1.5 -> 10.0.2.9", ""},
		{"IP <B>.53 > <A>.51514: 7 1/0/0 A 192.0.2.7 (45)\nIP <A>.51514 > <B>.53: 8+ A? example.net. (29)", "udp 10.0.1.5:51514 -> 10.0.2.9:53", ""},
		{"SRC=<B> DST=<A> PROTO=TCP SPT=443 DPT=51514 ACK SYN URGP=0\nSRC=<A> DST=<B> PROTO=TCP SPT=51514 DPT=443 ACK URGP=0", connectionFlow, ""},
		{"1 0.000000 <A> → <B> TCP 74 51514 → 443 [SYN] Seq=0\n2 0.000100 <B> → <A> TCP 74 443 → 51514 [SYN, ACK] Seq=0", connectionFlow, ""},
		{"<A>:51514 <- <B>:443 to-endpoint FORWARDED (TCP Flags: SYN, ACK)\n<A>:51514 -> <B>:443 to-endpoint FORWARDED (TCP Flags: ACK)", connectionFlow, ""},
		{syn + "\n" + strings.Replace(synAck, "51514", "51515", 1), "", "more than one flow"},
		{"tcp <A>:51514 -> <B>:443\nudp <B>:443 -> <A>:51514", "", "more than one flow"},
	})
}

func TestMaskedFieldsAreWildcards(t *testing.T) {
	const start = "recirc_id(0),in_port(3),eth(src=02:00:00:00:00:01/00:00:00:00:00:00,dst=02:00:00:00:00:02),eth_type(0x0800),"
	const end = ", packets:9, bytes:666, used:0.5s, flags:S, actions:drop"
	checkPastes(t, []pasteCase{
		{start + "ipv4(src=<A>,dst=<B>,proto=6,tos=0/0,ttl=64/0,frag=no),tcp(src=51514/0,dst=443)" + end, serviceFlow, ""},
		{start + "ipv4(src=<A>/255.255.255.255,dst=<B>,proto=6/0xff,frag=no),tcp(src=0/0,dst=443/0xffff),tcp_flags(0/0)" + end, serviceFlow, ""},
		{start + "ipv4(src=<A>,dst=<B>,proto=6,frag=no),tcp(src=32768/0x8000,dst=443)" + end, serviceFlow, "masks: src=32768/0x8000"},
		{start + "ipv4(src=<A>/0.0.0.0,dst=<B>,proto=17,frag=no),udp(src=0/0,dst=0/0)" + end, "udp 0.0.0.0/0:* -> 10.0.2.9:*", ""},
		{start + "ipv4(dst=10.0.2.0/255.255.255.0,proto=6,frag=no),tcp(dst=443)" + end, "tcp 0.0.0.0/0:* -> 10.0.2.0/24:443", ""},
		{start + "ipv4(src=<A>,dst=10.0.2.0/255.0.255.0,proto=6,frag=no)" + end, "tcp 10.0.1.5:* -> 10.0.0.0/8:*", "masks: dst=10.0.2.0/255.0.255.0"},
		{start + "ipv4(src=<A>,dst=<B>,proto=6/0,frag=no)" + end, anyFlow, "names no protocol"},
		{start + "ipv4(src=0.0.0.0/0.0.0.0,dst=0.0.0.0/0.0.0.0,proto=6,frag=no)" + end, "", "both addresses are wildcards"},
		{"ct_tuple4(src=<A>,dst=192.0.2.80,proto=6,tp_src=51514,tp_dst=80),ipv4(src=<A>,dst=<B>,proto=6),tcp(src=51514,dst=443)", connectionFlow, ""},
		{"ipv6(src=::/::,dst=2001:db8::9/ffff:ffff::,proto=6,frag=no),tcp(src=0/0,dst=443)", "tcp [::/0]:* -> [2001:db8::/32]:443", ""},
		{"ipv4(dst=<B>,proto=6,frag=no),tcp(dst=443), packets:0, actions:ct(commit,nat(src=203.0.113.7)),2", "tcp 0.0.0.0/0:* -> 10.0.2.9:443", ""},
		{"ipv4(src=<A>,dst=<B>,proto=6),tcp(src=0/0,dst=443),tcp_flags(+syn-ack)", serviceFlow, ""},
		{"tcp,nw_src=<A>,nw_dst=<B>,tp_dst=0x1000/0xf000", "tcp 10.0.1.5:* -> 10.0.2.9:*", "masks: tp_dst=0x1000/0xf000"},
	})
}
