package commitservice

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/controller/ownership"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/util/progressconn"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// writeTimeout bounds the write of one message, whose assignments have about maxAssignmentBytes at most.
	writeTimeout       = 30 * time.Second
	maxAssignmentBytes = 256 << 10
	// maxQueuedReportCount bounds the reports that wait for their commits to be checked.
	maxQueuedReportCount = 64
	// maxSessionCount is for one collector, which may reach a controller at several addresses.
	maxSessionCount = 8
	// maxLookupCount bounds the NIC lookups of a session that are in flight. A collector repeats one that is dropped.
	maxLookupCount = 256
	lookupTimeout  = time.Second
	// maxAddressBytes bounds what a collector adds to every heartbeat.
	maxAddressBytes = 300
)

// session is one connection from a collector.
type session struct {
	service *Service
	// name is the one in the collector's certificate.
	name string
	ctx  context.Context
	end  context.CancelCauseFunc
	// goroutines has the writer, the committer and the lookups.
	goroutines  sync.WaitGroup
	writerWake  chan struct{}
	lookupSlots chan struct{}
	// budget is shared by the sessions of one collector. This one has taken heldBytes of it.
	budget    *semaphore.Weighted
	heldBytes atomic.Int64
	// directoryRequest is set with subscription. sentDirectoryID belongs to the writer, and is 0 until that has sent a directory.
	directoryRequest atomic.Pointer[directoryRequest]
	sentDirectoryID  uint64

	// Service.mutex guards the fields below.
	status          *pb.CollectorStatus
	unansweredCount int
	// subscription is nil unless the collector takes its assignments from this session.
	subscription *ownership.Subscription
	// message, unless it is nil, waits for the writer.
	message *pb.ControllerMessage
}

// ServeCollector serves connection, whose handshake has authenticated the collector called name. It closes
// connection, and returns when the session has ended.
func (s *Service) ServeCollector(connection net.Conn, name string) {
	defer connection.Close()
	c := &session{service: s, name: name, writerWake: make(chan struct{}, 1), lookupSlots: make(chan struct{}, maxLookupCount)}
	c.ctx, c.end = context.WithCancelCause(s.ctx)
	defer c.end(nil)
	if !s.addSession(c) {
		return
	}
	defer s.sessionGroup.Done()
	context.AfterFunc(c.ctx, func() { _ = connection.Close() }) // It interrupts the reader and the writer.
	proposals := make(chan *receivedReport, maxQueuedReportCount)
	c.goroutines.Go(func() { c.end(c.writeMessages(connection)) })
	c.goroutines.Go(func() { c.end(c.handleProposals(proposals)) })
	c.end(c.readReports(connection, proposals))
	s.removeSession(c)
	c.goroutines.Wait()
	c.releaseBytes(math.MaxInt)
	if cause := context.Cause(c.ctx); s.ctx.Err() == nil && !errors.Is(cause, io.EOF) {
		s.config.Logger.Info("a session with a collector ended", "collector", name, "error", cause)
	}
}

func (s *Service) addSession(c *session) (isAdded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	if earlier := s.listSessionsLocked(c.name); len(earlier) >= maxSessionCount {
		earlier[len(earlier)-maxSessionCount].end(fmt.Errorf("the collector has opened %d newer sessions", maxSessionCount))
	}
	if s.reportBudgets[c.name] == nil {
		s.reportBudgets[c.name] = semaphore.NewWeighted(reportBudgetBytes)
	}
	c.budget = s.reportBudgets[c.name]
	s.sessionGroup.Add(1)
	s.sessions = append(s.sessions, c)
	return true
}

func (s *Service) removeSession(c *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sessions = slices.DeleteFunc(s.sessions, func(other *session) bool { return other == c })
	if len(s.listSessionsLocked(c.name)) == 0 {
		delete(s.reportBudgets, c.name)
	}
}

// listSessionsLocked returns the sessions of the collector called name, the oldest first.
func (s *Service) listSessionsLocked(name string) []*session {
	return slices.DeleteFunc(slices.Clone(s.sessions), func(other *session) bool { return other.name != name })
}

