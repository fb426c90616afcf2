package simulation

import (
	"errors"
	"io"
	"os"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/collector/engine"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/faults"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var errRefused = errors.New("connection refused")

// connection implements engine.Connection over the faults of one switch.
type connection struct {
	process  *process
	switchID string
	link     *faults.Link
	// input, and then err, wait for Receive.
	input         engine.Input
	err           error
	isPullPending bool
}

// dial implements engine.Config.Dial.
func (p *process) dial(switchID, _ string) {
	w := p.world
	injector := w.getNode(switchID).injector
	fail := func(cause error) { p.handle(func() { p.engine.HandleDial(switchID, nil, cause) }) }
	if injector.IsUnreachable() {
		w.ledger.RecordTracer(&eventlog.TracerEvent{Kind: eventlog.DialBlocked, Time: w.clock.now, Switch: switchID})
		w.clock.AfterFunc(engine.DialTimeout, func() { fail(os.ErrDeadlineExceeded) })
		return
	}
	// A TCP and a TLS handshake take two round trips.
	w.clock.AfterFunc(4*w.schedule.AgentDelay, func() {
		switch {
		case p.process != p:
		case !injector.HasAgent():
			fail(errRefused)
		default:
			c := &connection{process: p, switchID: switchID}
			c.link = injector.OpenLink(p.name, c.schedulePull, func() { c.deliver(func() { c.err = io.EOF }) })
			p.handle(func() { p.engine.HandleDial(switchID, c, nil) })
		}
	})
}

func (c *connection) getDelay() time.Duration { return c.process.world.schedule.AgentDelay }

// deliver calls arrive when something that the agent sends now reaches the collector's host.
func (c *connection) deliver(arrive func()) {
	p := c.process
	p.world.clock.AfterFunc(c.getDelay(), func() {
		arrive()
		p.handle(func() { p.engine.HandleReadable(c.switchID) })
	})
}

func (c *connection) schedulePull() {
	if c.isPullPending {
		return
	}
	c.isPullPending = true
	c.process.world.clock.AfterFunc(0, func() {
		c.isPullPending = false
		for message := c.link.Next(); message != nil; message = c.link.Next() {
			encoded, err := proto.Marshal(message)
			mustApply(err)
			c.deliver(func() {
				reports, err := engine.DecodeReports(encoded)
				mustApply(err)
				c.input.Messages, c.input.ByteCount = append(c.input.Messages, reports), c.input.ByteCount+len(encoded)
			})
		}
	})
}

func (c *connection) Receive() (input engine.Input, err error) {
	input, c.input = c.input, engine.Input{}
	return input, c.err
}

func (c *connection) Send(message *pb.CollectorMessage) error {
	c.process.world.clock.AfterFunc(c.getDelay(), func() { c.link.Handle(message) })
	return nil
}

func (c *connection) Flush() error { return nil }

func (c *connection) HasOutput() bool { return false }

// IsAcknowledged takes a partition for one of the network, and a fault of single messages for one of the agent.
func (c *connection) IsAcknowledged() bool {
	return !c.process.world.getNode(c.switchID).injector.IsUnreachable()
}

func (c *connection) Close() { c.process.world.clock.AfterFunc(c.getDelay(), c.link.Close) }
