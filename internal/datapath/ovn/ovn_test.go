package ovn

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/slowtest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const southboundSchema, northboundSchema = "/usr/share/ovn/ovn-sb.ovsschema", "/usr/share/ovn/ovn-nb.ovsschema"

// server is an ovsdb-server with OVN's databases and that of a host, on db.sock in its directory.
type server struct {
	*testing.T
	directory string
	process   *exec.Cmd
}

func (s *server) getAddress() string { return "unix:" + filepath.Join(s.directory, "db.sock") }

func (s *server) run(program string, arguments ...string) {
	s.Helper()
	if output, err := exec.Command(program, arguments...).CombinedOutput(); err != nil {
		s.Fatalf("%s %q: %s: %v", program, arguments, output, err)
	}
}

// change runs ovn-sbctl or ovs-vsctl with arguments, in which + stands for a space.
func (s *server) change(program, arguments string) {
	s.Helper()
	words := []string{"--db=" + s.getAddress(), "--timeout=60"}
	for word := range strings.FieldsSeq(arguments) {
		words = append(words, strings.ReplaceAll(word, "+", " "))
	}
	s.run(program, words...)
}

func startServer(t *testing.T, flags ...string) *server {
	if _, err := os.Stat(southboundSchema); err != nil {
		t.Skipf("OVN is not installed: %v", err)
	}
	slowtest.Skip(t)
	directory, err := os.MkdirTemp("", "ovn") // The path of t.TempDir is too long for a socket.
	if err != nil {
		t.Fatal(err)
	}
	s, southbound, local := &server{T: t, directory: directory}, filepath.Join(directory, "sb.db"), filepath.Join(directory, "conf.db")
	s.run("ovsdb-tool", "create", southbound, southboundSchema)
	s.run("ovsdb-tool", "create", local)
	northbound := filepath.Join(directory, "nb.db")
	s.run("ovsdb-tool", "create", northbound, northboundSchema)
	s.process = exec.Command("ovsdb-server", append(flags, southbound, northbound, local, "--remote=p"+s.getAddress(), "--unixctl=none", "-vsyslog:off")...)
	if err := s.process.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = errors.Join(s.process.Process.Kill(), s.process.Wait(), os.RemoveAll(directory)) })
	s.change("ovs-vsctl", "--retry --no-wait init -- set open . external_ids:system-id=hv1 external_ids:ovn-remote="+s.getAddress())
	s.change("ovn-sbctl", `chassis-add hv1 geneve 192.0.2.1 -- chassis-add hv2 geneve 2001:db8::2 -- chassis-add hv3 geneve 192.0.2.3
		-- --id=@blue create datapath_binding tunnel_key=7 external_ids:name=blue
		-- create port_binding logical_port=p1 tunnel_key=1 datapath=@blue mac="02:00:00:00:00:01+10.0.0.1+fd00::1/64"
			external_ids:"neutron:device_id"=instance-1 external_ids:"neutron:project_id"=acme
		-- create port_binding logical_port=p2 tunnel_key=2 datapath=@blue mac=unknown
		-- create port_binding logical_port=unbound tunnel_key=3 datapath=@blue
		-- create port_binding logical_port=router tunnel_key=4 datapath=@blue type=patch`)
	s.change("ovn-sbctl", `lsp-bind p1 hv1 -- lsp-bind p2 hv2 -- lsp-bind router hv1 -- set chassis hv3 external_ids:hoptrace-agent-address="agent-3:9"`)
	return s
}

