package engine

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// DialTimeout bounds the establishment of a TCP connection, and writeTimeout a write.
	DialTimeout  = 5 * time.Second
	writeTimeout = 5 * time.Second
	// HandshakeTimeout bounds a whole dial, and maxSilenceTime the silence on an open connection, while the switch's host
	// acknowledges the traffic. Its agent may only be slow, and a new connection would cost it a handshake and repeated
	// records. The silence is reported as a failure meanwhile. See journal/overload-collapse.md.
	HandshakeTimeout = 30 * time.Second
	maxSilenceTime   = time.Minute
	// A connection has failed when minUnansweredCount messages in a row are unanswered: the first for an answer timeout,
	// and the last for maxStallTime. A lost message or a stall is therefore no failure. The timeout doubles after each
	// connection that was closed for it: with a fixed one, a switch with a longer round trip could never answer.
	minUnansweredCount                 = 3
	maxStallTime                       = 2 * time.Second
	minAnswerTimeout, maxAnswerTimeout = 5 * time.Second, 20 * time.Second
	// A switch on the path of a running trace sends a heartbeat after heartbeatInterval of silence. Only if that is missing
	// is it probed: after keepaliveTimeout, and then every keepaliveRetryDelay until the connection has failed.
	heartbeatInterval                     = 4500 * time.Millisecond
	keepaliveTimeout, keepaliveRetryDelay = 5 * time.Second, time.Second
	// redialDelay keeps the retries of many traces from becoming a dial each.
	redialDelay = 50 * time.Millisecond
	// linkIdleTimeout is how long a connection stays open after its last trace. That to a switch that was needed again within
	// one to two recurringTimeout of its last connection stays for recurringTimeout. The more collectors share the traces,
	// the rarer each needs a switch, so a fixed short timeout makes handshakes grow with their number.
	linkIdleTimeout  = 2 * time.Second
	recurringTimeout = 20 * time.Second
	// Above maxRecurringLinkCount links, every connection has linkIdleTimeout.
	maxRecurringLinkCount = 8192
	// While the event loop is behind, the requests of batch traces are sent every coalescingInterval, because its short
	// iterations would otherwise triple the messages.
	coalescingInterval = 50 * time.Millisecond
	// maxMergedSize bounds, in bytes, a message that joins the requests of several traces.
	maxMergedSize = 256 << 10
	// A read of backlogSize bytes shows that the agent is sending a backlog, behind which its replies wait.
	backlogSize = 16 << 10
)

var (
	errUnknownSwitch = errors.New(fact.UnknownSwitchDetail)
	errNoAnswer      = fmt.Errorf("no answer to a request: %w", os.ErrDeadlineExceeded)
	errNoHandshake   = fmt.Errorf("no answer to the handshake: %w", os.ErrDeadlineExceeded)
	errWriteTimeout  = fmt.Errorf("the switch did not read a request within %s", writeTimeout)
	errClosedByPeer  = errors.New("the switch closed the connection")
)

// Connection is an authenticated connection to an agent, on which no call blocks. Calls on different connections may
// run in parallel.
type Connection interface {
	// Receive returns the messages that have arrived, even with an error. io.EOF means that the agent has closed.
	Receive() (Input, error)
	// Send adds message to the output, of which Flush writes as much as the network takes.
	Send(message *pb.CollectorMessage) error
	Flush() error
	HasOutput() bool
	// IsAcknowledged reports whether the switch's host acknowledges the output without retransmissions.
	IsAcknowledged() bool
	Close()
}

// Input is the result of one read from a Connection.
type Input struct {
	Messages []Reports
	// ByteCount includes the bytes of an incomplete message.
	ByteCount int
	// HasMore is set if the read stopped at a limit.
	HasMore bool
}

