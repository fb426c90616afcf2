package realnet

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/ovshost"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// outageMargin is how long before and after a kill or a pause a guest's packet may be lost without a fault of its tenant.
	outageMargin = 2 * time.Second
	// confirmMargin is how long after it confirmed its rule a hop must log every marked packet.
	confirmMargin = 100 * time.Millisecond
	// maxDescribedLossCount lost packets are in Totals.Diagnostics.
	maxDescribedLossCount = 5
)

// Totals count the packets in the guests' captures.
type Totals struct {
	// DeliveredCount packets, marked or not, were compared with the packets sent. AlteredCount of them differ.
	DeliveredCount, AlteredCount, MarkedCount int
	// DueCount packets were sent with no fault in their way, and LostCount of them never arrived.
	DueCount, LostCount int
	// Losses says where and when the LostCount packets vanished.
	Losses []Loss
	// Diagnostics has, if a packet was lost, the first such packets and the drop counters of the underlay.
	Diagnostics []string
}

// Loss is the guests' packets that vanished at Site, which were sent within Span.
type Loss struct {
	history.Span
	Site        string
	PacketCount int
}

type hopKey struct {
	switchID string
	tag      mark.Tag
}

// truthBuilder replaces the packet events of a ledger by those that the captures show.
type truthBuilder struct {
	*Network
	ledger      *ledger.Ledger
	hopLedgers  map[hopKey]*ledger.Hop
	hopPackets  map[*hop]sightings
	guestFrames map[*guest]sightings
	// stopTime is a time up to which the captures are complete.
	stopTime ledger.Time
	totals   Totals
}

// CompleteHistory ends the captures, and adds the faults and the ledger to run. The switches and their agents
// contribute only when rules were live and what collectors were told.
func (n *Network) CompleteHistory(ctx context.Context, run *history.History) (Totals, error) {
	stopTime := n.getTime()
	sleep(ctx, captureFlushDelay)
	run.NetworkFaults, run.NodeFaults = n.networkFaults, append(run.NodeFaults, n.nodeFaults...)
	b := &truthBuilder{
		Network: n, ledger: &run.Ledger, stopTime: stopTime,
		hopLedgers: map[hopKey]*ledger.Hop{}, hopPackets: map[*hop]sightings{}, guestFrames: map[*guest]sightings{},
	}
	if err := errors.Join(b.loadAgentEvents(ctx), b.readCaptures()); err != nil {
		return Totals{}, err
	}
	for _, t := range n.tenants {
		b.compareGuests(t, t.client, t.server)
		b.compareGuests(t, t.server, t.client)
		b.countFlows(t)
	}
	for _, isReply := range []bool{false, true} {
		hops := n.listHops(isReply)
		for key, first := range b.hopPackets[hops[0]].sent {
			if key.isReply == isReply && first.carried.Tag != 0 {
				b.followPacket(hops, key, first)
			}
		}
	}
	b.addGapEvents()
	if b.totals.LostCount > 0 {
		b.totals.Diagnostics = append(b.totals.Diagnostics, n.listDropCounters()...)
	}
	return b.totals, nil
}

func (b *truthBuilder) loadAgentEvents(ctx context.Context) (err error) {
	var directories []string
	installedRules := map[string]string{}
	for _, h := range b.hops {
		if h.OpenVSwitch {
			installedRules[h.ID], err = h.openVSwitch.Run("", "ovs-ofctl", "dump-flows", ovshost.Bridge)
		} else if h.standIn != nil {
			directories = append(directories, h.directory)
			_, err = h.standIn.GetStats(ctx) // It completes the event log.
		}
		if err != nil {
			return err
		}
	}
	if *b.ledger, err = eventlog.LoadLedger(directories...); err != nil {
		return err
	}
	recorded := b.agentEvents.Build()
	b.ledger.Switches, b.ledger.Hops = append(b.ledger.Switches, recorded.Switches...), append(b.ledger.Hops, recorded.Hops...)
	for _, hopLedger := range b.ledger.Hops {
		hopLedger.Details, hopLedger.Events = nil, nil
		b.hopLedgers[hopKey{hopLedger.SwitchID, hopLedger.Tag}] = hopLedger
		// The switch, and not its agent, says whether a rule was removed.
		tagField := mark.Mark{Tag: hopLedger.Tag}.Append(nil)[mark.TagOffset:][:mark.TagSize]
		if len(hopLedger.Rules) > 0 && strings.Contains(installedRules[hopLedger.SwitchID], hex.EncodeToString(tagField)) {
			hopLedger.Rules[len(hopLedger.Rules)-1].EndTime = 0
		}
	}
	return nil
}

