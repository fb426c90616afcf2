package ovn

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// maxRecirculationCount exceeds the passes through connection tracking that a packet makes on one host.
	maxRecirculationCount = 16
	// The hashes from 1 to maxHash reach each backend of a load balancer whose group has Open vSwitch's smallest table.
	maxHash = 16
	// northd adds aclPriorityOffset to the priority of an ACL.
	aclPriorityOffset = 1000
	// dropActions are those of a logical flow that only drops.
	dropActions = "drop;"
	// rejectVerdict is the action of an ACL that rejects, in an "eval" stage. It sets REGBIT_ACL_VERDICT_REJECT of northd.
	rejectVerdict = "reg8[18] = 1;"
	// portsOptionHeader is the class and the type of the Geneve option that has the logical input and output ports.
	portsOptionHeader = 0x010280
)

// Packet is a packet that the kernel's Open vSwitch has dropped, as far as OVN's flows can match it.
type Packet struct {
	// The packet came from the interface InterfaceName, or else from the tunnel to Peer with FirstOption.
	InterfaceName string
	Peer          netip.Addr
	FirstOption   [8]byte
	// HardwareAddresses are the destination and the source.
	HardwareAddresses [12]byte
	// ArrivalFlow is the tuple with which the packet came, and Flow that with which it was dropped, after any NAT.
	ArrivalFlow, Flow                flow.Tuple
	TCPFlags, Lifetime, TrafficClass uint8
	IsFragment, IsLaterFragment      bool
	ICMPType                         [2]byte
	// ConnectionState is as in ofproto/trace, such as "trk,new".
	ConnectionState string
	// With HasConnection, that is the state in ConnectionZone. Those in the zones that the packet passed before are unknown.
	HasConnection  bool
	ConnectionZone uint16
	// IsUntracked is set if the packet's connection had been cleared.
	IsUntracked bool
	// HasCopies is set if the host may have copied the packet to several ports or tunnels. It need not have been dropped.
	HasCopies bool
	// hash, unless it is 0, selects the backend of a load balancer.
	hash uint32
}

// Explanation is what the flows of a host do with a Packet now.
type Explanation struct {
	// IsDropped is false if they forward it, or give it to ovn-controller and no rule drops it.
	IsDropped bool
	// IsUnaddressed is set, without Drop, if no port of this chassis has the frame's destination.
	IsUnaddressed bool
	// Drop is nil unless a logical flow gives the reason.
	Drop *agent.Drop
	// Since is a time from which the OpenFlow flows of that reason have been installed. It explains no earlier drop.
	Since time.Time
	// RuleIDError says why the northbound database gave no ID or no groups for Drop.
	RuleIDError error
	// OutputPorts are the local ports that get the packet.
	OutputPorts []PortKey
	// PortDrops is nil unless the packet has copies. It then replaces Drop, with the local ports whose copy a rule drops.
	PortDrops map[PortKey]Explanation
	Meters    Meters
	// denial is unset unless an ACL stage has given Drop.
	denial denial
}

// Explainer finds the ACL that drops a packet. It is not safe for concurrent use.
type Explainer struct {
	Host
	// NorthboundAddresses are as in Remote, and use the TLS files of Host.Southbound. Without them a denial has no rule ID.
	NorthboundAddresses string
	// FindLogicalPort returns the name of a local port, or "". Without it a default deny has no groups.
	FindLogicalPort func(PortKey) string
	acls            aclFinder
	groups          groupFinder
	// A logical flow keeps its match and actions for as long as it exists.
	logicalFlows map[matchedFlow]logicalFlow
}

// matchedFlow is an OpenFlow flow of a trace that stems from a logical flow.
type matchedFlow struct {
	priority int
	cookie   uint32
	// datapathKey is the tunnel key of its logical switch or router, in hexadecimal.
	datapathKey string
	table       int
}

var (
	matchedFlowPattern = regexp.MustCompile(`(?m)^ *(\d+)\. .*priority (\d+), cookie 0x([0-9a-f]{1,8})$`)
	datapathPattern    = regexp.MustCompile(`\bmetadata=0x([0-9a-f]+)`)
	durationPattern    = regexp.MustCompile(`duration=([0-9.]+s)`)
)

