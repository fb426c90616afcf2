package ovn

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// southboundLoad is what the clients of a proxy have cost its server.
type southboundLoad struct {
	connectionCount, bindingScanCount, replyBytes int
}

// proxy stands between a host and its southbound database.
type proxy struct {
	mutex      sync.Mutex // Guards load and isRefusing.
	load       southboundLoad
	isRefusing bool
}

// startProxy makes a new proxy the ovn-remote of the host of s.
func (s *server) startProxy() *proxy {
	path, p := filepath.Join(s.directory, "proxy.sock"), &proxy{}
	listener, err := net.Listen("unix", path)
	testrequire.NoError(s.T, err)
	var group sync.WaitGroup
	s.Cleanup(func() {
		_ = listener.Close()
		group.Wait()
	})
	group.Go(func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			group.Go(func() { p.forwardRequests(client, filepath.Join(s.directory, "db.sock")) })
		}
	})
	s.change("ovs-vsctl", "--no-wait set open . external_ids:ovn-remote=unix:"+path+" -- add-br br-int")
	return p
}

func (p *proxy) forwardRequests(client io.ReadWriteCloser, serverPath string) {
	defer client.Close()
	p.mutex.Lock()
	p.load.connectionCount++
	isRefusing := p.isRefusing
	p.mutex.Unlock()
	server, err := net.Dial("unix", serverPath)
	if err != nil {
		return
	}
	defer server.Close()
	requests, replies := json.NewDecoder(client), json.NewDecoder(server)
	for request, reply := (json.RawMessage{}), (json.RawMessage{}); !isRefusing && requests.Decode(&request) == nil; {
		if _, err := server.Write(request); err != nil || replies.Decode(&reply) != nil {
			return
		}
		p.mutex.Lock()
		p.load.replyBytes += len(reply)
		if bytes.Contains(request, []byte(`"Port_Binding"`)) && !bytes.Contains(request, []byte(`"where":[["_uuid"`)) {
			p.load.bindingScanCount++
		}
		p.mutex.Unlock()
		_, _ = client.Write(reply) // The next read fails too.
	}
}

// takeLoad returns the load since the last call.
func (p *proxy) takeLoad() (load southboundLoad) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	load, p.load = p.load, southboundLoad{}
	return load
}

func (p *proxy) setRefusing(isRefusing bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRefusing = isRefusing
}

func formatPortCommand(logicalName string) string {
	return fmt.Sprintf(" -- add-port br-int tap-%[1]s -- set interface tap-%[1]s external_ids:iface-id=%[1]s", logicalName)
}

func formatTunnelCommand(chassisName, address string) string {
	return fmt.Sprintf(" -- add-port br-int ovn-%[1]s external_ids:ovn-chassis-id=%[1]s@%[2]s -- set interface ovn-%[1]s type=geneve options:remote_ip=%[2]s", chassisName, address)
}

func describeTopology(topology Topology) string {
	var names []string
	for _, port := range topology.Ports {
		names = append(names, port.Name)
	}
	return strings.Join(append(names, slices.Sorted(maps.Values(topology.Peers))...), " ")
}

