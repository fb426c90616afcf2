package topology

import (
	"errors"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// sampleCount is the number of packets by which the shares of paths are estimated when a fault moves only some.
const sampleCount = 200

// computePaths returns the paths of target in each period between its reroutes, rewrites, takeovers and migrations.
// It sends packets through switches in memory, because the branch that a flow takes depends on their hash functions
// and on the ports that NAT allocates.
func (p *Plan) computePaths(target *Flow, compiled *Faults) ([]history.Path, error) {
	routingFaults := slices.DeleteFunc(slices.Clone(compiled.Network), func(fault *history.NetworkFault) bool {
		return fault.Fault.Kind != vswitch.FaultReroute && fault.Fault.Kind != vswitch.FaultRewrite && fault.Fault.Kind != vswitch.FaultTakeover
	})
	boundaries := []ledger.Time{0}
	for _, fault := range routingFaults {
		boundaries = append(boundaries, fault.Start, fault.End)
	}
	for _, migration := range target.migrations {
		boundaries = append(boundaries, ledger.Time(migration.Time))
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)

	var paths []history.Path
	for index, start := range boundaries {
		model := newPathModel(p.Baseline.Seed)
		model.flow, model.span.Start = &target.Traffic[0], start
		if index+1 < len(boundaries) {
			model.span.End = boundaries[index+1]
		}
		model.applyTables(target.route.buildTables(model.flow.ID))
		model.applyTables(compiled.Tables)
		for _, migration := range target.migrations {
			if ledger.Time(migration.Time) <= start {
				model.applyMigration(migration)
			}
		}
		model.sendPackets(routingFaults)
		if model.err != nil {
			return nil, model.err
		}
		paths = append(paths, model.paths...)
	}
	return paths, nil
}

// pathModel holds the switches of one flow in one period.
type pathModel struct {
	seed     uint64
	span     history.Span
	flow     *traffic.Flow
	switches map[string]*vswitch.Switch
	linkMTUs map[[2]string]int
	// current is the path of the packet in flight.
	current history.Path
	// reply is the answer to the packet that was delivered last, to be sent at replyPort.
	reply     []byte
	replyPort string
	paths     []history.Path
	err       error
}

func newPathModel(seed uint64) *pathModel {
	return &pathModel{seed: seed, switches: map[string]*vswitch.Switch{}, linkMTUs: map[[2]string]int{}}
}

func (m *pathModel) ensureSwitch(id string) *vswitch.Switch {
	if m.switches[id] == nil {
		endpoint := modelEndpoint{m, id}
		m.switches[id] = vswitch.New(vswitch.Config{ID: id, Seed: m.seed, Clock: stoppedClock{}, Underlay: endpoint, Output: endpoint})
	}
	return m.switches[id]
}

func (m *pathModel) applyTables(set TableSet) {
	for switchID, tables := range set {
		m.err = errors.Join(m.err, m.ensureSwitch(switchID).Apply(*tables))
		for _, entry := range tables.Routes {
			for _, nextHop := range entry.NextHops {
				m.linkMTUs[[2]string{switchID, nextHop.Peer}] = nextHop.MTU
			}
		}
	}
}

func (m *pathModel) applyMigration(migration *Migration) {
	m.applyTables(TableSet{migration.NewSwitchID: &migration.Arrival})
	m.applyTables(migration.Routes)
	m.ensureSwitch(migration.OldSwitchID).Remove(migration.Departure)
	if migration.TrafficIndex > 0 {
		m.flow = &migration.Flow.Traffic[migration.TrafficIndex]
	}
}

// sendPackets sends packets of the least size from each source port, with those of routingFaults that are active.
func (m *pathModel) sendPackets(routingFaults []*history.NetworkFault) {
	packetCount := m.flow.SourcePortCount
	for _, fault := range routingFaults {
		if fault.Contains(m.span.Start) {
			m.err = errors.Join(m.err, m.ensureSwitch(fault.SwitchID).InjectFault(fault.Fault))
			if fault.Fault.Probability < 1 {
				packetCount = max(packetCount, sampleCount)
			}
		}
	}
	for index := range packetCount {
		emission := traffic.Emission{Tuple: m.flow.GetConnection(index % m.flow.SourcePortCount)}
		m.reply = nil
		lastSwitchID := m.followPacket(m.flow.Switch, m.flow.Port, m.flow.AppendFrame(nil, &emission, 0), false)
		if len(m.reply) > 0 {
			m.followPacket(lastSwitchID, m.replyPort, m.reply, true)
		}
	}
}

// followPacket adds the path of frame to m.paths, and returns its last switch.
func (m *pathModel) followPacket(switchID, portName string, frame []byte, isReply bool) string {
	m.current = history.Path{Span: m.span, Reply: isReply, Weight: 1, SwitchIDs: []string{switchID}, EndsInDrop: true}
	m.err = errors.Join(m.err, m.switches[switchID].ReceiveFromPort(portName, frame))
	index := slices.IndexFunc(m.paths, func(path history.Path) bool {
		return path.Reply == isReply && slices.Equal(path.SwitchIDs, m.current.SwitchIDs)
	})
	if index < 0 {
		m.paths = append(m.paths, m.current)
	} else {
		m.paths[index].Weight++
	}
	return m.current.SwitchIDs[len(m.current.SwitchIDs)-1]
}

// recordLink extends the current path from switchID to peer.
func (m *pathModel) recordLink(switchID, peer string, link pb.Link) {
	path, mtu := &m.current, m.linkMTUs[[2]string{switchID, peer}]
	path.SwitchIDs = append(path.SwitchIDs, peer)
	canFragment := m.flow.Tuple.Source.Is4() && (!m.flow.DontFragment || path.Reply)
	if mtu != 0 && !canFragment && (path.MaxSize == 0 || mtu < path.MaxSize) {
		path.MaxSize, path.MaxSizeSwitchID = mtu, switchID
	}
	lacksHeadroom := mtu != 0 && slices.ContainsFunc(m.flow.Sizes, func(size traffic.SizeRange) bool {
		return int(size.Minimum) > mtu-packet.GetMarkOverhead(link) && (int(size.Minimum) <= mtu || canFragment)
	})
	if path.CompactAfter == "" && (link == pb.Link_vxlan || lacksHeadroom) {
		path.CompactAfter = switchID
	}
}

// modelEndpoint is the underlay and the ports of one switch of a pathModel.
type modelEndpoint struct {
	model    *pathModel
	switchID string
}

func (e modelEndpoint) Send(peer string, link pb.Link, datagram []byte) error {
	e.model.recordLink(e.switchID, peer, link)
	e.model.ensureSwitch(peer).ReceiveFromTunnel(e.switchID, slices.Clone(datagram), 0)
	return nil
}

func (modelEndpoint) DrainReceiveQueue(done func()) { done() }

func (e modelEndpoint) Deliver(portName string, frame *packet.Frame) {
	e.model.current.EndsInDrop = false
	e.model.reply, e.model.replyPort = traffic.ReceiveFrame(nil, frame, 0, new(traffic.Stats)), portName
}

// stoppedClock stays at 0, so its timers never expire.
type stoppedClock struct{}

func (stoppedClock) Now() time.Duration { return 0 }

func (c stoppedClock) AfterFunc(time.Duration, func()) agent.Timer { return c }

func (stoppedClock) Stop() bool { return true }