func (b *truthBuilder) readCaptures() error {
	var mutex sync.Mutex
	return errors.Join(runConcurrently(b.hops, func(h *hop) error {
		seen, err := b.readHopCapture(h)
		mutex.Lock()
		defer mutex.Unlock()
		b.hopPackets[h] = seen
		return err
	}), runConcurrently(b.tenants, func(t *tenant) error {
		atClient, clientError := b.readGuestCapture(t, t.client)
		atServer, serverError := b.readGuestCapture(t, t.server)
		mutex.Lock()
		defer mutex.Unlock()
		b.guestFrames[t.client], b.guestFrames[t.server] = atClient, atServer
		return errors.Join(clientError, serverError)
	}))
}

// compareGuests checks that receiver got the bytes that sender sent, and all of them unless a fault was in the way.
// It charges each difference, of marked packets too, to the first hop's count of packets lost to tracing.
func (b *truthBuilder) compareGuests(t *tenant, sender, receiver *guest) {
	index := slices.IndexFunc(b.ledger.Switches, func(other *ledger.Switch) bool { return other.SwitchID == b.hops[0].ID })
	if index < 0 {
		index, b.ledger.Switches = len(b.ledger.Switches), append(b.ledger.Switches, &ledger.Switch{SwitchID: b.hops[0].ID})
	}
	charged, sent, received := b.ledger.Switches[index], b.guestFrames[sender].sent, b.guestFrames[receiver].received
	for key, seen := range received {
		b.totals.DeliveredCount++
		// A VXLAN endpoint gets the trailer in which stand-in switches pass their own ledger's identity.
		if _, wasSent := sent[key]; !wasSent || (seen.hasTrailer && receiver.hop != nil) {
			b.totals.AlteredCount++
			charged.AlteredCount++
		}
	}
	for key, seen := range sent {
		if b.mayBeLost(t, key.isReply, seen.time) || b.hasLostSession(t, key, seen.time) {
			continue
		}
		b.totals.DueCount++
		if _, wasReceived := received[key]; !wasReceived {
			b.totals.addLoss(b.findLossSite(key), seen.time)
			if charged.UnmarkedEnteredCount++; b.totals.LostCount <= maxDescribedLossCount {
				b.totals.Diagnostics = append(b.totals.Diagnostics, fmt.Sprintf("%s sent %s at %v: %+v", sender.name, seen.tuple, time.Duration(seen.time), key))
			}
		}
	}
}

// hasLostSession reports whether the packet with key is a reply of t that a NAT passed on untranslated after its restart,
// and the client has stopped or has sent nothing that restores the session.
func (b *truthBuilder) hasLostSession(t *tenant, key packetKey, sendTime ledger.Time) bool {
	reply := b.hopPackets[b.hops[0]].received[key]
	natIndex := slices.IndexFunc(b.hops, func(h *hop) bool { return h.Role == scenario.NAT })
	if !key.isReply || !reply.isForNATAddress() || natIndex < 0 {
		return false
	}
	nat, stopTime := b.hops[natIndex], ledger.Time(t.stopTime.Load())
	return slices.ContainsFunc(b.nodeFaults, func(fault *history.NodeFault) bool {
		return fault.Effect == history.SwitchRestart && fault.Node == nat.ID && fault.Start < sendTime &&
			((stopTime != 0 && stopTime < sendTime) || !b.hasSent(nat, key.network, reply.tuple.Reverse(), fault.End, sendTime.Add(-outageMargin)))
	})
}

