package agent

import (
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A member of a failover group that no collector reaches may still hold the group's address and drop its packets. Only the
// underlay shows that it does not: another switch answers at that address, and the member answers nowhere.

const (
	echoInterval = 500 * time.Millisecond
	// A period ends if no echo was sent for maxEchoGap, because the member may have run unnoticed.
	maxEchoGap = 3 * echoInterval
	// Two answered echoes that are further apart than maxAnswerGap are not consecutive.
	maxAnswerGap = 3 * echoInterval / 2
	// maxUnansweredCount bounds AddressPeriod.unanswered. Beyond it, the two oldest intervals are merged.
	maxUnansweredCount = 128
	// maxTraceAddressCheckCount bounds the checks of one trace, and maxAddressPeriodCount the periods that a check keeps.
	maxTraceAddressCheckCount, maxAddressPeriodCount = 32, 4
)

// EchoSender is what a datapath provides that can test its tunnels, as with BFD.
type EchoSender interface {
	// SendEcho sends echo over the underlay, and reports whether it could. It does not block. Each switch that forwards must
	// answer at its own address, also without an agent. The datapath passes the answer to Agent.ReceiveEchoReply.
	SendEcho(echo Echo) bool
}

// Echo is a request for the ID of the switch at an address.
type Echo struct {
	SwitchID string
	// IsShared selects the address to which the datapath sends the packets for SwitchID, which a standby can take over.
	// Otherwise the echo goes to an address that only SwitchID can have.
	IsShared bool
	// SendTime is on Config.Clock.
	SendTime time.Duration
}

type addressCheckKey struct{ peer, silentID string }

// addressCheck is a pb.AddressCheck, which traces share.
type addressCheck struct {
	addressCheckKey
	users []*trace
	timer Timer
	// The silent switch has been asked without a gap from silenceStart to sendTime, and has not answered.
	silenceStart, sendTime time.Duration
	// periods never change once they are listed. The last one is replaced while isOpen is set.
	periods []*pb.AddressPeriod
	isOpen  bool
}

// applyAddressChecks starts the checks of request that t lacks. They last as long as t.
func (a *Agent) applyAddressChecks(t *trace, request *pb.Subscribe) {
	for _, message := range request.GetAddressChecks() {
		key := addressCheckKey{message.GetPeer(), message.GetSilentSwitchId()}
		c := a.addressChecks[key]
		if a.config.EchoSender == nil || slices.Contains(t.addressChecks, c) || len(t.addressChecks) == maxTraceAddressCheckCount {
			continue
		}
		if c == nil {
			c = &addressCheck{addressCheckKey: key, silenceStart: a.now(), sendTime: a.now()}
			if a.addressChecks == nil {
				a.addressChecks = map[addressCheckKey]*addressCheck{}
			}
			a.addressChecks[key] = c
			a.sendEchoes(c)
		}
		c.users, t.addressChecks = append(c.users, t), append(t.addressChecks, c)
	}
}

func (a *Agent) sendEchoes(c *addressCheck) {
	now, sender := a.now(), a.config.EchoSender
	if now > c.sendTime+maxEchoGap {
		c.silenceStart, c.isOpen = now, false
	}
	c.sendTime = now
	a.deferCall(func() {
		if c.silentID != "" && !sender.SendEcho(Echo{SwitchID: c.silentID, SendTime: now}) {
			a.lock()
			c.silenceStart, c.isOpen = now+1, false
			a.unlock()
		}
		sender.SendEcho(Echo{SwitchID: c.peer, IsShared: true, SendTime: now})
	})
	c.timer = a.schedule(echoInterval, func() {
		if a.addressChecks[c.addressCheckKey] == c {
			a.sendEchoes(c)
		}
	})
}

// ReceiveEchoReply reports that the switch responderID has answered echo.
func (a *Agent) ReceiveEchoReply(echo Echo, responderID string) {
	a.lockForHook()
	defer a.unlock()
	for _, c := range a.addressChecks {
		switch {
		case responderID == c.silentID:
			c.silenceStart, c.isOpen = a.now()+1, false
		case echo.IsShared && echo.SwitchID == c.peer && echo.SendTime >= c.silenceStart:
			a.extendAddressPeriod(c, echo.SendTime, sanitizeText(responderID))
		}
	}
}

// extendAddressPeriod notes that holderID had the address of c at some time from sendTime until now.
func (a *Agent) extendAddressPeriod(c *addressCheck, sendTime time.Duration, holderID string) {
	if lastIndex := len(c.periods) - 1; c.isOpen && c.periods[lastIndex].GetHolderSwitchId() == holderID {
		last := c.periods[lastIndex]
		unanswered := last.GetUnanswered()
		if sendTime > time.Duration(last.GetEnd())+maxAnswerGap {
			// A silent switch may have had the address meanwhile, and have got the echoes.
			unanswered = append(slices.Clip(unanswered), &pb.Interval{Start: last.GetEnd(), End: int64(a.now())})
		}
		if len(unanswered) > maxUnansweredCount {
			unanswered = slices.Concat([]*pb.Interval{{Start: unanswered[0].GetStart(), End: unanswered[1].GetEnd()}}, unanswered[2:])
		}
		c.periods[lastIndex] = &pb.AddressPeriod{
			Peer: c.peer, SilentSwitchId: c.silentID, HolderSwitchId: holderID, Start: last.GetStart(), End: max(last.GetEnd(), int64(sendTime)),
			Unanswered: unanswered, ListsUnanswered: true,
		}
		return
	}
	added := &pb.AddressPeriod{Peer: c.peer, SilentSwitchId: c.silentID, HolderSwitchId: holderID, Start: int64(a.now()), End: int64(sendTime), ListsUnanswered: true}
	c.periods, c.isOpen = append(c.periods[max(0, len(c.periods)+1-maxAddressPeriodCount):], added), true
	if holderID != c.peer {
		// The collector needs the holder's records, and may not know of it yet.
		for _, user := range c.users {
			a.publishStatus(user)
		}
	}
}

func (t *trace) listAddressPeriods() (periods []*pb.AddressPeriod) {
	for _, c := range t.addressChecks {
		periods = append(periods, c.periods...)
	}
	return periods
}

func (a *Agent) releaseAddressChecks(t *trace) {
	for _, c := range t.addressChecks {
		c.users = slices.DeleteFunc(c.users, func(user *trace) bool { return user == t })
		if len(c.users) == 0 {
			stopTimer(&c.timer)
			delete(a.addressChecks, c.addressCheckKey)
		}
	}
	t.addressChecks = nil
}
