package collector

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/collector/engine"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	"github.com/curiocloud/hoptrace/internal/util/progressconn"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// minSessionInterval is the least time between two connections to one address.
	minSessionInterval = 200 * time.Millisecond
	// A collector is ready for maxTickAge after a controller has proven a quorum.
	maxTickAge = 2 * time.Second
	// A controller that others have named is dialled until no tick has named it for discoveryRetention.
	discoveryRetention = time.Minute
)

var (
	errStuckLoop         = fmt.Errorf("the event loop has made no progress for %s", maxStallTime)
	errRevokedController = errors.New("the key of the controller is revoked")
	errEarlierController = errors.New("the controller runs an earlier release, which would refuse this collector's verdicts; upgrade the controllers first")
	errSessionReplaced   = errors.New("another controller supplies the assignments")
)

// sessionSet tracks which controllers the collector dials.
type sessionSet struct {
	mutex sync.Mutex // Guards the fields below.
	// configuredTicks has the last tick from each configured address.
	configuredTicks map[string]receivedTick
	// discovered has the other addresses.
	discovered map[string]*discoveredController
	// tickTime is when a tick last arrived. It is 0 before the first.
	tickTime time.Duration
}

type receivedTick struct {
	controllerName string
	time           time.Duration
}

type discoveredController struct {
	name      string
	namedTime time.Duration
	stop      context.CancelFunc
}

// CheckReady returns nil if the event loop runs and gets CPU time, a controller has just proven a quorum of the store, and the certificate has not expired.
func (c *Collector) CheckReady(context.Context) error {
	c.sessions.mutex.Lock()
	defer c.sessions.mutex.Unlock()
	switch now := c.now(); {
	case c.loop.isStuck(now):
		return errStuckLoop
	case c.monitor.getSupply() == pb.CPUSupply_cpu_starved:
		return errStarved
	case c.sessions.tickTime == 0 || now-c.sessions.tickTime > maxTickAge:
		return errors.New("waiting for a controller that has a quorum of the store")
	}
	return c.checkCertificate()
}

// noteTick starts and stops the sessions with the controllers that no configured address reaches. A configured address
// is never replaced, because it may be the only one of its controller that this collector can reach.
func (c *Collector) noteTick(tick *pb.Tick, address, name string, isConfigured bool) {
	s, now := &c.sessions, c.now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tickTime == 0 {
		s.configuredTicks, s.discovered = map[string]receivedTick{}, map[string]*discoveredController{}
	}
	if s.tickTime = now; isConfigured {
		s.configuredTicks[address] = receivedTick{name, now}
	}
	// A controller that no longer answers at its configured address may have moved.
	var configuredNames []string
	for _, last := range s.configuredTicks {
		if now-last.time <= maxTickAge {
			configuredNames = append(configuredNames, last.controllerName)
		}
	}
	for name, address := range tick.GetControllerAddresses() {
		if s.discovered[address] == nil && !slices.Contains(configuredNames, name) && !slices.Contains(c.config.ControllerAddresses, address) {
			c.config.Logger.Info("learned of a controller", "controller", name, "address", address)
			ctx, stop := context.WithCancel(c.ctx)
			s.discovered[address] = &discoveredController{name: name, stop: stop}
			c.tasks.Go(func() { c.keepSession(ctx, address, false) })
		}
		if known := s.discovered[address]; known != nil {
			known.namedTime = now
		}
	}
	for address, known := range s.discovered {
		if now-known.namedTime > discoveryRetention || slices.Contains(configuredNames, known.name) {
			known.stop()
			delete(s.discovered, address)
		}
	}
}

// keepSession connects to the controller at address again and again, until ctx ends.
func (c *Collector) keepSession(ctx context.Context, address string, isConfigured bool) {
	hasLogged, wasEarlier := false, false
	for startTime := time.Now(); ; startTime = time.Now() {
		hadTick, err := c.runSession(ctx, address, isConfigured, wasEarlier)
		wasEarlier = errors.Is(err, errEarlierController) || wasEarlier && !hadTick
		if ctx.Err() == nil && !errors.Is(err, errSessionReplaced) && (hadTick || !hasLogged) {
			hasLogged = true
			c.config.Logger.Warn("no session with a controller", "address", address, "error", err)
		}
		if !contexttime.Sleep(ctx, minSessionInterval-time.Since(startTime)) || ctx.Err() != nil {
			return
		}
	}
}