// hasSent reports whether h sent a packet of network with tuple between firstTime and lastTime.
func (b *truthBuilder) hasSent(h *hop, network uint32, tuple flow.Tuple, firstTime, lastTime ledger.Time) bool {
	for key, seen := range b.hopPackets[h].sent {
		if key.network == network && seen.tuple == tuple && seen.time > firstTime && seen.time < lastTime {
			return true
		}
	}
	return false
}

// findLossSite returns where the captures last show the packet with key.
func (b *truthBuilder) findLossSite(key packetKey) string {
	hops := b.listHops(key.isReply)
	for _, h := range slices.Backward(hops) {
		if _, wasSent := b.hopPackets[h].sent[key]; wasSent {
			return "after " + h.ID
		}
		if _, wasReceived := b.hopPackets[h].received[key]; wasReceived {
			return "in " + h.ID
		}
	}
	return "in " + hops[0].ID
}

func (t *Totals) addLoss(site string, sendTime ledger.Time) {
	index := slices.IndexFunc(t.Losses, func(loss Loss) bool { return loss.Site == site })
	if index < 0 {
		index, t.Losses = len(t.Losses), append(t.Losses, Loss{Span: history.Span{Start: sendTime}, Site: site})
	}
	loss := &t.Losses[index]
	loss.Start, loss.End = min(loss.Start, sendTime), max(loss.End, sendTime)
	loss.PacketCount++
	t.LostCount++
}

func (b *truthBuilder) mayBeLost(t *tenant, isReply bool, sendTime ledger.Time) bool {
	first, last := sendTime.Add(-outageMargin), sendTime.Add(outageMargin)
	// The fault of a Linux hop hits only its agent, and excuses no loss.
	hasOutage := b.hops[0].linux == nil && slices.ContainsFunc(b.nodeFaults, func(fault *history.NodeFault) bool { return fault.Overlaps(first, last) })
	return last > b.stopTime || hasOutage ||
		slices.ContainsFunc(b.networkFaults, func(fault *history.NetworkFault) bool {
			return fault.Fault.Flows[0] == t.getFlowID(isReply) && fault.Overlaps(first, last)
		})
}

// followPacket adds the events of the packet with key, which hops[0] sent with a mark.
func (b *truthBuilder) followPacket(hops []*hop, key packetKey, first sighting) {
	t := b.tenants[key.network-firstNetwork]
	sender, receiver := t.getReceiver(!key.isReply), t.getReceiver(key.isReply)
	b.totals.MarkedCount++
	arrival, arrivalDetail := first, ledger.Detail{Action: ledger.Marked, Peer: sender.getPortName(), Reply: key.isReply}
	for index, h := range hops {
		addEvent := func(eventTime ledger.Time, kind pb.EventKind, detail ledger.Detail) {
			detail.HopIndex = arrivalDetail.HopIndex
			b.addEvent(h, first.carried, eventTime, kind, detail, arrival.carried.Tag != 0)
		}
		addEvent(arrival.time, pb.EventKind_arrive, arrivalDetail)
		departure, wasSent := b.hopPackets[h].sent[key]
		delivery, wasDelivered := b.guestFrames[receiver].received[key]
		switch isLast := index == len(hops)-1; {
		case isLast && wasSent:
			addEvent(departure.time, pb.EventKind_leave, ledger.Detail{Action: ledger.Sent, Peer: t.getVXLANPeerID(), MarkMissing: departure.carried.Tag == 0})
			return
		case isLast && wasDelivered:
			addEvent(delivery.time, pb.EventKind_leave, ledger.Detail{Action: ledger.Delivered, Peer: receiver.getPortName()})
			return
		case !wasSent:
			cause := findDropCause(t, h, key.isReply)
			if isLast && arrival.isForNATAddress() { // The NAT lost the reply's session in a restart.
				cause = vswitch.Fault{Reason: pb.DropReason_no_route}
			}
			addEvent(arrival.time, pb.EventKind_error, ledger.Detail{Action: ledger.Dropped, Reason: cause.Reason, RuleID: cause.RuleID, RuleGroup: cause.RuleGroup, Queue: cause.Queue})
			return
		}
		addEvent(departure.time, pb.EventKind_leave, ledger.Detail{Action: ledger.Sent, Peer: hops[index+1].ID, MarkMissing: departure.carried.Tag == 0})
		var wasReceived bool
		if arrival, wasReceived = b.hopPackets[hops[index+1]].received[key]; !wasReceived {
			return
		}
		arrivalDetail = ledger.Detail{Action: ledger.Arrived, Peer: h.ID, HopIndex: cmp.Or(arrival.carried.HopIndex, uint8(index+1)), MarkMissing: arrival.carried.Tag == 0}
	}
}

