package ovs

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"regexp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/pathmtu"
	"github.com/curiocloud/hoptrace/internal/datapath/ovs/openflow"
	"github.com/curiocloud/hoptrace/internal/datapath/ovs/wiretap"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// maxVisitRoundCount is the number of rounds, each answered by the switch, after which an incomplete visit becomes
	// a gap. It trades the delay of a watermark against gaps under a backlog; soundness does not depend on it.
	maxVisitRoundCount = 50
	maxVisitCount      = 1 << 18
)

// visitKey has the hop index with which the packet arrived.
type visitKey struct {
	tag      mark.Tag
	packetID mark.PacketID
	hopIndex uint8
}

// visit collects what is known about one marked packet, with its copies and fragments, until it can be reported.
type visit struct {
	// arrivalTime precedes every send. lastSeenTime follows everything that is known.
	arrivalTime, lastSeenTime time.Duration
	firstRound, lastRound     int
	// isArmed is false for a packet that arrived before its rule was confirmed. Its visit only absorbs its messages.
	isArmed bool
	// receiveCount and sends are from the underlay interfaces.
	receiveCount int
	sends        []tunnelPacket
	// The remaining fields are from packet-in messages. exits are all that end the packet's visit but outputs to Geneve.
	arrivals          []tunnelPacket
	geneveOutputCount int
	exits             []exit
	// mayEndUnlogged is set if the lack of an exit or a send does not prove a drop.
	mayEndUnlogged bool
}

type tunnelPacket struct {
	peer   netip.Addr
	mark   []byte
	packet agent.Packet
}

// exit is a call of outputHook, denyHook or dropHook, or a markRemoval.
type exit struct {
	hook     table
	argument uint32
	// port is nil for an unknown port, and for the ingress port, which an output action skips.
	port              *port
	tunnelDestination netip.Addr
	packet            agent.Packet
	// digest is that of the frame of an output.
	digest uint64
}

// getPeer returns the remote address of an output to a tunnel port.
func (e *exit) getPeer() netip.Addr {
	if remote, err := netip.ParseAddr(e.port.options["remote_ip"]); err == nil {
		return remote
	}
	return e.tunnelDestination
}

// openVisit returns the visit of a packet with carried, or nil if it cannot have one. isIncremented says that the
// packet has passed arriveHook.
func (a *adapter) openVisit(carried mark.Mark, isIncremented bool) *visit {
	if carried.Tag == agent.AnyTag {
		return nil
	}
	key, now := visitKey{carried.Tag, carried.PacketID, carried.HopIndex}, a.clock.Now()
	if isIncremented {
		key.hopIndex--
	}
	v := a.visits[key]
	if v == nil {
		if len(a.visits) == maxVisitCount {
			a.agent.DeclareLostRecords(carried.Tag, a.previousRoundTime, now)
			return nil
		}
		v = &visit{arrivalTime: a.previousRoundTime + 1, firstRound: a.roundIndex, isArmed: a.isArmed(carried.Tag)}
		a.visits[key] = v
	}
	v.lastSeenTime, v.lastRound = now, a.roundIndex
	return v
}