// link multiplexes the traces of one switch over one connection, which it dials when there is something to send.
// Requests are dropped when the connection fails; the drivers are told, and repeat them.
type link struct {
	engine   *Engine
	switchID string
	drivers  map[mark.Tag]*driver
	// requesterTags are those of the drivers that have made a request since the last failure.
	requesterTags map[mark.Tag]bool
	// connection is nil while the link is down.
	connection Connection
	isDialing  bool
	// awaitsRedial is set while the link is in the engine's redialQueue, and hasRedialPriority if it is ahead of the batch class there.
	awaitsRedial, hasRedialPriority bool
	// A dial that began at dialTime counts as a failure at dialDeadline, and again after each DialTimeout.
	dialTime, dialDeadline time.Duration
	queue                  requestQueue
	window                 requestWindow
	input                  Input
	// failure is an error of the connection that the drivers have not been told yet.
	failure     error
	isRecurring bool
	// hasHeartbeats is set while they are requested on the connection.
	hasHeartbeats bool
	// isArmedAhead is set while the connection is up and its latest status showed a live standing rule.
	isArmedAhead bool

	// backlogTime is when a read last returned backlogSize bytes, and answerTime when one last returned a message.
	backlogTime, answerTime time.Duration
	// attemptTime is when the dial, or the first of unansweredCount messages, began. It is tracer.Never if there is none.
	attemptTime     time.Duration
	unansweredCount int
	answerTimeout   time.Duration
	roundTrip       roundTrip
	load            switchLoad

	// timer reads the connection before a deadline is checked, in case it was the collector that was late.
	timer *timer
	// answerDeadline is tracer.Never unless an answer is expected. writeDeadline applies while there is output, and
	// idleDeadline while there is no driver.
	answerDeadline, writeDeadline, idleDeadline time.Duration
	// sendTime is when the latest message was sent.
	sendTime                  time.Duration
	redialTime, keepaliveTime time.Duration
}

// HandleDial reports the result of Config.Dial: a connection, of which e takes ownership, or an error.
func (e *Engine) HandleDial(switchID string, connection Connection, err error) {
	l := e.links[switchID]
	if l.isDialing, l.failure = false, err; err == nil {
		l.connection, l.attemptTime, l.keepaliveTime = connection, tracer.Never, e.config.Now()+keepaliveTimeout
		e.metrics.dials.Inc()
		e.metrics.connections.Inc()
	} else {
		e.socketCount--
	}
	e.loop.changedLinks.add(l)
}

// HandleReadable reports that the connection to switchID has input, or has been closed.
func (e *Engine) HandleReadable(switchID string) {
	if l := e.links[switchID]; l != nil {
		e.loop.readableLinks.add(l)
	}
}

// FailConnection ends connection with cause, if it is still the one to switchID.
func (e *Engine) FailConnection(switchID string, connection Connection, cause error) {
	if l := e.links[switchID]; l != nil && l.connection == connection {
		l.failure = cause
		l.reportFailure()
		e.loop.changedLinks.add(l)
	}
}

// openLink returns the link to switchID, which it creates if there is none.
func (e *Engine) openLink(switchID string) *link {
	l := e.links[switchID]
	if l == nil {
		l = &link{
			engine: e, switchID: switchID, drivers: map[mark.Tag]*driver{}, requesterTags: map[mark.Tag]bool{}, backlogTime: never, answerTime: never,
			attemptTime: tracer.Never, answerDeadline: tracer.Never, answerTimeout: minAnswerTimeout, redialTime: never, idleDeadline: never,
		}
		l.isRecurring = e.closedLinks.contains(e.config.Now(), switchID)
		l.timer = newTimer(func() { e.loop.readableLinks.add(l) })
		e.links[switchID] = l
	}
	return l
}

// isArmedAhead reports whether switchID is connected and has a live standing rule.
func (e *Engine) isArmedAhead(switchID string) bool {
	l := e.links[switchID]
	return l != nil && l.isArmedAhead
}