// Explain simulates packet with ofproto/trace. The cookie of a flow leads to a logical flow, and that to its ACL.
func (e *Explainer) Explain(ctx context.Context, packet *Packet) (Explanation, error) {
	state, err := e.readLocalState(ctx)
	if err != nil {
		return Explanation{}, err
	}
	if _, hasInput := state.findInputInterface(packet); !hasInput && packet.Peer.IsValid() {
		return Explanation{IsDropped: true, Drop: &agent.Drop{Reason: pb.DropReason_unknown_tunnel_source, Detail: "source " + packet.Peer.String()}}, nil
	}
	trace, isEgressOnly, err := chooseTrace(packet, func(simulated *Packet) (string, error) {
		return traceToZone(packet, func(states []string) (string, error) { return e.tracePacket(ctx, state, simulated, states) })
	})
	if err != nil {
		return Explanation{}, err
	}
	matched, isDropped := parseTrace(trace)
	explanation := Explanation{IsDropped: isDropped && !isEgressOnly, Meters: parseMeters(trace)}
	if err := explanation.addPorts(trace, packet.HasCopies, func(matched []matchedFlow) (Explanation, error) { return e.explainDrop(ctx, state, matched, true) }); err != nil {
		return Explanation{}, err
	}
	for port, dropped := range explanation.PortDrops {
		e.markDefaultDeny(ctx, state, &dropped, port)
		explanation.PortDrops[port] = dropped
	}
	if (!isDropped && !isOnlyCopied(trace)) || len(matched) == 0 || !endsInZone(trace, packet) || explanation.PortDrops != nil {
		return explanation, nil
	}
	// ovn-controller may forward its copy, unless a rule has dropped the packet.
	dropped, err := e.explainDrop(ctx, state, matched, isEgressOnly)
	e.markDefaultDeny(ctx, state, &dropped, findLastPort(trace, dropped.denial.direction))
	dropped.IsDropped, dropped.Meters = dropped.IsDropped && (isDropped || dropped.Drop != nil), explanation.Meters
	return dropped, err
}

// explainDrop explains the drop of a packet, or of one copy, after the flows of matched.
func (e *Explainer) explainDrop(ctx context.Context, state *localState, matched []matchedFlow, isEgressOnly bool) (Explanation, error) {
	lookUp := func(matched matchedFlow) (logicalFlow, error) { return e.findLogicalFlow(ctx, state, matched) }
	deciding, cookie, err := findDecidingFlow(matched, lookUp)
	if err != nil || (isEgressOnly && !strings.HasPrefix(deciding.getStage(), "ls_out_")) {
		return Explanation{}, err
	}
	drop := describeDrop(deciding)
	if drop == nil {
		hasNoPort, err := isUnaddressed(matched, lookUp)
		return Explanation{IsDropped: true, IsUnaddressed: hasNoPort}, err
	}
	if drop.Reason == pb.DropReason_spoof_check {
		if drop.Reason, err = findPortSecurityReason(matched, lookUp); err != nil {
			return Explanation{}, err
		}
	}
	explanation := Explanation{IsDropped: true, Drop: drop}
	if explanation.Since, err = e.readInstallTime(ctx, state, cookie); err != nil {
		return Explanation{}, err
	}
	explanation.denial.direction = aclDirections[strings.TrimSuffix(deciding.getStage(), "_action")]
	if content, isACL := deciding.getACL(); isACL {
		explanation.denial = denial{content, isCatchAll(content.match) && defaultDenyPattern.MatchString(content.match)}
		if e.NorthboundAddresses != "" {
			e.nameACL(ctx, state, &explanation, aclKey{content, matched[len(matched)-1].datapathKey})
		} else if hintedID := deciding.getHintedID(); hintedID != "" {
			drop.RuleText += fmt.Sprintf(" [ACL %s, or an equal one that replaced it]", hintedID)
		}
		drop.IsRuleUnknown = drop.RuleID == ""
	}
	return explanation, nil
}

// chooseTrace simulates packet as it came. The simulation does not translate an established connection, and may miss
// the backend of a large load balancer. If it ends with another tuple than packet did, that tuple is simulated from the
// start. The stages before the NAT have then seen a packet that never existed, so only an egress stage can explain the drop.
func chooseTrace(packet *Packet, simulate func(*Packet) (string, error)) (trace string, isEgressOnly bool, err error) {
	arrived := *packet
	arrived.Flow = packet.ArrivalFlow
	for ; arrived.hash <= maxHash; arrived.hash++ {
		if trace, err = simulate(&arrived); err != nil || packet.Flow == packet.ArrivalFlow || endsWithTuple(trace, packet.Flow) {
			return trace, false, err
		}
		// Without a hash, the simulation ends where the datapath would compute one.
		if arrived.hash == 0 && !strings.Contains(trace, "hash(") {
			break
		}
	}
	trace, err = simulate(packet)
	return trace, true, err
}

