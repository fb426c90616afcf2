package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/util/remoteclock"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// The primary controller is left when it has been silent for maxPrimarySilence and another proves a quorum.
	maxPrimarySilence = 600 * time.Millisecond
	// Within settlingTime of a change of the primary, the other must also have sent silentTickCount ticks meanwhile. On a
	// slow store, all ticks are further apart than maxPrimarySilence.
	settlingTime    = 10 * time.Second
	silentTickCount = 3
	// A change discards the queued commits and costs the next controller a pass over all traces, so overloaded controllers would
	// cause one change after another. Each within settlingTime of the last therefore doubles the silence that the next needs, from the
	// second on and up to maxBackoffCount times. That ends after backoffPeriod without a change. See journal/overload-collapse.md.
	maxBackoffCount = 3
	backoffPeriod   = 30 * time.Second
	// The collector moves to a controller that has been the preferred one for preferredTickCount ticks.
	preferredTickCount = 20
	// maxReportBytes is the size of commits at which a report is sent without waiting for the end of the iteration.
	maxReportBytes = 1 << 20
	// never is the time of what has not happened.
	never = -tracer.Never
)

// Transport is a connection to a controller. Neither method blocks.
type Transport interface {
	// Send queues report, which is not modified afterwards. Reports arrive in order until the session ends.
	Send(report *pb.CollectorReport)
	// Close ends the session. Later calls of HandleControllerMessage and CloseSession for it are ignored.
	Close()
}

// Session is one connection to a controller.
type Session struct {
	name      string
	transport Transport
	clock     remoteclock.Clock
	// receiveTime is the time of the latest message.
	receiveTime time.Duration
	// aloneTickCount counts the ticks since the primary's latest message, and preferredCount the preferred ticks in a row.
	aloneTickCount, preferredCount int
	// directoryParts has the entries of the next directory that have arrived, or is nil.
	directoryParts *pb.AgentDirectory
}

// controllers holds a session with every controller. One of them, the primary, carries the assignments and commits.
type controllers struct {
	sessions []*Session
	primary  *Session
	// switchTime is when primary last changed. quickSwitchCount changes have come within settlingTime of the previous one.
	switchTime       time.Duration
	quickSwitchCount int
	// report waits for flush. Its commits have reportBytes.
	report      *pb.CollectorReport
	reportBytes int
	// ownerCount is that of the latest tick that had one.
	ownerCount uint32
	// switchMarkBudget is that of the primary.
	switchMarkBudget float64
}

// OpenSession adds a connection to the controller called name.
func (e *Engine) OpenSession(name string, transport Transport) *Session {
	session := &Session{name: name, transport: transport, receiveTime: never}
	e.controllers.sessions = append(e.controllers.sessions, session)
	return session
}

// CloseSession reports that the connection of session has ended.
func (e *Engine) CloseSession(session *Session) {
	c := &e.controllers
	c.sessions = slices.DeleteFunc(c.sessions, func(other *Session) bool { return other == session })
	if session != c.primary {
		return
	}
	c.primary = nil
	// Waiting for a tick would add to the election that follows the loss of the leader.
	if len(c.sessions) > 0 {
		latest := slices.MaxFunc(c.sessions, func(a, b *Session) int { return cmp.Compare(a.receiveTime, b.receiveTime) })
		if now := e.config.Now(); now-latest.receiveTime < maxPrimarySilence {
			e.setPrimary(latest, now)
		}
	}
}

// HandleControllerMessage takes a message that session received at receiveTime.
func (e *Engine) HandleControllerMessage(session *Session, receiveTime time.Duration, message *pb.ControllerMessage) {
	c := &e.controllers
	if !slices.Contains(c.sessions, session) {
		return
	}
	session.receiveTime = receiveTime
	session.clock.AddReading(receiveTime, time.Duration(message.GetSendTime()))
	if tick := message.GetTick(); tick != nil {
		c.ownerCount = cmp.Or(tick.GetOwnerCount(), c.ownerCount)
		if session == c.primary || c.primary == nil {
			c.switchMarkBudget = cmp.Or(tick.GetSwitchMarkBudget(), c.switchMarkBudget)
		}
		session.aloneTickCount++
		if session.preferredCount++; !tick.GetIsPreferred() {
			session.preferredCount = 0
		}
	}
	if session == c.primary {
		for _, other := range c.sessions {
			other.aloneTickCount = 0
		}
		e.applyMessage(message, session.clock.GetOffset())
	} else if message.GetTick() != nil && c.shouldSwitchTo(session, receiveTime) {
		e.setPrimary(session, receiveTime)
	}
}

// countOwners returns the number of collectors among which a limit of the whole fleet is divided.
func (e *Engine) countOwners() int { return max(1, int(e.controllers.ownerCount)) }

func (c *controllers) shouldSwitchTo(session *Session, now time.Duration) bool {
	if c.primary == nil {
		return true
	}
	isSettled, backoffCount := now-c.switchTime >= settlingTime, 0
	if now-c.switchTime < backoffPeriod {
		backoffCount = min(max(0, c.quickSwitchCount-1), maxBackoffCount)
	}
	if now-c.primary.receiveTime >= maxPrimarySilence<<backoffCount && (isSettled || session.aloneTickCount >= silentTickCount) {
		return true
	}
	return backoffCount == 0 && session.preferredCount >= preferredTickCount && c.primary.preferredCount == 0
}

// setPrimary ends the session of the previous primary, whose messages in flight describe changes to an older state.
func (e *Engine) setPrimary(session *Session, now time.Duration) {
	c := &e.controllers
	if previous := c.primary; previous != nil {
		c.sessions = slices.DeleteFunc(c.sessions, func(other *Session) bool { return other == previous })
		previous.transport.Close()
	}
	e.config.Logger.Info("taking assignments from a controller", "controller", session.name, "trace_count", len(e.traces))
	for _, other := range c.sessions {
		other.aloneTickCount = 0
	}
	if now-c.switchTime < settlingTime {
		c.quickSwitchCount++
	} else if now-c.switchTime >= backoffPeriod {
		c.quickSwitchCount = 0
	}
	c.primary, c.switchTime, c.report, c.reportBytes = session, now, nil, 0
	e.requestAssignments(session)
}

func (c *controllers) getReport() *pb.CollectorReport {
	if c.report == nil {
		c.report = &pb.CollectorReport{}
	}
	return c.report
}

func (c *controllers) addCommit(request *pb.Commit) {
	if c.reportBytes += len(request.GetUpdate()); c.reportBytes > maxReportBytes {
		c.flush()
		c.reportBytes = len(request.GetUpdate())
	}
	c.getReport().Commits = append(c.getReport().Commits, request)
}

// flush discards the report if there is no primary: the next one is sent the unanswered commits.
func (c *controllers) flush() {
	if c.report != nil && c.primary != nil {
		c.primary.transport.Send(c.report)
	}
	c.report, c.reportBytes = nil, 0
}