// getBacklogTime returns the latest time at which input from switchID may have been waiting for this collector, or a request for the switch.
func (e *Engine) getBacklogTime(switchID string) time.Duration {
	backlogTime := never
	if e.config.GetLateTime != nil {
		backlogTime = e.config.GetLateTime()
	}
	switch l := e.links[switchID]; {
	case l != nil && l.queue.isCongested(): // An agent that answers older requests is slow, not silent.
		return max(backlogTime, l.backlogTime, l.answerTime)
	case l != nil:
		return max(backlogTime, l.backlogTime)
	}
	return backlogTime
}

// enqueue takes ownership of message. The reports for d's trace go to d until it leaves.
func (l *link) enqueue(d *driver, message *pb.CollectorMessage) {
	l.drivers[d.tag], l.requesterTags[d.tag] = d, true
	l.queue.push(message, d.isBatch)
	l.engine.redials.promote(l, d)
	l.engine.loop.changedLinks.add(l)
}

func (l *link) leave(d *driver) {
	if l.drivers[d.tag] != d {
		return
	}
	delete(l.requesterTags, d.tag)
	if delete(l.drivers, d.tag); len(l.drivers) == 0 {
		timeout := linkIdleTimeout
		if l.isRecurring && len(l.engine.links) <= maxRecurringLinkCount {
			timeout = recurringTimeout
		}
		l.idleDeadline = l.engine.config.Now() + timeout
		l.engine.loop.changedLinks.add(l)
	}
}

func (l *link) receiveReports() {
	if l.connection == nil || l.failure != nil {
		return
	}
	now := l.engine.config.Now()
	var err error
	switch l.input, err = l.connection.Receive(); {
	case errors.Is(err, io.EOF):
		l.failure = errClosedByPeer
	case err != nil:
		l.failure = fmt.Errorf("connection lost: %w", err)
	case len(l.input.Messages) > 0:
		l.keepaliveTime = now + keepaliveTimeout + l.engine.getAllowance(l.switchID)
		l.load.noteReports(now, l.input.Messages)
		// A heartbeat does not show that requests arrive, so it answers none.
		if l.input.Messages = slices.DeleteFunc(l.input.Messages, Reports.isHeartbeat); len(l.input.Messages) > 0 {
			l.answerTime = now
			l.resetAttempt()
		}
	case l.input.ByteCount == 0 && now >= l.answerDeadline:
		l.failure = errNoAnswer
	}
	if l.input.ByteCount >= backlogSize {
		l.backlogTime = now
	}
}

// dispatchReports passes each received report to its driver.
func (l *link) dispatchReports() {
	if messageCount := len(l.input.Messages); messageCount > 0 {
		l.engine.metrics.receivedMessages.Add(float64(messageCount))
		l.engine.reachability.noteAnswer(l.switchID)
	}
	for _, message := range l.input.Messages {
		for _, status := range message.Statuses {
			l.measureRoundTrip(status)
			l.window.addStatus(l.answerTime, status)
			if status.GetState() != pb.ArmState_released {
				l.isArmedAhead = status.GetArmsAhead() && status.GetState() == pb.ArmState_armed
			}
			if d := l.drivers[mark.Tag(status.GetTag())]; d != nil {
				d.handleStatus(l.switchID, status)
			}
		}
		for _, batch := range message.batches {
			if d := l.drivers[batch.tag]; d != nil {
				d.handleBatch(l.switchID, batch.data)
			}
		}
	}
	l.input = Input{}
	l.applyLoad()
	// Marking pauses in this iteration: each packet that meets a restarting hop can stay unproven.
	l.reportFailure()
	l.engine.loop.changedLinks.add(l)
}