func TestChangesOfAHostScanTheBindingsOnlyForANewPort(t *testing.T) {
	t.Parallel()
	s := startServer(t)
	p, reader := s.startProxy(), &Reader{Host: Host{RunDirectory: s.directory}, SwitchID: "hv1"}
	const recreateP2 = "destroy port_binding p2 -- --id=@blue get datapath_binding blue -- create port_binding logical_port=p2 tunnel_key=9 datapath=@blue external_ids:hoptrace-port=vm2/new"
	const ports = "instance-1/p1 p2/eth0 router/eth0"
	for _, step := range []struct {
		name, southboundChange, localChange, expectedTopology string
		invalidates                                           bool
		expectedConnectionCount, expectedScanCount            int
	}{
		{"the start", "", formatPortCommand("p1") + formatPortCommand("router"), "instance-1/p1 router/eth0 hv2 hv3", false, 1, 1},
		{"no change", "", "", "instance-1/p1 router/eth0 hv2 hv3", false, 0, 0},
		{"a port of another chassis", "", formatPortCommand("p2"), ports + " hv2 hv3", false, 1, 1},
		{"a chassis joins", "chassis-add hv4 geneve 192.0.2.4", formatTunnelCommand("hv4", "192.0.2.4"), ports + " hv2 hv3 hv4", false, 0, 0},
		{"a chassis leaves", "chassis-del hv4", "del-port ovn-hv4", ports + " hv2 hv3", false, 1, 0},
		{"a new name", "set port_binding p2 external_ids:hoptrace-port=vm2/eth1", "", "instance-1/p1 vm2/eth1 router/eth0 hv2 hv3", true, 1, 0},
		{"a replaced binding", recreateP2, "", "instance-1/p1 vm2/new router/eth0 hv2 hv3", true, 1, 1},
		{"a port without a binding", "", "del-port tap-p2" + formatPortCommand("late"), "instance-1/p1 router/eth0 hv2 hv3", false, 1, 1},
		{"another port goes", "", "del-port tap-router", "instance-1/p1 hv2 hv3", false, 1, 0},
		{"the binding appears", "set port_binding unbound logical_port=late", "set interface tap-late external_ids:ovn-installed=true", "late/eth0 instance-1/p1 hv2 hv3", false, 1, 1},
	} {
		if step.southboundChange != "" {
			s.change("ovn-sbctl", step.southboundChange)
		}
		if step.localChange != "" {
			s.change("ovs-vsctl", "--no-wait "+step.localChange)
		}
		if step.invalidates {
			reader.Invalidate()
		}
		topology, err := reader.ReadTopology(t.Context())
		if actual := describeTopology(topology); err != nil || actual != step.expectedTopology {
			t.Fatalf("%s: the topology is %q (error %v), expected %q", step.name, actual, err, step.expectedTopology)
		}
		if load := p.takeLoad(); load.connectionCount != step.expectedConnectionCount || load.bindingScanCount != step.expectedScanCount {
			t.Errorf("%s: the load is %+v, expected %d connections and %d scans", step.name, load, step.expectedConnectionCount, step.expectedScanCount)
		}
	}
	s.change("ovn-sbctl", "set port_binding p1 external_ids:hoptrace-port=vm1/eth1")
	names, err := reader.ReadPortNames(t.Context(), []string{"p1", "late"})
	if load := p.takeLoad(); err != nil || fmt.Sprint(names) != "map[late:late/eth0 p1:vm1/eth1]" || load.bindingScanCount != 0 {
		t.Errorf("the names are %v (error %v) at the load %+v, expected the present ones without a scan", names, err, load)
	}
}

func TestReaderBacksOffAfterAFailure(t *testing.T) {
	t.Parallel()
	s := startServer(t)
	p, reader := s.startProxy(), &Reader{Host: Host{RunDirectory: s.directory}, SwitchID: "hv1"}
	p.setRefusing(true)
	for _, expectedDelay := range []time.Duration{1, 2, 4, 8, 16, 30, 30} {
		reader.retryTime = time.Time{}
		startTime := time.Now()
		_, err := reader.ReadTopology(t.Context())
		if expectedDelay *= time.Second; err == nil || reader.retryTime.Sub(startTime) < expectedDelay/2 || time.Until(reader.retryTime) > expectedDelay {
			t.Fatalf("the error is %v and the retry is in %s, expected a failure and %s or down to half of that", err, time.Until(reader.retryTime), expectedDelay)
		}
	}
	p.takeLoad()
	p.setRefusing(false)
	_, topologyError := reader.ReadTopology(t.Context())
	_, nameError := reader.ReadPortNames(t.Context(), []string{"p1"})
	if load := p.takeLoad(); topologyError == nil || nameError == nil || load.connectionCount != 0 {
		t.Errorf("before the retry the errors are %v and %v at the load %+v, expected the failure and no connection", topologyError, nameError, load)
	}
	reader.retryTime = time.Time{}
	if _, err := reader.ReadTopology(t.Context()); err != nil || reader.retryDelay != 0 {
		t.Errorf("after the retry the error is %v and retryDelay is %s, expected neither", err, reader.retryDelay)
	}
}

