package collector

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// linkTimeout bounds a dial and a write.
	linkTimeout = 5 * time.Second
	// redialDelay keeps the retries of many traces from becoming a dial each.
	redialDelay = 50 * time.Millisecond
	// linkIdleTimeout is how long a connection stays open after its last trace.
	linkIdleTimeout = 2 * time.Second
	// maxMergedSize bounds, in bytes, a message that joins the requests of several traces.
	maxMergedSize = 256 << 10
	// A read of backlogSize bytes shows that the agent is sending a backlog, behind which its replies wait.
	backlogSize = 16 << 10
)

var (
	errUnknownSwitch = errors.New("the inventory has no such switch")
	errNoAnswer      = fmt.Errorf("no answer to a request: %w", os.ErrDeadlineExceeded)
	errWriteTimeout  = fmt.Errorf("the switch did not read a request within %s", linkTimeout)
	errRevokedAgent  = errors.New("the key of the switch is revoked")
	errClosedByPeer  = errors.New("the switch closed the connection")
)

// link multiplexes the traces of one switch over one connection, which it dials when there is something to send.
// Requests are dropped when the connection fails; the drivers are told, and repeat them. It belongs to the event loop.
type link struct {
	collector *Collector
	switchID  string
	drivers   map[mark.Tag]*driver
	// connection is nil while the link is down.
	connection *connection
	// stopMonitoring ends the monitoring of the key of connection's agent.
	stopMonitoring func()
	isDialing      bool
	queue          []*pb.CollectorMessage
	received       []reports
	// failure is an error of the connection that the drivers have not been told yet.
	failure error
	// isArmedAhead is set while the connection is up and its latest status showed a live standing rule.
	isArmedAhead bool

	// backlogTime is when a read last returned backlogSize bytes.
	backlogTime time.Duration

	// timer reads the connection before a deadline is checked, in case it was the collector that was late.
	timer *timer
	// answerDeadline is tracer.Never unless an answer is expected. writeDeadline applies while there is output, and
	// idleDeadline while there is no driver.
	answerDeadline, writeDeadline, idleDeadline time.Duration
	redialTime                                  time.Duration
	answerBackoff                               tracer.AnswerBackoff
}

// openLink returns the link to switchID, which it creates if there is none.
func (c *Collector) openLink(switchID string) *link {
	l := c.links[switchID]
	if l == nil {
		l = &link{collector: c, switchID: switchID, drivers: map[mark.Tag]*driver{}, answerDeadline: tracer.Never}
		l.timer = newTimer(func() { c.loop.readableLinks.add(l) })
		c.links[switchID] = l
	}
	return l
}

// isArmedAhead reports whether switchID is connected and has a live standing rule.
func (c *Collector) isArmedAhead(switchID string) bool {
	l := c.links[switchID]
	return l != nil && l.isArmedAhead
}

// getBacklogTime returns the latest time at which input from switchID may have been waiting for this collector.
func (c *Collector) getBacklogTime(switchID string) time.Duration {
	backlogTime := c.findLateTime()
	if l := c.links[switchID]; l != nil {
		return max(backlogTime, l.backlogTime)
	}
	return backlogTime
}

// enqueue takes ownership of message. The reports for d's trace go to d until it leaves.
func (l *link) enqueue(d *driver, message *pb.CollectorMessage) {
	l.drivers[d.tag] = d
	l.queue = append(l.queue, message)
	l.collector.loop.changedLinks.add(l)
}

func (l *link) leave(d *driver) {
	if l.drivers[d.tag] != d {
		return
	}
	if delete(l.drivers, d.tag); len(l.drivers) == 0 {
		l.idleDeadline = l.collector.now() + linkIdleTimeout
		l.collector.loop.changedLinks.add(l)
	}
}

func (l *link) receiveReports() {
	if l.connection == nil || l.failure != nil {
		return
	}
	now := l.collector.now()
	var err error
	switch l.received, err = l.connection.receive(); {
	case errors.Is(err, io.EOF):
		l.failure = errClosedByPeer
	case err != nil:
		l.failure = fmt.Errorf("connection lost: %w", err)
	case len(l.received) > 0:
		l.answerDeadline = tracer.Never
	case l.connection.readCount == 0 && now >= l.answerDeadline:
		l.failure = errNoAnswer
	}
	if l.connection.readCount >= backlogSize {
		l.backlogTime = now
	}
}