// HandlePacketIn implements openflow.Handler.
func (a *adapter) HandlePacketIn(packetIn *openflow.PacketIn) {
	hook, encodedMark := table(packetIn.Registers[a.pipeline.getScratchRegister()]), packetIn.TunnelMetadata[a.pipeline.metadataIndex]
	if len(encodedMark) != mark.Size {
		return
	}
	isRepeated := hook != markRemoval && a.losses.countMessage(logKey{hook, [mark.Size]byte(encodedMark)})
	parsed, err := mark.Parse(encodedMark)
	if err != nil {
		return // The packet socket has reported it.
	}
	v, packet := a.openVisit(parsed, hook != arriveHook), wiretap.ParseFrame(packetIn.Frame)
	if v == nil || !packet.Flow.Source.IsValid() {
		return
	}
	packet.Flow.Network = uint32(packetIn.TunnelID)
	if hook == arriveHook {
		v.arrivals = append(v.arrivals, tunnelPacket{packetIn.TunnelSource, slices.Clone(encodedMark), packet})
		// The base flows end a probe and remove the last mark, and connection tracking can hold a fragment for 15 s.
		v.mayEndUnlogged = v.mayEndUnlogged || isRepeated || parsed.Probe || parsed.HopIndex == mark.MaxHopIndex ||
			packet.FragmentOffset != 0 || packet.FragmentLength != 0
		return
	}
	logged := exit{hook: hook, argument: packetIn.Registers[a.pipeline.argumentRegister], tunnelDestination: packetIn.TunnelDestination, packet: packet}
	if hook == markRemoval {
		logged.port, v.geneveOutputCount = a.ports[logged.argument], max(0, v.geneveOutputCount-1)
	}
	if hook == outputHook {
		logged.digest = wiretap.HashFrame(packetIn.Frame)
		if logged.port = a.ports[logged.argument]; logged.port == nil {
			a.arePortsStale = true
		} else if logged.port.interfaceType == "geneve" {
			a.recentPeers[logged.getPeer()] = true
			if v.geneveOutputCount++; len(packetIn.Frame) >= pathmtu.LargeFrameSize {
				a.paths.NoteLargePacket(logged.getPeer())
			}
			return
		} else if logged.argument == packetIn.InPort {
			logged.port = nil
		}
	}
	v.exits = append(v.exits, logged)
}

// isExplained reports whether every copy of the packet is known to have arrived and then left or been dropped.
func (a *adapter) isExplained(ctx context.Context, v *visit) bool {
	if len(v.arrivals) < max(1, v.receiveCount) || len(v.sends) < v.geneveOutputCount {
		return false
	}
	// The switch finishes a packet within one iteration of its main loop, so one more round has all its messages.
	isSilentDrop := !v.mayEndUnlogged && a.roundIndex > v.lastRound && !a.losses.mayHaveLostSince(v.firstRound)
	return len(v.sends)+len(v.exits) >= len(v.arrivals) || (isSilentDrop && a.areOutputsHooked(ctx))
}

// settleVisits reports the visits that are explained or have waited too long, in the order of arrival.
func (a *adapter) settleVisits(ctx context.Context) error {
	keys := slices.SortedFunc(maps.Keys(a.visits), func(left, right visitKey) int {
		return cmp.Compare(a.visits[left].arrivalTime, a.visits[right].arrivalTime)
	})
	hasPortOutput := slices.ContainsFunc(keys, func(key visitKey) bool {
		return a.visits[key].isArmed && slices.ContainsFunc(a.visits[key].exits, func(logged exit) bool { return logged.port != nil })
	})
	if hasPortOutput || !a.links.HasReadingSince(a.clock.Now()-idleInterval) {
		if err := a.readLinks(); err != nil {
			return err
		}
	}
	for _, key := range keys {
		v := a.visits[key]
		if v.isArmed && slices.ContainsFunc(v.sends, func(send tunnelPacket) bool { return a.confirmSend(send) == pathmtu.SendPending }) {
			continue
		}
		isExplained := v.isArmed && a.isExplained(ctx, v)
		if !isExplained && a.roundIndex-v.firstRound < maxVisitRoundCount {
			continue
		}
		if delete(a.visits, key); !v.isArmed {
			continue
		}
		if isReported := a.reportVisit(ctx, v); !isReported || !isExplained {
			a.agent.DeclareLostRecords(key.tag, v.arrivalTime, v.lastSeenTime)
		}
	}
	return nil
}