func TestHostsSpreadOverTheServers(t *testing.T) {
	hostCounts := map[string]int{}
	for index := range 900 {
		addresses := strings.Split(shuffleAddresses("tcp:a:1,tcp:b:1,tcp:c:1", "hv"+strconv.Itoa(index)), ",")
		hostCounts[addresses[0]]++
		if slices.Sort(addresses); fmt.Sprint(addresses) != "[tcp:a:1 tcp:b:1 tcp:c:1]" {
			t.Fatalf("host %d has the addresses %q, expected all three", index, addresses)
		}
	}
	if busiestCount := slices.Max(slices.Collect(maps.Values(hostCounts))); busiestCount > 350 {
		t.Errorf("the first servers of 900 hosts are %v, expected about 300 for each", hostCounts)
	}
}

func TestLookupOfACookieReadsNoFlowsOfOtherDatapaths(t *testing.T) {
	t.Parallel()
	s := startServer(t)
	p := s.startProxy()
	const createFlow = " -- create logical_flow pipeline=ingress priority=100 actions=drop "
	command := "--id=@blue get datapath_binding blue -- --id=@red create datapath_binding tunnel_key=8 -- --id=@both create logical_dp_group datapaths=@blue,@red" +
		createFlow + "match=own logical_datapath=@blue" + createFlow + "match=shared logical_dp_group=@both"
	for index := range 200 {
		command += createFlow + "logical_datapath=@red match=port" + strconv.Itoa(index)
	}
	s.change("ovn-sbctl", command)
	explainer := &Explainer{Host: Host{RunDirectory: s.directory}}
	state, err := explainer.readLocalState(t.Context())
	testrequire.NoError(t, err)
	c, err := state.dialSouthbound(t.Context())
	testrequire.NoError(t, err)
	defer c.close()
	for match, expectedMatch := range map[string]string{"own": "own", "shared": "shared", "port1": ""} {
		flows, err := selectRows[logicalFlow](c, southboundDatabase, whereEqual("match", encode(match)))
		testrequire.NoError(t, err)
		cookie, err := strconv.ParseUint(string(flows[0].UUID[:8]), 16, 32)
		testrequire.NoError(t, err)
		p.takeLoad()
		found, err := explainer.findLogicalFlow(t.Context(), state, matchedFlow{priority: 100, cookie: uint32(cookie), datapathKey: "7"})
		if load := p.takeLoad(); err != nil || found.Match != expectedMatch || load.replyBytes > 2000 {
			t.Errorf("the cookie of %q gives the match %q (error %v) at the load %+v, expected %q and under 2000 bytes", match, found.Match, err, load, expectedMatch)
		}
	}
}

func TestFlowBasedTunnelReachesEveryPeer(t *testing.T) {
	t.Parallel()
	s := startServer(t)
	s.change("ovs-vsctl", "--no-wait add-br br-int"+formatTunnelCommand("any", "flow")+formatTunnelCommand("hv3", "192.0.2.3"))
	reader := &Reader{Host: Host{RunDirectory: s.directory}, SwitchID: "hv1"}
	state, err := reader.readLocalState(t.Context())
	testrequire.NoError(t, err)
	for peer, expectedName := range map[netip.Addr]string{netip.MustParseAddr("192.0.2.3"): "ovn-hv3", netip.MustParseAddr("2001:db8::2"): "ovn-any", {}: ""} {
		if input, _ := state.findInputInterface(&Packet{Peer: peer}); input.Name != expectedName {
			t.Errorf("a packet from %s comes by %q, expected %q", peer, input.Name, expectedName)
		}
	}
	_, err = reader.ReadTopology(t.Context())
	testrequire.NoError(t, err)
	s.change("ovn-sbctl", "chassis-add hv4 geneve 192.0.2.4")
	reader.peersTime = reader.peersTime.Add(-flowBasedPeersLifetime)
	if topology, err := reader.ReadTopology(t.Context()); err != nil || describeTopology(topology) != "hv2 hv3 hv4" {
		t.Errorf("the topology is %+v (error %v), expected the new peer", topology, err)
	}
}