// readReports takes the answers to ticks itself, so that they do not wait for the checks of commits. It fails if nothing
// arrives, because a collector that still gets ticks does not notice that its commits are lost.
func (c *session) readReports(connection net.Conn, proposals chan<- *receivedReport) error {
	s := c.service
	for reader := bufio.NewReader(progressconn.Conn{Conn: connection, Timeout: commit.SessionTimeout}); ; {
		report, err := c.readReport(reader)
		if err != nil {
			return err
		}
		if size := len(report.GetStatus().GetAddress()); size > maxAddressBytes {
			return fmt.Errorf("the collector's address has %d bytes, expected at most %d", size, maxAddressBytes)
		}
		s.mutex.Lock()
		if status := report.GetStatus(); status != nil {
			c.status, c.unansweredCount = copyStatus(c.name, status), 0
		}
		s.mutex.Unlock()
		if report.GetSwitches() != nil {
			s.healthMutex.Lock()
			s.health.AddReport(s.now(), c.name, report.GetSwitches())
			s.healthMutex.Unlock()
		}
		if report.GetAssignmentRequest() != nil || len(report.GetCommits())+len(report.GetNicLookupTags())+len(report.GetOwnerLookups()) > 0 {
			select {
			case proposals <- report:
			case <-c.ctx.Done():
				return c.ctx.Err()
			}
		} else {
			c.releaseBytes(report.byteCount)
		}
	}
}

// copyStatus returns the known fields of status, so that a collector cannot add others to the heartbeats.
func copyStatus(name string, status *pb.CollectorStatus) *pb.CollectorStatus {
	copied := &pb.CollectorStatus{
		Name: name, Address: status.GetAddress(), RunningTraceCount: status.GetRunningTraceCount(), QueuedTraceCount: status.GetQueuedTraceCount(),
		CpuSupply: status.GetCpuSupply(),
	}
	if age := status.GetQueueAge().AsDuration(); age > 0 {
		copied.QueueAge = durationpb.New(age)
	}
	if wait := status.GetExpectedStartWait().AsDuration(); wait > 0 {
		copied.ExpectedStartWait = durationpb.New(wait)
	}
	return copied
}

func (c *session) wakeWriter() { signal(c.writerWake) }

// getMessageLocked returns the next message, which the writer sends once Service.mutex is free.
func (c *session) getMessageLocked() *pb.ControllerMessage {
	if c.message == nil {
		c.message = &pb.ControllerMessage{}
		c.wakeWriter()
	}
	return c.message
}

func (c *session) writeMessages(connection net.Conn) error {
	writer := bufio.NewWriterSize(connection, 16<<10)
	send := func(message *pb.ControllerMessage) error {
		_ = connection.SetWriteDeadline(time.Now().Add(writeTimeout)) // Write reports a closed connection.
		if _, err := protodelim.MarshalTo(writer, message); err != nil {
			return err
		}
		return writer.Flush()
	}
	for {
		select {
		case <-c.writerWake:
		case <-c.ctx.Done():
			return c.ctx.Err()
		}
		if err := c.service.CheckCertificate(); err != nil {
			return err
		}
		message, traces := c.takeMessage()
		if message == nil {
			continue
		}
		var err error
		if message.Directory, err = c.sendDirectory(send); err == nil {
			err = c.service.signGrants(message, traces)
		}
		if err == nil {
			err = send(message)
		}
		if err != nil {
			return err
		}
	}
}

// takeMessage returns nil if there is nothing to send. traces are those of the message's assignments.
func (c *session) takeMessage() (_ *pb.ControllerMessage, traces []*store.ActiveTrace) {
	s := c.service
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c.message == nil && (c.subscription == nil || !c.subscription.HasChanges()) {
		return nil, nil
	}
	message := cmp.Or(c.message, &pb.ControllerMessage{})
	c.message, message.SendTime = nil, int64(s.now())
	if c.subscription == nil {
		return message, nil
	}
	if c.subscription.TakeChanges(message, maxAssignmentBytes, s.getTraceLocked); c.subscription.HasChanges() {
		c.wakeWriter()
	}
	if slices.ContainsFunc(message.GetAssignments(), (*pb.Assignment).GetIsTakeover) {
		message.ServedPeriods = s.availability.ListServedPeriods()
	}
	return message, s.listAssignedLocked(message)
}
