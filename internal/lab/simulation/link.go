package simulation

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/faults"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const dialTimeout = 5 * time.Second

var (
	errNoAnswer       = fmt.Errorf("no answer to a request: %w", os.ErrDeadlineExceeded)
	errRefused        = errors.New("connection refused")
	errConnectionLost = errors.New("connection lost")
)

// link is a process's connection to one switch. It dials when there is something to send. When it fails, its
// requests are lost and the drivers are told.
type link struct {
	process *process
	node    *node
	// connection is nil unless the link is dialing or connected.
	connection    *connection
	answerBackoff tracer.AnswerBackoff
}

type connection struct {
	// session is nil during the dial, while requests wait in queue.
	session       *faults.Link
	queue         []*pb.CollectorMessage
	answerTimer   *virtualTimer
	isPullPending bool
}

func (p *process) getLink(switchID string) *link {
	for _, l := range p.links {
		if l.node.id == switchID {
			return l
		}
	}
	l := &link{process: p, node: p.world.getNode(switchID)}
	p.links = append(p.links, l)
	return l
}

func (l *link) send(message *pb.CollectorMessage) {
	w := l.process.world
	if l.connection == nil {
		l.dial()
	}
	current := l.connection
	if current.session == nil {
		current.queue = append(current.queue, message)
		return
	}
	if current.answerTimer.callback == nil && len(message.GetSubscribes())+len(message.GetReleases()) > 0 {
		current.answerTimer = l.failAfter(l.answerBackoff.GetTimeout(), current, errNoAnswer)
	}
	w.clock.AfterFunc(w.schedule.AgentDelay, func() { current.session.Handle(message) })
}

func (l *link) dial() {
	w, injector, current := l.process.world, l.node.injector, &connection{answerTimer: &virtualTimer{}}
	l.connection = current
	if injector.IsUnreachable() {
		w.ledger.RecordTracer(&eventlog.TracerEvent{Kind: eventlog.DialBlocked, Time: w.clock.now, Switch: l.node.id})
		l.failAfter(dialTimeout, current, os.ErrDeadlineExceeded)
		return
	}
	// A TCP and a TLS handshake take two round trips.
	w.clock.AfterFunc(4*w.schedule.AgentDelay, func() {
		switch {
		case l.connection != current:
		case !injector.HasAgent():
			l.failAfter(0, current, errRefused)
		default:
			current.session = injector.OpenLink(l.process.name, func() { l.schedulePull(current) },
				func() { l.failAfter(w.schedule.AgentDelay, current, errConnectionLost) })
			for _, message := range current.queue {
				l.send(message)
			}
		}
	})
}

func (l *link) failAfter(delay time.Duration, failed *connection, cause error) *virtualTimer {
	p := l.process
	return p.world.clock.runAt(p.world.clock.now+delay, func() {
		p.handle(func() {
			if l.connection != failed {
				return
			}
			l.close()
			l.answerBackoff.NoteFailure(errors.Is(cause, errNoAnswer))
			for _, active := range p.traces {
				if d := active.driver; d != nil && slices.Contains(d.switchIDs, l.node.id) {
					d.run(func(now time.Duration) { d.tracer.HandleConnectionFailure(now, l.node.id, cause) })
				}
			}
		})
	})
}

func (l *link) close() {
	if l.connection != nil && l.connection.session != nil {
		l.connection.session.Close()
	}
	l.connection = nil
}

func (l *link) schedulePull(current *connection) {
	if current.isPullPending {
		return
	}
	current.isPullPending = true
	w := l.process.world
	w.clock.AfterFunc(0, func() {
		current.isPullPending = false
		for message := current.session.Next(); message != nil; message = current.session.Next() {
			current.answerTimer.Stop()
			w.clock.AfterFunc(w.schedule.AgentDelay, func() { l.process.handle(func() { l.dispatch(message) }) })
		}
	})
}

// dispatch passes the reports in message to the drivers of their traces.
func (l *link) dispatch(message *pb.AgentMessage) {
	for _, active := range l.process.traces {
		d, tag := active.driver, active.stored.Tag
		if d == nil || (!slices.ContainsFunc(message.GetStatuses(), func(status *pb.HopStatus) bool { return status.GetTag() == tag }) &&
			!slices.ContainsFunc(message.GetBatches(), func(batch *pb.RecordBatch) bool { return batch.GetTag() == tag })) {
			continue
		}
		d.run(func(now time.Duration) {
			for _, status := range message.GetStatuses() {
				if status.GetTag() == tag {
					l.noteRefusal(d.tracer.HandleStatus(now, l.node.id, status))
				}
			}
			for _, batch := range message.GetBatches() {
				if batch.GetTag() == tag {
					l.noteRefusal(d.tracer.HandleBatch(now, l.node.id, batch))
				}
			}
		})
	}
}

// noteRefusal fails the run if err is set: no fault of a schedule makes a report malformed.
func (l *link) noteRefusal(err error) {
	if w := l.process.world; err != nil {
		w.failures = append(w.failures, Failure{Kind: "refused_report", Cause: fmt.Sprintf("from %s: %v", l.node.id, err)})
	}
}
