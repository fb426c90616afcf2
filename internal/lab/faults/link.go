package faults

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/internal/lab/draw"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/util/timequeue"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxMessageSize is the size in bytes at which Next stops adding to a message.
const maxMessageSize = wire.MaxMessageSize / 16

// Link is an agent.Session behind the faults of one collector connection. Each request, status and batch has its own
// delivery time, so the delay of one tag does not delay another. Its methods are safe for concurrent use.
type Link struct {
	injector           *Injector
	lifetime           *lifetime
	session            *agent.Session
	collector          string
	notify, disconnect func()
	key                draw.Key

	// requestMutex is held while requests are passed to the session, which keeps them in order. It precedes mutex.
	requestMutex sync.Mutex

	mutex               sync.Mutex // Guards the fields below.
	isClosed            bool
	requests, responses timequeue.Queue[envelope]
	// blocked are the messages that a partition or a hold has stopped, and blockedPlan the plan that stopped them.
	blocked     []envelope
	blockedPlan *Plan
	// activeHold is the fault because of which the last pull left the batches in the agent.
	activeHold *Fault
	// isBacklogged is set while due responses wait for Next. The agent's buffers then take the back-pressure.
	isBacklogged bool
	messageCount uint64
	timer        agent.Timer
	timerTime    time.Duration
	// description waits for Next. It has no tag, so only a partition delays it.
	description *pb.AgentDescription
}

// OpenLink starts a session of the current agent with collector. notify is called when Next may have a new message.
// disconnect is called when the agent stops, or at once if none is running; the link is then closed. Neither may
// block, or call the injector or the link.
func (i *Injector) OpenLink(collector string, notify, disconnect func()) *Link {
	i.stateMutex.Lock()
	defer i.stateMutex.Unlock()
	if i.current == nil {
		disconnect()
		return &Link{injector: i, isClosed: true}
	}
	now := i.config.Clock.Now()
	link := &Link{
		injector: i, lifetime: i.current, session: i.current.agent.OpenSession(notify), collector: collector,
		notify: notify, disconnect: disconnect,
		key: i.plan.Load().deriveKey(collector, StandingTag).WithNumber(uint64(now)), timerTime: Forever,
	}
	i.linkMutex.Lock()
	defer i.linkMutex.Unlock()
	i.replays = slices.DeleteFunc(i.replays, func(copied replay) bool {
		if copied.collector == collector {
			copied.connectionAge = nil // It is that of an earlier connection.
			link.enqueue(copied.envelope, now)
		}
		return copied.collector == collector
	})
	i.links = append(i.links, link)
	if link.requests.Len()+link.responses.Len() > 0 {
		i.config.Clock.AfterFunc(0, link.wake)
	}
	return link
}

// Close ends the session. Messages that are on their way are lost.
func (l *Link) Close() {
	l.mutex.Lock()
	if l.isClosed {
		l.mutex.Unlock()
		return
	}
	l.isClosed = true
	l.requests, l.responses, l.blocked = timequeue.Queue[envelope]{}, timequeue.Queue[envelope]{}, nil
	if l.timer != nil {
		l.timer.Stop()
	}
	l.mutex.Unlock()
	l.session.Close()
	l.injector.linkMutex.Lock()
	defer l.injector.linkMutex.Unlock()
	l.injector.links = slices.DeleteFunc(l.injector.links, func(link *Link) bool { return link == l })
}

// Handle passes the requests in message to the agent, each at its delivery time.
func (l *Link) Handle(message *pb.CollectorMessage) {
	if message.HeartbeatInterval != nil && l.session != nil { // Faults apply to the heartbeats themselves.
		l.session.Handle(&pb.CollectorMessage{HeartbeatInterval: message.HeartbeatInterval})
	}
	if message.GetRequestsDescription() && l.session != nil {
		l.session.Handle(&pb.CollectorMessage{RequestsDescription: true, DropQuery: message.GetDropQuery()})
	}
	l.mutex.Lock()
	plan, now := l.injector.plan.Load(), l.injector.config.Clock.Now()
	l.releaseBlocked(plan, now)
	admitAll(l, plan, now, envelope{class: Requests, connectionAge: message.ConnectionAge}, message.GetSubscribes())
	admitAll(l, plan, now, envelope{class: Requests}, message.GetFetches())
	admitAll(l, plan, now, envelope{class: Requests}, message.GetReleases())
	l.mutex.Unlock()
	l.deliverRequests()
}