// endsWithTuple reports whether the last pass of trace began with the addresses and ports of tuple.
func endsWithTuple(trace string, tuple flow.Tuple) bool {
	line, _, _ := strings.Cut(trace[max(0, strings.LastIndex(trace, "\nFlow: ")+1):], "\n")
	expected := fmt.Sprintf("nw_src=%s,nw_dst=%s", tuple.Source, tuple.Destination)
	if !tuple.Source.Is4() {
		expected = fmt.Sprintf("ipv6_src=%s,ipv6_dst=%s", tuple.Source, tuple.Destination)
	}
	return strings.Contains(line, ","+expected+",") &&
		(!tuple.Protocol.HasPorts() || strings.Contains(line+",", fmt.Sprintf(",tp_src=%d,tp_dst=%d,", tuple.SourcePort, tuple.DestinationPort)))
}

// findPortSecurityReason tells a disabled port from a refused source address. One flow drops both, after another has
// matched the disabled port by its name.
func findPortSecurityReason(matched []matchedFlow, lookUp func(matchedFlow) (logicalFlow, error)) (pb.DropReason, error) {
	// The check is the first stage of the ingress pipeline.
	const checkTable, disabledPortPriority = 8, 100
	for _, earlier := range matched {
		if earlier.table != checkTable || earlier.priority != disabledPortPriority {
			continue
		}
		if found, err := lookUp(earlier); err != nil || (found.getStage() == "ls_in_check_port_sec" && strings.HasPrefix(found.Match, "inport == ")) {
			return pb.DropReason_port_down, err
		}
	}
	return pb.DropReason_spoof_check, nil
}

// findDecidingFlow returns the logical flow that decided to drop a packet, and its cookie. That is the last of matched,
// except that from OVN 23.06 on an ACL only sets a register in an "eval" stage. An "action" stage then drops the packet,
// with a flow whose priority is below aclPriorityOffset if no ACL has decided, and a "sample" stage may lie between them.
func findDecidingFlow(matched []matchedFlow, lookUp func(matchedFlow) (logicalFlow, error)) (deciding logicalFlow, cookie uint32, err error) {
	last := matched[len(matched)-1]
	if deciding, err = lookUp(last); err != nil || !strings.HasSuffix(deciding.getStage(), "_action") || last.priority < aclPriorityOffset {
		return deciding, last.cookie, err
	}
	for _, earlier := range slices.Backward(matched[:len(matched)-1]) {
		if earlier.priority < aclPriorityOffset {
			continue
		}
		if deciding, err = lookUp(earlier); err != nil || !strings.HasSuffix(deciding.getStage(), "_sample") {
			return deciding, earlier.cookie, err
		}
	}
	return logicalFlow{}, 0, nil
}

// parseTrace returns the flows with a cookie that the packet matched, and whether its last pass has no action.
func parseTrace(trace string) (matched []matchedFlow, isDropped bool) {
	for _, groups := range matchedFlowPattern.FindAllStringSubmatch(trace, -1) {
		table, tableError := strconv.Atoi(groups[1])
		priority, priorityError := strconv.Atoi(groups[2])
		cookie, cookieError := strconv.ParseUint(groups[3], 16, 32)
		if errors.Join(tableError, priorityError, cookieError) == nil {
			matched = append(matched, matchedFlow{priority: priority, cookie: uint32(cookie), table: table})
			if datapath := datapathPattern.FindStringSubmatch(groups[0]); datapath != nil {
				matched[len(matched)-1].datapathKey = datapath[1]
			}
		}
	}
	const prefix = "\nDatapath actions: "
	index := strings.LastIndex(trace, prefix)
	if index < 0 {
		return matched, false
	}
	// A denial of an established connection records itself in connection tracking, and does nothing else.
	actions, _, _ := strings.Cut(trace[index+len(prefix):], "\n")
	actions = strings.TrimPrefix(actions, "ct_clear,")
	return matched, actions == "drop" || actions == "ct_clear" || commitPattern.MatchString(actions)
}

// isOnlyCopied reports whether the last pass of trace has no output and no successor. Its actions then give the packet at
// most to ovn-controller, as an ACL that logs or rejects does, or to a mirror.
func isOnlyCopied(trace string) bool {
	lastPass := trace[strings.LastIndex(trace, "\nFlow: ")+1:]
	_, actions, found := strings.Cut(lastPass, "\nDatapath actions: ")
	return found && !strings.Contains(actions, "recirc(") && !anyOutputPattern.MatchString(lastPass)
}

var anyOutputPattern = regexp.MustCompile(`(?m)^ *(output|bundle|NORMAL|IN_PORT)`)