// addEvent attributes the event to the epoch that reported it. A hop that did not report it, although it was armed and
// declared no gap, is charged with the record all the same, so that the checker finds it missing.
func (b *truthBuilder) addEvent(h *hop, carried mark.Mark, eventTime ledger.Time, kind pb.EventKind, detail ledger.Detail, arrivedMarked bool) {
	hopLedger := b.openHopLedger(hopKey{h.ID, carried.Tag})
	isDue := arrivedMarked && detail.Reason != pb.DropReason_unknown &&
		!slices.ContainsFunc(b.nodeFaults, func(fault *history.NodeFault) bool {
			return fault.Node == h.ID && endsEpochs(fault) && fault.Overlaps(eventTime, eventTime.Add(b.getReportDelay(h)))
		})
	var dueEpoch uint64
	for _, epoch := range hopLedger.Epochs {
		if slices.ContainsFunc(epoch.Records, func(record ledger.Record) bool {
			return record.HandoverNumber != 0 && record.PacketID == carried.PacketID && record.HopIndex == detail.HopIndex && record.Kind == uint8(kind)
		}) {
			detail.Epoch = epoch.Epoch
		}
		if isDue && epoch.ConfirmTime != 0 && epoch.ConfirmTime.Add(confirmMargin) < eventTime &&
			!slices.ContainsFunc(epoch.Records, func(record ledger.Record) bool { return record.Kind == ledger.GapKind }) &&
			!slices.ContainsFunc(b.nodeFaults, func(fault *history.NodeFault) bool {
				return fault.Node == h.ID && endsEpochs(fault) && fault.Start > epoch.ConfirmTime && fault.Start < eventTime
			}) {
			dueEpoch = epoch.Epoch
		}
	}
	detail.Epoch = cmp.Or(detail.Epoch, dueEpoch)
	hopLedger.AddEvent(eventTime, carried.PacketID, detail)
}

func endsEpochs(fault *history.NodeFault) bool {
	return fault.Effect == history.SwitchRestart || fault.Effect == history.AgentOutage
}

// getReportDelay returns how long the kernel's report of an event may wait for the agent of h, and be lost with it.
func (b *truthBuilder) getReportDelay(h *hop) time.Duration {
	if h.linux != nil {
		return outageMargin
	}
	return 0
}

func (b *truthBuilder) openHopLedger(key hopKey) *ledger.Hop {
	if b.hopLedgers[key] == nil {
		b.hopLedgers[key] = &ledger.Hop{Tag: key.tag, SwitchID: key.switchID}
		b.ledger.Hops = append(b.ledger.Hops, b.hopLedgers[key])
	}
	return b.hopLedgers[key]
}

func (b *truthBuilder) addGapEvents() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, gap := range b.gaps {
		hopLedger := b.openHopLedger(hopKey{gap.switchID, gap.tag})
		for offset := range gap.GetRecordCount() {
			hopLedger.AddLateGap(gap.epoch, gap.GetFirstSequence()+offset, gap.lastTime)
		}
	}
}

func (t Totals) String() string {
	text := fmt.Sprintf("guests received %d packets, %d of them altered; %d were marked; of %d sent with no fault in their way, %d were lost",
		t.DeliveredCount, t.AlteredCount, t.MarkedCount, t.DueCount, t.LostCount)
	for _, loss := range t.Losses {
		text += fmt.Sprintf("; %d %s, sent from %.1fs to %.1fs on the history's clock", loss.PacketCount, loss.Site, time.Duration(loss.Start).Seconds(), time.Duration(loss.End).Seconds())
	}
	return text
}