// Next returns the statuses and batches whose delivery time has come, or nil if there are none.
func (l *Link) Next() *pb.AgentMessage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	plan, now := l.injector.plan.Load(), l.injector.config.Clock.Now()
	if l.isClosed || plan.findPartition(Statuses, l.collector, now) != nil {
		return nil
	}
	l.releaseBlocked(plan, now)
	if !l.isBacklogged {
		l.pullMessages(plan, now)
	}
	var message *pb.AgentMessage
	if l.description != nil {
		message, l.description = &pb.AgentMessage{Description: l.description}, nil
	}
	for size := 0; l.responses.PeekTime() <= now; {
		if size += proto.Size(l.responses.Peek().message); message == nil {
			message = &pb.AgentMessage{}
		} else if size > maxMessageSize {
			break
		}
		due := l.responses.Pop()
		l.recordDelivery(&due)
		switch response := due.message.(type) {
		case *pb.HopStatus:
			message.Statuses = append(message.Statuses, response)
		case *pb.RecordBatch:
			message.Batches = append(message.Batches, response)
		}
	}
	l.isBacklogged = l.responses.PeekTime() <= now
	l.scheduleWake(l.responses.PeekTime(), now)
	return message
}

// pullMessages takes from the agent all that no hold of every tag withholds.
func (l *Link) pullMessages(plan *Plan, now time.Duration) {
	pull, releasedHold := l.session.Next, l.activeHold
	if l.activeHold = plan.findHold(Records, StandingTag, l.collector, now); l.activeHold != nil {
		pull = l.session.NextStatuses
	}
	for message := pull(); message != nil; message = pull() {
		l.description = cmp.Or(message.GetDescription(), l.description)
		if l.lifetime.omitsFloodReports {
			message = removeFloodReports(message)
		}
		for _, status := range message.GetStatuses() {
			l.injector.visitClocks.noteClaims(status, l.lifetime.clock)
		}
		admitAll(l, plan, now, envelope{class: Statuses}, message.GetStatuses())
		admitAll(l, plan, now, envelope{class: Records, releasedHold: releasedHold}, message.GetBatches())
	}
}

func admitAll[Message taggedMessage](l *Link, plan *Plan, now time.Duration, template envelope, messages []Message) {
	template.origin = l.lifetime
	for _, message := range messages {
		template.message = message
		if template.class == Requests && len(plan.Faults) > 0 {
			l.injector.record(eventlog.TracerEvent{Kind: eventlog.RequestSent, Tag: template.tag()})
		}
		l.admit(plan, now, template)
	}
}

// releaseBlocked admits the blocked messages again if the plan has changed, which it does whenever a fault ends.
func (l *Link) releaseBlocked(plan *Plan, now time.Duration) {
	if plan == l.blockedPlan {
		return
	}
	blocked := l.blocked
	l.blocked, l.blockedPlan = nil, plan
	for _, waiting := range blocked {
		l.admit(plan, now, waiting)
	}
}

// admit blocks admitted, or sends it with the delay of its tag.
func (l *Link) admit(plan *Plan, now time.Duration, admitted envelope) {
	tag := admitted.tag()
	hold := plan.findHold(admitted.class, tag, l.collector, now)
	if hold != nil {
		admitted.releasedHold = hold
	}
	if l.isClosed {
		return
	}
	if hold != nil || plan.findPartition(admitted.class, l.collector, now) != nil {
		l.blocked = append(l.blocked, admitted)
		return
	}
	deliveryTime := now + plan.drawTagDelay(admitted.class, tag, l.collector, now)
	releaseDelay := plan.drawReleaseDelay(admitted.releasedHold, tag)
	batch, isBatch := admitted.message.(*pb.RecordBatch)
	if !isBatch || releaseDelay == 0 {
		l.send(plan, now, admitted, deliveryTime)
		return
	}
	// The oldest part of a batch arrives last, at the time that Plan.ComputeArrival states.
	for index, part := range splitBatch(batch) {
		partDelay := releaseDelay
		if index > 0 {
			partDelay = time.Duration(float64(releaseDelay) * l.key.WithNumber(l.messageCount).Uniform())
		}
		admitted.message = part
		l.send(plan, now, admitted, deliveryTime+partDelay)
	}
}