// dispatchReports passes each received report to its driver.
func (l *link) dispatchReports() {
	l.collector.metrics.receivedMessages.Add(float64(len(l.received)))
	for _, message := range l.received {
		for _, status := range message.statuses {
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
	l.received = nil
	// Marking pauses in this iteration: each packet that meets a restarting hop can stay unproven.
	l.reportFailure()
	l.collector.loop.changedLinks.add(l)
}

// sendRequests sends the queue, unless the agent has not read the earlier requests yet.
func (l *link) sendRequests() {
	if l.connection == nil || l.failure != nil {
		return
	}
	now := l.collector.now()
	l.failure = l.connection.flush()
	for l.failure == nil && len(l.queue) > 0 && !l.connection.hasOutput() {
		message := l.mergeRequests()
		if l.writeDeadline = now + linkTimeout; len(message.GetSubscribes())+len(message.GetReleases()) > 0 {
			l.answerDeadline = min(l.answerDeadline, now+l.answerBackoff.GetTimeout())
		}
		l.collector.metrics.sentMessages.Inc()
		l.failure = errors.Join(l.connection.send(message), l.connection.flush())
	}
	if l.failure == nil && l.connection.hasOutput() && now >= l.writeDeadline {
		l.failure = errWriteTimeout
	}
}

// mergeRequests removes the start of the queue, and returns it as one message.
func (l *link) mergeRequests() *pb.CollectorMessage {
	merged, count := l.queue[0], 1
	for size := 0; count < len(l.queue) && size < maxMergedSize; count++ {
		next := l.queue[count]
		size += proto.Size(next)
		merged.Subscribes = append(merged.Subscribes, next.GetSubscribes()...)
		merged.Fetches = append(merged.Fetches, next.GetFetches()...)
		merged.Releases = append(merged.Releases, next.GetReleases()...)
	}
	l.queue = slices.Delete(l.queue, 0, count)
	return merged
}

// reportFailure ends a connection that has failed, and tells the drivers.
func (l *link) reportFailure() {
	if l.failure == nil {
		return
	}
	l.collector.metrics.connectionFailures.Inc()
	for _, d := range l.drivers {
		d.handleConnectionFailure(l.switchID, l.failure)
	}
	l.disconnect()
	l.answerBackoff.NoteFailure(errors.Is(l.failure, errNoAnswer))
	l.failure, l.queue, l.isArmedAhead, l.answerDeadline, l.redialTime = nil, nil, false, tracer.Never, l.collector.now()+redialDelay
}

// updateState reports a failure, dials, removes the link if it is idle, and sets its timer.
func (l *link) updateState() {
	c := l.collector
	now := c.now()
	l.reportFailure()
	wakeTime := l.answerDeadline
	switch {
	case l.isDialing:
	case l.connection != nil && l.connection.hasOutput():
		wakeTime = now
	case len(l.queue) > 0 && now < l.redialTime:
		wakeTime = l.redialTime
	case len(l.queue) > 0:
		l.startDial()
	case len(l.drivers) > 0:
	case now < l.idleDeadline:
		wakeTime = min(wakeTime, l.idleDeadline)
	default:
		l.disconnect()
		l.timer.stop()
		delete(c.links, l.switchID)
		return
	}
	c.loop.setTimer(l.timer, wakeTime)
}

func (l *link) startDial() {
	c := l.collector
	l.isDialing = true
	c.startTask(func() {
		dialled, err := c.dialAgent(l.switchID)
		c.loop.post(func() {
			if l.isDialing, l.connection, l.failure = false, dialled, err; err == nil {
				c.metrics.dials.Inc()
				c.metrics.connections.Inc()
				l.monitorRevocation(dialled)
				l.failure = c.poller.add(dialled.socket.descriptor, l)
			}
			c.loop.changedLinks.add(l)
		})
	})
}

// monitorRevocation fails dialled when the key of its agent is revoked.
func (l *link) monitorRevocation(dialled *connection) {
	c := l.collector
	l.stopMonitoring = c.config.AfterRevocation(dialled.secured.ConnectionState().PeerCertificates[0], func() {
		c.loop.post(func() {
			if l.connection == dialled {
				l.failure = errRevokedAgent
				l.reportFailure()
				c.loop.changedLinks.add(l)
			}
		})
	})
}

func (c *Collector) dialAgent(switchID string) (*connection, error) {
	address, found := c.config.Store.GetAgentAddress(switchID)
	if !found {
		return nil, errUnknownSwitch
	}
	ctx, cancel := context.WithTimeout(c.ctx, linkTimeout)
	defer cancel()
	return dialConnection(ctx, c.config.Dialer, address, c.config.BuildAgentTLSConfig(switchID))
}

func (l *link) disconnect() {
	if l.connection != nil {
		l.collector.poller.remove(l.connection.socket.descriptor)
		l.stopMonitoring()
		l.connection.close()
		l.connection = nil
		l.collector.metrics.connections.Dec()
	}
}