// reportVisit calls the agent's hooks, and reports whether it could do so for everything that is known.
func (a *adapter) reportVisit(ctx context.Context, v *visit) (isReported bool) {
	if len(v.arrivals) == 0 {
		return false
	}
	var logged agent.Visit
	for _, arrival := range v.arrivals {
		arrival.packet.Time = v.arrivalTime
		if v.receiveCount == 0 {
			arrival.packet.ReceiveDelay = idleInterval // The time of arrival is unknown, and must not count as a slow link.
		}
		logged = a.agent.ArriveFromTunnel(a.peers.GetSwitchID(arrival.peer), pb.Link_geneve, arrival.mark, &arrival.packet)
	}
	isReported = true
	for _, send := range v.sends {
		if !send.packet.Flow.Source.IsValid() || a.confirmSend(send) == pathmtu.SendUncertain {
			isReported = false
			continue
		}
		// Only the operator's flows know why they chose a peer.
		send.packet.MayBeFlooded, send.packet.OuterHeader = true, markedOuterHeader
		a.agent.LeaveToTunnel(logged, a.peers.GetSwitchID(send.peer), pb.Link_geneve, send.mark, &send.packet)
	}
	for index := range v.exits {
		isReported = a.reportExit(ctx, logged, &v.exits[index], v.arrivalTime) && isReported
	}
	return isReported
}

func (a *adapter) reportExit(ctx context.Context, logged agent.Visit, e *exit, arrivalTime time.Duration) (isReported bool) {
	// A packet-in message has no time, and a delay of the agent must not count as one of the switch.
	e.packet.Time, e.packet.MayBeFlooded = arrivalTime, true
	switch {
	case e.hook == denyHook:
		a.agent.Discard(logged, a.describeDenial(ctx, e.argument), &e.packet)
	case e.hook == dropHook:
		reason := pb.DropReason(e.argument)
		if _, isDefined := pb.DropReason_name[int32(reason)]; !isDefined || reason == pb.DropReason_drop_reason_unspecified {
			reason = pb.DropReason_unknown
		}
		a.agent.Discard(logged, &agent.Drop{Reason: reason}, &e.packet)
	case e.port == nil:
		return false
	case e.port.interfaceType == "vxlan":
		// The send is not confirmed, but no verdict rests on a leave without a mark.
		a.agent.LeaveToTunnel(logged, a.peers.GetSwitchID(e.getPeer()), pb.Link_vxlan, nil, &e.packet)
	case e.hook == markRemoval:
		e.packet.IsCountedAsUnmarked = true
		a.agent.LeaveToTunnel(logged, a.peers.GetSwitchID(e.getPeer()), pb.Link_geneve, nil, &e.packet)
	case e.port.isKernelDevice() && a.links.HasAccepted(e.port.interfaceIndex, int(e.packet.Size), arrivalTime):
		var isSent bool
		if e.packet.Time, isSent = a.portSends.takeSend(e.port.interfaceIndex, e.digest, arrivalTime); !isSent {
			return false
		}
		name, link := cmp.Or(e.port.externalIDs[portNameKey], e.port.interfaceName), pb.Link_vm_port
		if name == agent.ExternalPortName {
			link, e.packet.Flow.Network = pb.Link_external_port, 0
		}
		a.agent.LeaveToPort(logged, name, link, &e.packet)
	default:
		return false
	}
	return true
}

// catchAllPattern matches the text of a flow that selects no traffic but by its IP version.
var catchAllPattern = regexp.MustCompile(`^(table=\w+, )?priority=\d+(,ip|,ipv6)?$`)

// describeDenial describes the flow with cookie. Cookie 0 stands for the lack of an allow rule.
func (a *adapter) describeDenial(ctx context.Context, cookie uint32) *agent.Drop {
	drop := &agent.Drop{Reason: pb.DropReason_acl_deny, RuleGroup: a.bridge.name}
	if cookie == 0 {
		return drop
	}
	if _, found := a.ruleTexts[cookie]; !found {
		a.ruleTexts[cookie] = a.bridge.describeFlow(ctx, cookie)
	}
	drop.RuleID, drop.RuleText = fmt.Sprintf("%#x", cookie), a.ruleTexts[cookie]
	if catchAllPattern.MatchString(drop.RuleText) {
		drop.IsDefaultDeny, drop.AllowGroups = true, "bridge "+a.bridge.name
	}
	return drop
}