func (c *Collector) dialController(ctx context.Context, address string) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, commit.SessionTimeout)
	defer cancel()
	config := c.config.Credentials.ClientConfig(pki.Identity{Role: pki.RoleController})
	config.NextProtos = []string{commit.ProtocolName}
	connection, err := (&tls.Dialer{NetDialer: c.config.Dialer, Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return connection.(*tls.Conn), nil
}

// runSession returns the cause for which the session has ended. If the controller wasEarlier, it gets no status before an acceptable
// tick, because a status makes it assign traces to this collector.
func (c *Collector) runSession(ctx context.Context, address string, isConfigured, wasEarlier bool) (hadTick bool, err error) {
	if c.loop.isStuck(c.now()) {
		return false, errStuckLoop
	}
	connection, err := c.dialController(ctx, address)
	if err != nil {
		return false, err
	}
	ctx, end := context.WithCancelCause(ctx)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer end(nil)
	context.AfterFunc(ctx, func() { _ = connection.NetConn().Close() }) // It interrupts the reader and the writer.
	certificate := connection.ConnectionState().PeerCertificates[0]
	defer c.config.Credentials.AfterRevocation(certificate, func() { end(errRevokedController) })()
	identity, _ := pki.ParseIdentity(certificate) // The handshake has parsed it.
	transport := &sessionTransport{end: end, queued: make(chan struct{}, 1)}
	writer.Go(func() { end(transport.writeReports(ctx, connection)) })
	if !wasEarlier {
		transport.Send(c.buildStatusReport())
	}

	var session *engine.Session // It belongs to the event loop.
	c.loop.post(func() { session = c.engine.OpenSession(identity.Name, transport) })
	defer c.loop.post(func() { c.engine.CloseSession(session) })
	for reader := bufio.NewReader(progressconn.Conn{Conn: connection, Timeout: commit.SessionTimeout}); ; {
		message := &pb.ControllerMessage{}
		err := protodelim.UnmarshalOptions{MaxSize: commit.MaxMessageBytes}.UnmarshalFrom(reader, message)
		receiveTime := c.now()
		if err == nil && c.loop.isStuck(receiveTime) {
			err = errStuckLoop
		} else if tick := message.GetTick(); err == nil && tick != nil && tick.GetMaxEvidenceFormat() < fact.FormatVersion {
			err = errEarlierController
		}
		if err != nil {
			end(err)
			return hadTick, context.Cause(ctx)
		}
		c.loop.post(func() { c.engine.HandleControllerMessage(session, receiveTime, message) })
		if tick := message.GetTick(); tick != nil {
			hadTick = true
			c.checkLag()
			transport.Send(c.buildStatusReport())
			c.noteTick(tick, address, identity.Name, isConfigured)
		} else if message.GetDirectoryPart() != nil {
			transport.Send(c.buildStatusReport())
		}
	}
}

func (c *Collector) buildStatusReport() *pb.CollectorReport {
	queuedCount, queueAge := c.engine.MeasureQueue()
	return &pb.CollectorReport{Status: &pb.CollectorStatus{
		Address: c.config.Address, RunningTraceCount: uint64(c.engine.CountRunningTraces()), QueuedTraceCount: uint64(queuedCount), QueueAge: durationpb.New(queueAge),
		CpuSupply: c.monitor.getSupply(), ExpectedStartWait: durationpb.New(c.engine.EstimateStartWait()),
	}}
}

// sessionTransport implements engine.Transport. Its queue holds at most one commit for each trace.
type sessionTransport struct {
	end    context.CancelCauseFunc
	queued chan struct{}

	mutex   sync.Mutex // Guards reports.
	reports []*pb.CollectorReport
}

func (t *sessionTransport) Send(report *pb.CollectorReport) {
	t.mutex.Lock()
	t.reports = append(t.reports, report)
	t.mutex.Unlock()
	select {
	case t.queued <- struct{}{}:
	default:
	}
}

func (t *sessionTransport) Close() { t.end(errSessionReplaced) }

func (t *sessionTransport) writeReports(ctx context.Context, connection net.Conn) error {
	for writer := bufio.NewWriterSize(progressconn.Conn{Conn: connection, Timeout: commit.SessionTimeout}, 16<<10); ; {
		select {
		case <-t.queued:
		case <-ctx.Done():
			return ctx.Err()
		}
		t.mutex.Lock()
		reports := t.reports
		t.reports = nil
		t.mutex.Unlock()
		for _, report := range reports {
			if _, err := protodelim.MarshalTo(writer, report); err != nil {
				return err
			}
		}
		if err := writer.Flush(); err != nil {
			return err
		}
	}
}