func TestInventoryFollowsTheDatabase(t *testing.T) {
	s := startServer(t)
	const unchanged = `switches {id: "hv1" agent_address: "192.0.2.1:7444"} switches {id: "hv2" agent_address: "[2001:db8::2]:7444"}
		switches {id: "hv3" agent_address: "agent-3:9"} networks {id: "blue" tenant: "acme"}`
	const first = `nics {vm: "instance-1" name: "p1" network_id: "blue" addresses: ["10.0.0.1", "fd00::1"] switch_id: "%s"}`
	steps := []struct{ expected, next string }{
		{fmt.Sprintf(first, "hv1") + `nics {vm: "p2" name: "eth0" network_id: "blue" switch_id: "hv2"}`, "lsp-unbind p2"},
		{fmt.Sprintf(first, "hv1"), "lsp-unbind p1 -- lsp-bind p1 hv3"},
		{fmt.Sprintf(first, "hv3"), ""},
	}
	// The first address refuses the connection.
	err := FollowInventory(t.Context(), Remote{Addresses: s.getAddress() + ".missing, " + s.getAddress()}, Remote{}, 7444, func(entries *pb.InventoryEntries, _ string) error {
		step, expected := steps[0], &pb.InventoryEntries{}
		if err := prototext.Unmarshal([]byte(unchanged+step.expected), expected); err != nil || !proto.Equal(entries, expected) {
			return fmt.Errorf("the inventory is {%v}, expected {%v}: %w", entries, expected, err)
		}
		if steps = steps[1:]; step.next == "" {
			return s.process.Process.Kill()
		}
		return exec.Command("ovn-sbctl", append([]string{"--db=" + s.getAddress()}, strings.Fields(step.next)...)...).Run()
	})
	if len(steps) > 0 || !strings.Contains(err.Error(), "read the southbound database at unix:") {
		t.Errorf("%d steps remain and the error is %v, expected none and the end of the connection", len(steps), err)
	}
}

func TestInventoryFollowsDynamicAddresses(t *testing.T) {
	s := startServer(t)
	remote, missing := Remote{Addresses: s.getAddress()}, Remote{Addresses: s.getAddress() + ".missing"}
	importWithoutNorthbound := func() error {
		return FollowInventory(t.Context(), remote, missing, 1, func(_ *pb.InventoryEntries, _ string) error { return context.Canceled })
	}
	if err := importWithoutNorthbound(); !errors.Is(err, context.Canceled) {
		t.Errorf("with static addresses the error is %v, expected the inventory", err)
	}
	s.change("ovn-sbctl", "set port_binding p2 mac=dynamic")
	s.change("ovn-nbctl", `ls-add blue -- lsp-add blue p2 -- set logical_switch_port p2 dynamic_addresses="02:00:00:00:00:02+10.0.0.2+fd00::2"`)
	if err := importWithoutNorthbound(); !strings.Contains(err.Error(), "northbound database at") {
		t.Errorf("with dynamic addresses the error is %v, expected that of the northbound database", err)
	}
	var addresses []string
	err := FollowInventory(t.Context(), remote, remote, 1, func(entries *pb.InventoryEntries, _ string) error {
		if addresses = append(addresses, fmt.Sprint(entries.GetNics()[1].GetAddresses())); len(addresses) == 2 {
			return context.Canceled
		}
		return exec.Command("ovn-nbctl", "--db="+s.getAddress(), "set", "logical_switch_port", "p2", `dynamic_addresses="02:00:00:00:00:02 10.0.0.3"`).Run()
	})
	if expected := []string{"[10.0.0.2 fd00::2]", "[10.0.0.3]"}; !slices.Equal(addresses, expected) {
		t.Errorf("the addresses of p2 are %q (error %v), expected %q", addresses, err, expected)
	}
}

