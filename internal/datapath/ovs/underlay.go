package ovs

import (
	"errors"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/ovs/wiretap"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxClockStep is the largest change of the wall clock against the monotonic clock that a timestamp may contain.
const maxClockStep = time.Millisecond

// timeConverter maps the kernel's wall clock timestamps to the agent's clock.
type timeConverter struct {
	// origin is the wall clock time of the agent's time 0.
	origin time.Time
	// stepTime is when a step of the wall clock was last noticed.
	stepTime time.Duration
}

func (c *timeConverter) calibrate(clock agent.Clock) {
	origin := time.Now().Round(0).Add(-clock.Now())
	if origin.Sub(c.origin).Abs() > maxClockStep {
		c.stepTime = clock.Now()
	}
	c.origin = origin
}

// convert returns bounds on the time of timestamp, which is known to lie from earliest to latest.
func (c *timeConverter) convert(timestamp time.Time, earliest, latest time.Duration) (lowerBound, upperBound time.Duration) {
	if c.stepTime >= earliest {
		return earliest, latest
	}
	converted := min(max(timestamp.Sub(c.origin), earliest), latest)
	return converted, converted
}

// readTaps handles every packet that crossed an underlay interface before the call.
func (a *adapter) readTaps() error {
	a.timeConverter.calibrate(a.clock)
	markDropCount, markError := a.markTaps.read(a.filterUnlisted(a.handleMarkedPacket))
	if markDropCount > 0 {
		a.agent.DeclareLostRecords(agent.AnyTag, a.previousRoundTime, a.clock.Now())
	}
	a.reportLostCopies(markDropCount)
	return errors.Join(markError, a.readUnmarkedTaps())
}

func (a *adapter) readUnmarkedTaps() error {
	a.timeConverter.calibrate(a.clock)
	dropCount, err := a.unmarkedTaps.read(a.filterUnlisted(func(packet *wiretap.Packet, isListed bool) {
		if a.hasUnmarkedTraffic = true; packet.Mark == nil {
			a.reportUnmarkedPacket(packet, isListed)
		}
	}))
	a.reportLostCopies(dropCount)
	return err
}

// filterUnlisted passes on only the arrivals from peers of an unlisted interface, which may not be the last of a send.
func (a *adapter) filterUnlisted(handle tapHandler) tapHandler {
	return func(packet *wiretap.Packet, isListed bool) {
		if _, isPeer := a.peers[packet.Peer]; isListed || (isPeer && !packet.IsOutgoing) {
			handle(packet, isListed)
		}
	}
}

func (a *adapter) handleMarkedPacket(packet *wiretap.Packet, isListed bool) {
	parsed, err := mark.Parse(packet.Mark)
	if err != nil || parsed.Tag == agent.AnyTag {
		if packet.Mark != nil {
			a.reportUnmarkedPacket(packet, isListed)
		}
		return
	}
	v := a.openVisit(parsed, packet.IsOutgoing)
	if v == nil {
		return
	}
	lowerBound, upperBound := a.timeConverter.convert(packet.Time, a.previousRoundTime+1, v.lastSeenTime)
	if packet.IsOutgoing {
		packet.Inner.Time = upperBound
		v.sends = append(v.sends, tunnelPacket{packet.Peer, slices.Clone(packet.Mark), packet.Inner})
		return
	}
	if v.receiveCount == 0 && len(v.sends) == 0 {
		v.arrivalTime = lowerBound
	}
	// One packet may cross a listed and an unlisted interface.
	if v.isArmed = v.isArmed || a.isArmed(parsed.Tag); isListed {
		v.receiveCount++
	}
	if packet.IsProbe && isListed && packet.Inner.Flow.Source.IsValid() {
		// The switch discards this protocol type before any flow.
		v.arrivals, v.mayEndUnlogged = append(v.arrivals, tunnelPacket{packet.Peer, slices.Clone(packet.Mark), packet.Inner}), true
	}
}

// reportUnmarkedPacket calls the hook for a packet without a valid mark.
func (a *adapter) reportUnmarkedPacket(packet *wiretap.Packet, isListed bool) {
	_, packet.Inner.Time = a.timeConverter.convert(packet.Time, a.previousRoundTime+1, a.clock.Now())
	if !isListed {
		packet.Inner.Fingerprint = 0 // It may cross a listed interface too, and must not count twice.
	}
	if packet.IsOutgoing {
		a.agent.LeaveToTunnel(agent.Visit{}, a.peers.GetSwitchID(packet.Peer), pb.Link_geneve, nil, &packet.Inner)
	} else {
		a.agent.ArriveFromTunnel(a.peers.GetSwitchID(packet.Peer), pb.Link_geneve, packet.Mark, &packet.Inner)
	}
}

// reportLostCopies makes the fingerprint rings incomplete for copies that a packet socket discarded. It adds them to every
// receive counter, where too high a count can only withhold blame.
func (a *adapter) reportLostCopies(copyCount uint32) {
	if copyCount == 0 {
		return
	}
	a.agent.DeclareLostFingerprints(a.previousRoundTime, a.clock.Now())
	for _, rule := range a.captureRules {
		if rule.Sent || len(rule.Flows) == 0 {
			continue
		}
		for range copyCount {
			a.agent.ArriveFromTunnel(rule.Peer, pb.Link_geneve, nil, &agent.Packet{Flow: rule.Flows[0]})
		}
	}
}