var commitPattern = regexp.MustCompile(`^ct\(commit,[^()]*(\([^()]*\)[^()]*)*\)(,drop)?$`)

// getHintedID returns the ID of the ACL for which northd created f. An equal ACL may have replaced it since. The result is ""
// if northd has merged the flows of several logical switches, because the hint may then be another tenant's.
func (f logicalFlow) getHintedID() string {
	if len(f.DatapathGroup) > 0 {
		return ""
	}
	return f.ExternalIDs["stage-hint"]
}

// aclDirections has the direction of the ACLs in each stage. From OVN 23.06 on the names end with "_eval" or "_action".
var aclDirections = map[string]string{"ls_in_acl": "from-lport", "ls_in_acl_after_lb": "from-lport", "ls_out_acl": "to-lport"}

// rejectPrefixPattern is the condition that northd adds to an ACL that rejects, before OVN 23.06.
var rejectPrefixPattern = regexp.MustCompile(`^\(reg0\[\d+\] == 1\) && `)

// getACL reports whether f stems from an ACL. The flows that northd adds by itself have no stage-hint.
func (f logicalFlow) getACL() (content aclContent, isACL bool) {
	direction := aclDirections[strings.TrimSuffix(f.getStage(), "_eval")]
	// northd adds conditions on its own registers to the match of an ACL. In an "eval" stage it adds parentheses even without those.
	match := f.Match
	if prefix := rejectPrefixPattern.FindString(match); prefix != "" && !strings.HasSuffix(f.getStage(), "_eval") {
		match = match[len(prefix):]
	} else if _, own, found := strings.Cut(match, " && ("); found && strings.HasPrefix(match, "reg") {
		match = strings.TrimSuffix(own, ")")
	} else if own, found := strings.CutPrefix(match, "("); found && strings.HasSuffix(f.getStage(), "_eval") {
		match = strings.TrimSuffix(own, ")")
	}
	action := "drop"
	if strings.Contains(f.Actions, "reject {") || strings.Contains(f.Actions, rejectVerdict) {
		action = "reject"
	}
	return aclContent{direction, match, action, f.Priority - aclPriorityOffset}, direction != "" && f.ExternalIDs["stage-hint"] != ""
}

// describeDrop returns nil unless the stage of deciding, the flow that dropped a packet, is a reason. A denial has no rule ID.
func describeDrop(deciding logicalFlow) *agent.Drop {
	direction := aclDirections[strings.TrimSuffix(deciding.getStage(), "_action")]
	switch content, isACL := deciding.getACL(); {
	case isACL:
		return &agent.Drop{
			Reason: pb.DropReason_acl_deny, RuleGroup: "OVN " + content.direction, IsRuleUnknown: true,
			RuleText: fmt.Sprintf("%s %d (%s) %s", content.direction, content.priority, content.match, content.action),
		}
	case direction != "" && deciding.Priority < aclPriorityOffset:
		// No ACL has matched, and options:default_acl_drop is set.
		return &agent.Drop{Reason: pb.DropReason_acl_deny, RuleGroup: "OVN " + direction}
	case deciding.getStage() == "lr_in_policy" && deciding.Actions == dropActions:
		return &agent.Drop{
			Reason: pb.DropReason_acl_deny, RuleGroup: "OVN router policy", IsRuleUnknown: true, RuleText: fmt.Sprintf("%d (%s) drop", deciding.Priority, deciding.Match),
			IsDefaultDeny: isCatchAll(deciding.Match),
		}
	case deciding.getStage() == "lr_in_ip_routing" && deciding.Priority == 0:
		return &agent.Drop{Reason: pb.DropReason_no_route}
	case deciding.getStage() == "lr_in_ip_routing" && deciding.Actions == dropActions && deciding.ExternalIDs["stage-hint"] != "":
		return &agent.Drop{Reason: pb.DropReason_blackhole_route}
	case deciding.getStage() == "ls_in_apply_port_sec":
		// The egress stage checks the destination.
		return &agent.Drop{Reason: pb.DropReason_spoof_check}
	}
	return nil
}