func TestTLSAcceptsOnlyTheAuthority(t *testing.T) {
	var directories [2]string
	for index := range directories {
		authority, err := pki.NewAuthority(0)
		if err != nil {
			t.Fatal(err)
		}
		credentials, err := authority.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleCollector, Name: "node"}})
		if directories[index] = filepath.Join(t.TempDir(), "node"); err != nil || credentials.WriteDirectory(directories[index]) != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil || listener.Close() != nil {
		t.Fatal(err)
	}
	remote := Remote{"ssl:" + listener.Addr().String(), directories[0] + "/node-key.pem", directories[0] + "/node.pem", directories[0] + "/ca.pem", nil}
	startServer(t, fmt.Sprintf("--remote=pssl:%d:127.0.0.1", listener.Addr().(*net.TCPAddr).Port), "-p", remote.PrivateKeyFile, "-c", remote.CertificateFile, "-C", remote.AuthorityFile)
	follow := func() error {
		return FollowInventory(t.Context(), remote, Remote{}, 1, func(_ *pb.InventoryEntries, _ string) error { return context.Canceled })
	}
	if err := follow(); !errors.Is(err, context.Canceled) {
		t.Errorf("with the server's authority the error is %v, expected the inventory", err)
	}
	if remote.AuthorityFile = directories[1] + "/ca.pem"; !strings.Contains(follow().Error(), "unknown authority") {
		t.Errorf("with another authority the error is %v", follow())
	}
}

func TestTopologyAndRefusals(t *testing.T) {
	s := startServer(t)
	s.change("ovs-vsctl", "--no-wait add-br br-int -- add-port br-int tap1 -- set interface tap1 external_ids:iface-id=p1 -- add-port br-int tap9 -- set interface tap9 external_ids:iface-id=gone")
	reader := &Reader{Host: Host{RunDirectory: s.directory}, SwitchID: "hv1"}
	topology, err := reader.ReadTopology(t.Context())
	if err != nil || !slices.Equal(topology.Ports, []Port{{"tap1", "instance-1/p1", 7, "p1", 1}}) || fmt.Sprint(topology.Peers) != "map[192.0.2.3:hv3 2001:db8::2:hv2]" {
		t.Fatalf("the topology is %+v (error %v)", topology, err)
	}
	for _, test := range [][2]string{
		{"set open . external_ids:system-id=hv9", `--switch-id is "hv1", expected the name of the chassis, "hv9"`},
		{"set bridge br-int datapath_type=netdev", "datapath_type=netdev"},
		{"set open . other_config:hw-offload=true", "hw-offload"},
		{"set open . other_config:hw-offload=True", "hw-offload"},
	} {
		s.change("ovs-vsctl", "--no-wait "+test[0])
		if _, err := reader.ReadTopology(t.Context()); !errors.Is(err, ErrUnsupportedHost) || !strings.Contains(err.Error(), test[1]) {
			t.Errorf("after %q the error is %v, expected %q in it", test[0], err, test[1])
		}
		if err := reader.CheckOffload(t.Context()); errors.Is(err, ErrUnsupportedHost) != (test[1] == "hw-offload") {
			t.Errorf("after %q CheckOffload returns %v, expected a refusal only with hw-offload", test[0], err)
		}
	}
}

const exampleTrace = `bridge("br-int")
 0. in_port=1, priority 100
    resubmit(,40)
43. ip,reg15=0x2,metadata=0x1, priority 100, cookie 0xa1b2c3d
    ct(table=44,zone=NXM_NX_REG13[0..15])
    drop
Datapath actions: ct(zone=2),recirc(0x7)

44. udp,reg0=0x200/0x200,reg15=0x2,metadata=0x1,tp_dst=7001, priority 2001, cookie 0x7d5e6f8a
    drop
Datapath actions: `

func TestParseTrace(t *testing.T) {
	for actions, expectedDrop := range map[string]bool{
		"drop": true, "ct_clear": true, "ct_clear,3": false, "ct(commit,zone=2,mark=0x1/0x1,nat(src))": true, "3": false, "ct(commit,zone=2,nat(src)),3": false,
		"ct(commit,zone=2),recirc(0x8)": false, "userspace(pid=1,controller(reason=1))": false, "ct(commit,zone=2),set(ipv4(ttl=63))": false,
	} {
		matched, isDropped := parseTrace(exampleTrace + actions + "\n")
		if isDropped != expectedDrop || !slices.Equal(matched, []matchedFlow{{100, 0xa1b2c3d, "1", 43}, {2001, 0x7d5e6f8a, "1", 44}}) {
			t.Errorf("with the actions %q the flows are %x and isDropped is %t, expected %t", actions, matched, isDropped, expectedDrop)
		}
	}
}