// sendRequests sends the queue, unless the agent has not read the earlier requests yet.
func (l *link) sendRequests() {
	if l.connection == nil || l.failure != nil {
		return
	}
	now := l.engine.config.Now()
	l.queueKeepalive(now)
	l.updateCongestion(now)
	l.failure = l.connection.Flush()
	isCoalescing := !l.queue.HasInteractive() && l.engine.loop.countBatchClassDrivers() > 0 && now < l.sendTime+coalescingInterval
	for l.failure == nil && l.queue.Len() > 0 && !l.connection.HasOutput() && !isCoalescing {
		maxBytes, maySend := l.getMessageLimit(now)
		if !maySend {
			break
		}
		message, byteCount := l.queue.popMerged(maxBytes)
		l.window.addMessage(now, message, byteCount)
		message.ConnectionAge = new(int64(now - l.dialTime))
		if !l.hasHeartbeats || len(message.GetReleases()) > 0 {
			l.requestHeartbeats(message)
		}
		if l.writeDeadline = now + writeTimeout; len(message.GetSubscribes())+len(message.GetReleases()) > 0 {
			l.expectAnswer(now)
		}
		l.sendTime = now
		l.engine.metrics.sentMessages.Inc()
		l.failure = errors.Join(l.connection.Send(message), l.connection.Flush())
	}
	if l.failure == nil && l.connection.HasOutput() && now >= l.writeDeadline {
		l.failure = errWriteTimeout
	}
}

// requestHeartbeats makes message turn the agent's heartbeats on or off, if that is due.
func (l *link) requestHeartbeats(message *pb.CollectorMessage) {
	switch isAwaited := l.isAwaited(); {
	case isAwaited == l.hasHeartbeats:
	case isAwaited:
		l.hasHeartbeats, message.HeartbeatInterval = true, new(int64(heartbeatInterval))
	default:
		l.hasHeartbeats, message.HeartbeatInterval = false, new(int64(0))
	}
}

func (l *link) queueKeepalive(now time.Duration) {
	if now < l.keepaliveTime {
		return
	}
	l.keepaliveTime = now + keepaliveTimeout
	if l.answerDeadline == tracer.Never && l.isAwaited() {
		l.queue.push(newProbe(), false)
		l.keepaliveTime = now + keepaliveRetryDelay
	}
}

func (l *link) expectAnswer(now time.Duration) {
	l.attemptTime = min(l.attemptTime, now)
	if l.unansweredCount++; l.unansweredCount == minUnansweredCount {
		l.answerDeadline = max(l.attemptTime+l.answerTimeout+l.engine.getAllowance(l.switchID), now+maxStallTime)
	}
}

func (l *link) resetAttempt() {
	l.attemptTime, l.unansweredCount, l.answerDeadline = tracer.Never, 0, tracer.Never
}

// mayAnswerLate reports whether the connection has failed only by the silence of an agent that may still answer on it.
func (l *link) mayAnswerLate() bool {
	return errors.Is(l.failure, errNoAnswer) && l.engine.config.Now() < max(l.dialTime, l.answerTime)+maxSilenceTime && l.connection.IsAcknowledged()
}

// reportFailure ends a connection that has failed, unless it mayAnswerLate, and tells the drivers that have not been told since their latest request.
// Each trace dials a dead switch at its own times, so telling all would take work that is quadratic in their number.
func (l *link) reportFailure() {
	if l.failure == nil {
		return
	}
	l.engine.metrics.connectionFailures.Inc()
	l.notifyRequesters(l.failure)
	if !tracer.IsLocalError(l.failure) {
		l.engine.reachability.noteFailure(l)
	}
	switch {
	case l.mayAnswerLate():
	case errors.Is(l.failure, errNoAnswer):
		l.disconnect()
		l.answerTimeout = min(2*l.answerTimeout, maxAnswerTimeout)
	default:
		l.disconnect()
		l.answerTimeout, l.roundTrip.duration = minAnswerTimeout, 0
	}
	l.resetAttempt()
	l.failure, l.queue, l.isArmedAhead, l.redialTime = nil, requestQueue{}, false, l.engine.config.Now()+redialDelay
}

