package realnet

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/ovshost"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/lab/switchhost"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	startTimeout = time.Minute
	pollInterval = 20 * time.Millisecond
)

// Every tenant has the same addresses. Each hop routes clientSide toward the first hop and serverSide toward the last.
var (
	clientSide, serverSide = netip.MustParsePrefix("10.1.0.0/16"), netip.MustParsePrefix("10.2.0.0/16")
	natAddress             = netip.MustParseAddr("10.1.255.1")
	virtualAddress         = netip.MustParseAddr("10.2.255.1")
	backendAddresses       = []netip.Addr{netip.MustParseAddr("10.2.0.10"), netip.MustParseAddr("10.2.0.11")}
)

// waitUntil polls attempt until it succeeds.
func waitUntil(ctx context.Context, description string, attempt func() error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for err := attempt(); err != nil; err = attempt() {
		if !sleep(ctx, pollInterval) {
			return fmt.Errorf("wait for %s: %w", description, errors.Join(context.Cause(ctx), err))
		}
	}
	return nil
}

// sleep reports whether duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

func (n *Network) startHop(ctx context.Context, h *hop) (err error) {
	if h.capture, err = n.startCapture(ctx, h.Namespace, interfaceName, h.ID); err != nil {
		return err
	}
	switch {
	case n.config.Network.Linux:
		err = n.startLinux(ctx, h)
	case h.OpenVSwitch:
		err = n.startOpenVSwitch(ctx, h)
	default:
		err = n.startStandIn(ctx, h)
	}
	if err != nil {
		return fmt.Errorf("start %s: %w", h.ID, err)
	}
	return nil
}

func (n *Network) startStandIn(ctx context.Context, h *hop) (err error) {
	setup := &switchhost.Setup{
		Baseline: faults.Baseline{Seed: n.config.Seed}, ArmAhead: n.config.ArmAhead, Switches: []string{h.ID}, Addresses: map[string]switchhost.Address{},
	}
	for id, address := range n.listTunnelAddresses() {
		setup.Addresses[id] = switchhost.Address{Tunnel: netip.AddrPortFrom(address, 0), Agent: netip.MustParseAddrPort(agentAddress)}
	}
	for _, t := range n.tenants {
		setup.Initial.ApplyTables = append(setup.Initial.ApplyTables, switchhost.SwitchTables{Switch: h.ID, Tables: n.buildTables(h, t)})
		for _, g := range t.listGuests() {
			if g.hop == h {
				setup.TapPorts = append(setup.TapPorts, switchhost.TapPort{Switch: h.ID, Port: g.getPortName(), Interface: t.getTapName()})
			}
		}
	}
	if err := h.assignAddress(); err != nil {
		return err
	}
	if _, err := h.StartLogged(n.getLogPath(h.ID), nil, ovshost.RaisePriority(n.config.LabBinary, "switch", "--name", h.ID,
		"--control-address", controlAddress, "--authority-directory", n.config.AuthorityDirectory, "--output-directory", h.directory)...); err != nil {
		return err
	}
	controlProxyAddress, controlError := n.startProxy(h, controlAddress, relayBytes)
	h.agentProxyAddress, err = n.startProxy(h, agentAddress, relayBytes)
	if err := errors.Join(controlError, err, h.waitForListener(ctx, controlAddress)); err != nil {
		return err
	}
	if h.standIn, err = switchhost.NewClient(h.ID, controlProxyAddress, n.config.Authority); err != nil {
		return err
	}
	n.addCloser(func() error { h.standIn.Close(); return nil })
	_, err = h.standIn.Start(ctx, n.config.Clock, setup)
	return err
}