func TestDecidingFlowNamesTheACL(t *testing.T) {
	makeFlow := func(stage string, priority int, hint string) logicalFlow {
		return logicalFlow{Priority: priority, Match: "reg8[30..31] == 0 && reg0[9] == 1 && (udp)", ExternalIDs: stringMap{"stage-name": stage, "stage-hint": hint}}
	}
	acl, action := makeFlow("ls_out_acl_eval", 2001, "acl"), makeFlow("ls_out_acl_action", 1000, "")
	const ruleText = "to-lport 1001 (udp) drop"
	for name, test := range map[string]struct {
		flows        []logicalFlow
		expectedText string
	}{
		"OVN 23.03":         {[]logicalFlow{makeFlow("ls_out_acl", 2001, "acl")}, ruleText},
		"OVN 23.06":         {[]logicalFlow{acl, action}, ruleText},
		"not sampled":       {[]logicalFlow{acl, makeFlow("ls_out_acl_sample", 0, ""), action}, ruleText},
		"sampled":           {[]logicalFlow{acl, makeFlow("ls_out_acl_sample", 1100, "acl"), action}, ruleText},
		"an invalid packet": {[]logicalFlow{acl, makeFlow("ls_out_acl_eval", 65532, ""), action}, ""},
		"no earlier flow":   {[]logicalFlow{action}, ""},
	} {
		var matched []matchedFlow
		for index, listed := range test.flows {
			matched = append(matched, matchedFlow{priority: listed.Priority, cookie: uint32(index)})
		}
		deciding, cookie, err := findDecidingFlow(matched, func(matched matchedFlow) (logicalFlow, error) { return test.flows[matched.cookie], nil })
		drop := describeDrop(deciding)
		if err != nil || (drop == nil) != (test.expectedText == "") || drop != nil && (drop.RuleText != test.expectedText || cookie != 0) {
			t.Errorf("%s: the drop is %+v by flow %d (error %v), expected %q by the first", name, drop, cookie, err, test.expectedText)
		}
	}
}

func TestFormatFlow(t *testing.T) {
	packet := &Packet{
		Peer: netip.MustParseAddr("192.0.2.1"), FirstOption: [8]byte{1, 2, 0x80, 1, 0, 1, 0, 2}, HardwareAddresses: [12]byte{5: 2, 11: 1}, Lifetime: 64, ICMPType: [2]byte{128},
		Flow: flow.Tuple{Network: 7, Protocol: flow.ICMPv6, Source: netip.MustParseAddr("fd00::1"), Destination: netip.MustParseAddr("fd00::2")},
	}
	const expected = "in_port=3,dl_dst=00:00:00:00:00:02,dl_src=00:00:00:00:00:01,tun_id=7,tun_metadata0=0x00010002," +
		"ipv6,ipv6_src=fd00::1,ipv6_dst=fd00::2,nw_proto=58,nw_ttl=64,icmpv6_type=128,icmpv6_code=0"
	if actual := formatFlow(packet, 3); actual != expected {
		t.Errorf("the flow is %q, expected %q", actual, expected)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(exampleTrace + "drop\n")
	f.Add(`{"Port_Binding":{"u":{"new":{"logical_port":"p","chassis":["uuid","c"],"mac":["set",["a 10.0.0.1"]],"external_ids":["map",[["k","v"]]]}}}}`)
	f.Fuzz(func(t *testing.T, text string) {
		if _, isDropped := parseTrace(text); isDropped && !strings.Contains(text, "Datapath actions: ") {
			t.Errorf("%q is a drop without actions", text)
		}
		var update replicaUpdate
		if json.Unmarshal([]byte(text), &update) == nil {
			state := newReplica()
			if state.apply(update); len(state.buildInventory(1).GetNics()) > len(update.Ports) {
				t.Errorf("%q gives more NICs than it has ports", text)
			}
		}
	})
}