// send applies the faults that are drawn for each message, and queues what remains of sent.
func (l *Link) send(plan *Plan, now time.Duration, sent envelope, deliveryTime time.Duration) {
	l.messageCount++
	kinds := &kindsByClass[sent.class]
	var isLost bool
	var duplicateDelays []time.Duration
	copied := sent
	copied.isCopy = true
	for _, fault := range plan.Faults {
		if !slices.Contains([]Kind{kinds.lose, kinds.reorder, kinds.duplicate, kinds.replay}, fault.Kind) ||
			!fault.IsActive(now) || !fault.coversCollector(l.collector) {
			continue
		}
		delay, isAffected := drawEffect(fault, l.key.WithText(fault.ID).WithNumber(l.messageCount))
		switch {
		case !isAffected:
		case fault.Kind == kinds.lose:
			isLost = true
		case fault.Kind == kinds.reorder:
			deliveryTime += delay
		case fault.Kind == kinds.duplicate:
			duplicateDelays = append(duplicateDelays, delay)
		default:
			l.injector.scheduleReplay(replay{envelope: copied, collector: l.collector}, deliveryTime+delay-now)
		}
	}
	if !isLost {
		l.enqueue(sent, deliveryTime)
		for _, delay := range duplicateDelays {
			l.enqueue(copied, deliveryTime+delay)
		}
	} else if sent.class != Statuses {
		l.injector.record(eventlog.TracerEvent{Kind: eventlog.MessageLost, Tag: sent.tag()})
	}
}

func (l *Link) enqueue(queued envelope, deliveryTime time.Duration) {
	switch {
	case l.isClosed:
	case queued.class == Requests:
		l.requests.Push(deliveryTime, queued)
	default:
		l.responses.Push(deliveryTime, queued)
	}
}

// deliverRequests passes the due requests to the agent.
func (l *Link) deliverRequests() {
	l.requestMutex.Lock()
	defer l.requestMutex.Unlock()
	for {
		due, found := l.popRequest()
		if !found {
			return
		}
		l.recordDelivery(&due)
		switch request := due.message.(type) {
		case *pb.Subscribe:
			l.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{request}, ConnectionAge: due.connectionAge})
		case *pb.Fetch:
			l.session.Handle(&pb.CollectorMessage{Fetches: []*pb.Fetch{request}})
		case *pb.Release:
			l.session.Handle(&pb.CollectorMessage{Releases: []*pb.Release{request}})
		}
	}
}

func (l *Link) popRequest() (due envelope, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	plan, now := l.injector.plan.Load(), l.injector.config.Clock.Now()
	if plan.findPartition(Requests, l.collector, now) != nil {
		return envelope{}, false
	}
	l.releaseBlocked(plan, now)
	if l.requests.PeekTime() > now {
		l.scheduleWake(l.requests.PeekTime(), now)
		return envelope{}, false
	}
	return l.requests.Pop(), true
}

// scheduleWake makes wake run at wakeTime or earlier, unless wakeTime has passed.
func (l *Link) scheduleWake(wakeTime, now time.Duration) {
	if wakeTime <= now || wakeTime >= l.timerTime {
		return
	}
	if l.timer != nil {
		l.timer.Stop()
	}
	l.timerTime = wakeTime
	l.timer = l.injector.config.Clock.AfterFunc(wakeTime-now, func() {
		l.mutex.Lock()
		l.timerTime = Forever
		l.mutex.Unlock()
		l.wake()
	})
}

// wake delivers what has become due. Both directions then set the timer again.
func (l *Link) wake() {
	l.deliverRequests()
	l.notify()
}