func (l *link) notifyRequesters(cause error) {
	for _, tag := range slices.Sorted(maps.Keys(l.requesterTags)) {
		l.drivers[tag].handleConnectionFailure(l.switchID, cause)
	}
	clear(l.requesterTags)
}

// updateState reports a failure, dials, removes the link if it is idle, and sets its timer.
func (l *link) updateState() {
	e := l.engine
	now := e.config.Now()
	if e.links[l.switchID] != l {
		return
	}
	if l.isDialing && now >= l.dialDeadline {
		l.failure, l.attemptTime, l.dialDeadline = errNoHandshake, l.dialTime, now+DialTimeout
	}
	l.reportFailure()
	wakeTime, needsDial := l.answerDeadline, l.connection == nil && l.queue.Len() > 0
	if l.connection != nil && len(l.drivers) > 0 {
		wakeTime = min(wakeTime, l.keepaliveTime)
	}
	switch {
	case l.isDialing:
		wakeTime = l.dialDeadline
	case l.connection != nil && l.connection.HasOutput():
		wakeTime = now
	case l.connection != nil && l.queue.Len() > 0 && l.queue.isCongested() && l.window.isFull(now):
		wakeTime = min(wakeTime, l.sendTime+windowProbeInterval)
	case l.connection != nil && l.queue.Len() > 0:
		wakeTime = min(wakeTime, l.sendTime+coalescingInterval)
	case needsDial && now < l.redialTime:
		wakeTime = l.redialTime
	case l.awaitsRedial && (len(l.drivers) > 0 || now < l.idleDeadline), needsDial && !e.redials.admit(l):
		if l.dropRequests(); len(l.drivers) == 0 {
			wakeTime = l.idleDeadline
		}
	case needsDial:
		l.startDial()
		wakeTime = l.dialDeadline
	case len(l.drivers) > 0 || l.queue.Len() > 0:
	case now < l.idleDeadline:
		wakeTime = min(wakeTime, l.idleDeadline)
	default:
		l.disconnect()
		l.timer.stop()
		l.awaitsRedial = false
		delete(e.links, l.switchID)
		e.closedLinks.add(now, l.switchID)
		return
	}
	e.loop.setTimer(l.timer, wakeTime)
}

func (l *link) startDial() {
	e := l.engine
	l.isDialing, l.awaitsRedial, l.dialTime = true, false, e.config.Now()
	// A TCP connection that times out reports that itself.
	l.attemptTime, l.dialDeadline = l.dialTime, l.dialTime+DialTimeout+redialDelay+e.getAllowance(l.switchID)
	e.socketCount++
	if address, found := e.directory.GetAddresses()[l.switchID]; !found {
		e.HandleDial(l.switchID, nil, errUnknownSwitch)
	} else if err := e.checkSocketCount(); err != nil {
		e.HandleDial(l.switchID, nil, err)
	} else {
		e.config.Dial(l.switchID, address)
	}
}

func (l *link) disconnect() {
	if l.connection != nil {
		l.connection.Close()
		l.connection, l.hasHeartbeats, l.window = nil, false, requestWindow{}
		l.engine.metrics.connections.Dec()
		l.engine.socketCount--
	}
}

// recentSet keeps each member for one to two recurringTimeout. The zero value is empty.
type recentSet struct {
	current, previous map[string]bool
	period            time.Duration
}

func (s *recentSet) advance(now time.Duration) {
	if period := now / recurringTimeout; s.current == nil || period != s.period {
		if s.previous = nil; period == s.period+1 {
			s.previous = s.current
		}
		s.current, s.period = map[string]bool{}, period
	}
}

func (s *recentSet) add(now time.Duration, member string) {
	s.advance(now)
	s.current[member] = true
}

func (s *recentSet) contains(now time.Duration, member string) bool {
	s.advance(now)
	return s.current[member] || s.previous[member]
}