func (h *hop) waitForListener(ctx context.Context, address string) error {
	return waitUntil(ctx, h.ID+" to listen on "+address, func() error {
		connection, err := h.DialTCP(address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
}

func (n *Network) listTunnelAddresses() map[string]netip.Addr {
	addresses := map[string]netip.Addr{}
	for _, h := range n.hops {
		addresses[h.ID] = h.address
	}
	for _, t := range n.tenants {
		if t.VXLANServer {
			addresses[t.getVXLANPeerID()] = t.vxlanEndpoint.address
		}
	}
	return addresses
}

func (h *hop) getLink() pb.Link { return pb.Link(pb.Link_value[h.Link]) }

// buildTables returns the part of a stand-in's tables that belongs to t.
func (n *Network) buildTables(h *hop, t *tenant) vswitch.Tables {
	var tables vswitch.Tables
	addRoute := func(destination netip.Prefix, nextHop vswitch.NextHop) {
		tables.Routes = append(tables.Routes, vswitch.Route{Network: t.network, Match: vswitch.Match{Destination: destination}, NextHops: []vswitch.NextHop{nextHop}})
	}
	if h.index > 0 {
		addRoute(clientSide, vswitch.NextHop{Peer: n.hops[h.index-1].ID, Link: n.hops[h.index-1].getLink()})
	}
	if h.index < len(n.hops)-1 {
		addRoute(serverSide, vswitch.NextHop{Peer: n.hops[h.index+1].ID, Link: h.getLink()})
	} else if t.VXLANServer {
		addRoute(serverSide, vswitch.NextHop{Peer: t.getVXLANPeerID(), Link: pb.Link_vxlan})
	}
	for _, g := range t.listGuests() {
		if g.hop == h {
			tables.Ports = append(tables.Ports,
				vswitch.Port{Name: g.getPortName(), Network: t.network, Addresses: g.addresses, Flows: []vswitch.PortFlow{{ID: t.getFlowID(g == t.server)}}})
		}
	}
	switch h.Role {
	case scenario.NAT:
		tables.Translations = []vswitch.Translation{{Network: t.network, Match: vswitch.Match{Destination: serverSide}, SourcePool: vswitch.SourcePool{Address: natAddress}}}
	case scenario.LoadBalancer:
		balancer := vswitch.Translation{Network: t.network, Match: vswitch.Match{Destination: netip.PrefixFrom(virtualAddress, virtualAddress.BitLen())}}
		for _, address := range t.server.addresses {
			balancer.Backends = append(balancer.Backends, vswitch.Backend{Address: address})
		}
		tables.Translations = []vswitch.Translation{balancer}
	}
	return tables
}

// buildFlows returns the operator's pipeline: NAT in table 0, ACLs in table 1 and routes in table 2.
func (n *Network) buildFlows(h *hop) []string {
	flows := []string{"table=0,ip,actions=resubmit(,240),resubmit(,1)"}
	if h.Role == scenario.NAT {
		const enterZone = "resubmit(,240),move:tun_id[0..15]->reg1[0..15],ct(zone=reg1[0..15],table=1"
		flows = []string{
			fmt.Sprintf("table=0,ip,nw_dst=%s,actions=%s,commit,nat(src=%s))", serverSide, enterZone, natAddress),
			fmt.Sprintf("table=0,ip,nw_dst=%s,actions=%s,nat)", clientSide, enterZone),
		}
	}
	flows = append(flows, "table=1,priority=0,actions=resubmit(,2)")
	for destination, nextHop := range map[netip.Prefix]*hop{clientSide: n.hops[h.index-1], serverSide: n.hops[h.index+1]} {
		flows = append(flows, fmt.Sprintf("table=2,ip,nw_dst=%s,actions=set_field:%s->tun_dst,load:%d->reg15,resubmit(,241),in_port",
			destination, nextHop.address, ovshost.GenevePort))
	}
	return flows
}

func (n *Network) startOpenVSwitch(ctx context.Context, h *hop) (err error) {
	if h.openVSwitch, err = ovshost.Start(ovshost.Config{
		Namespace: h.Namespace, Directory: h.directory, Address: netip.PrefixFrom(h.address, 30),
		Gateway: h.gateway, GatewayHardwareAddress: routerHardwareAddress, Flows: n.buildFlows(h),
		ReceiveBufferBytes: switchhost.DefaultReceiveBufferBytes,
	}); err != nil {
		return err
	}
	if err := n.addPermanentNeighbor(h); err != nil {
		return err
	}
	return n.setUpAgent(ctx, h, h.openVSwitch.BuildAgentArguments)
}

// addPermanentNeighbor gives the router the Ethernet address of h. ARP passes through the user-space datapath, so the router
// would otherwise discard the packets for an Open vSwitch that is paused or starved.
func (n *Network) addPermanentNeighbor(h *hop) error {
	hardwareAddress, err := h.openVSwitch.ReadHardwareAddress()
	if err != nil {
		return err
	}
	return n.router.RunIP(fmt.Sprintf("neighbor replace %s lladdr %s dev %s nud permanent", h.address, hardwareAddress, h.routerInterface))
}

// setUpAgent starts the agent beside h, and the proxy in front of it.
func (n *Network) setUpAgent(ctx context.Context, h *hop, buildArguments func(switchID, certificateDirectory, listenAddress string, peers map[string]netip.Addr) ([]string, error)) error {
	credentials, err := n.config.Authority.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleAgent, Name: h.ID}})
	if err != nil {
		return err
	}
	certificateDirectory := filepath.Join(h.directory, "certificates")
	arguments, err := buildArguments(h.ID, certificateDirectory, agentAddress, n.listTunnelAddresses())
	if err := errors.Join(err, credentials.WriteDirectory(certificateDirectory)); err != nil {
		return err
	}
	h.agentCommand = slices.Concat(n.config.ProductCommand, arguments, []string{"--arm-ahead=" + strconv.FormatBool(n.config.ArmAhead)})
	if h.linux != nil {
		h.agentCommand = append(h.agentCommand, "--record-file", filepath.Join(h.directory, "records"))
	}
	if h.agentProxyAddress, err = n.startRecordingProxy(h, credentials); err != nil {
		return err
	}
	return n.startAgent(ctx, h)
}

func (n *Network) startAgent(ctx context.Context, h *hop) (err error) {
	if h.agent, err = h.StartLogged(n.getLogPath(h.ID), nil, h.agentCommand...); err != nil {
		return err
	}
	n.recordAgentEvent(h, eventlog.TracerEvent{Kind: eventlog.AgentStarted})
	n.recordStarvation(h)
	return h.waitForListener(ctx, agentAddress)
}