// formatFlow returns packet in the syntax of ovs-fields(7).
func formatFlow(packet *Packet, portNumber int) string {
	tuple := packet.Flow
	text := fmt.Sprintf("in_port=%d,dl_dst=%s,dl_src=%s", portNumber, net.HardwareAddr(packet.HardwareAddresses[:6]), net.HardwareAddr(packet.HardwareAddresses[6:]))
	if packet.hash != 0 {
		text += fmt.Sprintf(",dp_hash=%#x", packet.hash)
	}
	if packet.Peer.IsValid() {
		text += fmt.Sprintf(",tun_id=%d", tuple.Network)
		if binary.BigEndian.Uint32(packet.FirstOption[:])>>8 == portsOptionHeader {
			text += fmt.Sprintf(",tun_metadata0=%#x", packet.FirstOption[4:])
		}
	}
	addressFormat := ",ip,nw_src=%s,nw_dst=%s"
	if !tuple.Source.Is4() {
		addressFormat = ",ipv6,ipv6_src=%s,ipv6_dst=%s"
	}
	text += fmt.Sprintf(addressFormat+",nw_proto=%d,nw_ttl=%d", tuple.Source, tuple.Destination, uint8(tuple.Protocol), packet.Lifetime)
	if packet.TrafficClass != 0 {
		text += fmt.Sprintf(",ip_dscp=%d,nw_ecn=%d", packet.TrafficClass>>2, packet.TrafficClass&3)
	}
	if packet.IsLaterFragment {
		return text + ",nw_frag=later"
	}
	if packet.IsFragment {
		text += ",nw_frag=first"
	}
	switch name := tuple.Protocol.String(); {
	case tuple.Protocol.HasPorts():
		text += fmt.Sprintf(",%[1]s_src=%d,%[1]s_dst=%[3]d", name, tuple.SourcePort, tuple.DestinationPort)
	case tuple.Protocol == flow.ICMP || tuple.Protocol == flow.ICMPv6:
		text += fmt.Sprintf(",%[1]s_type=%d,%[1]s_code=%[3]d", name, packet.ICMPType[0], packet.ICMPType[1])
	}
	if tuple.Protocol == flow.TCP {
		text += fmt.Sprintf(",tcp_flags=%#x", packet.TCPFlags)
	}
	return text
}

// findInputInterface returns the interface by which packet came. A tunnel to its peer has precedence over a flow-based one.
func (s *localState) findInputInterface(packet *Packet) (input switchInterface, found bool) {
	for _, listed := range s.interfaces {
		isGeneveInput := listed.Type == "geneve" && packet.Peer.IsValid()
		if listed.Name == packet.InterfaceName || (isGeneveInput && listed.getRemoteAddress() == packet.Peer) {
			return listed, true
		}
		if isGeneveInput && listed.isFlowBasedTunnel() {
			input, found = listed, true
		}
	}
	return input, found
}

func (e *Explainer) tracePacket(ctx context.Context, state *localState, packet *Packet, connectionStates []string) (string, error) {
	input, found := state.findInputInterface(packet)
	if !found {
		return "", fmt.Errorf("the switch has neither an interface %q nor a Geneve tunnel to %s", packet.InterfaceName, packet.Peer)
	}
	processID, err := os.ReadFile(filepath.Join(e.RunDirectory, "ovs-vswitchd.pid"))
	if err != nil {
		return "", err
	}
	c, err := (&Remote{Addresses: "unix:" + filepath.Join(e.RunDirectory, "ovs-vswitchd."+strings.TrimSpace(string(processID))+".ctl")}).dial(ctx)
	if err != nil {
		return "", fmt.Errorf("connect to ovs-vswitchd: %w", err)
	}
	defer c.close()
	arguments := []json.RawMessage{encode(cmp.Or(state.mapProviderInterfaces()[input.Name], state.bridgeName)), encode(formatFlow(packet, input.PortNumber.getFirst()))}
	for _, connectionState := range connectionStates {
		arguments = append(arguments, encode("--ct-next"), encode(connectionState))
	}
	return call[string](c, "ofproto/trace", arguments...)
}

// readInstallTime returns a time by which each present flow with cookie had been installed.
func (e *Explainer) readInstallTime(ctx context.Context, state *localState, cookie uint32) (time.Time, error) {
	command := exec.CommandContext(ctx, "ovs-ofctl", "--protocols=OpenFlow15", "--no-names", "dump-flows",
		"unix:"+filepath.Join(e.RunDirectory, state.bridgeName+".mgmt"), fmt.Sprintf("cookie=%#x/-1", cookie))
	output, err := command.CombinedOutput()
	if err != nil {
		return time.Time{}, fmt.Errorf("%s: %.300s: %w", command, output, err)
	}
	var ages []time.Duration
	for _, groups := range durationPattern.FindAllSubmatch(output, -1) {
		age, parseError := time.ParseDuration(string(groups[1]))
		ages, err = append(ages, age), errors.Join(err, parseError)
	}
	if len(ages) == 0 {
		return time.Now(), nil
	}
	return time.Now().Add(-slices.Min(ages)), err
}
