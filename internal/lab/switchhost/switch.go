package switchhost

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/agent/recordfile"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var errUnknownPeer = errors.New("peer has no address")

// hostedSwitch is a switch with its sockets. It is the switch's vswitch.Underlay and vswitch.PortOutput.
type hostedSwitch struct {
	*vswitch.Switch
	id       string
	address  Address
	worker   *worker
	injector *faults.Injector
	// queues[0] belongs to worker, and its sockets also send.
	queues   []*receiveQueue
	listener int
	// trunkPeer is the switch itself in the fleet's trunks, if it has any.
	trunkPeer *trunkPeer
	silence   silence
	// tapDescriptors is indexed by port name, and does not change after the start.
	tapDescriptors map[string]int
	// loadTLSConfig issues the agent's certificate at the first connection, so that an idle switch needs none.
	loadTLSConfig func() (*tls.Config, error)
	// sampledPorts has the name of each port for which a sampler has been requested.
	sampledPorts sync.Map
	// lastMarkedFlow is a packet.FlowID, or 0 once that flow has taken note.
	lastMarkedFlow atomic.Uint32

	countMutex             sync.Mutex // Guards counts and recordedCounts.
	counts, recordedCounts eventlog.Counts
}

// newHostedSwitch gives the switch a receive queue for each of workers. The first one also runs its guests.
func newHostedSwitch(workers []*worker, id string, setup *Setup) (*hostedSwitch, error) {
	w := workers[0]
	s := &hostedSwitch{id: id, address: setup.Addresses[id], worker: w}
	signer := s.deferCertificate()
	records, err := recordfile.Open(filepath.Join(w.fleet.config.OutputDirectory, url.PathEscape(id)+recordFileSuffix), agent.DefaultMaxBufferBytes)
	if err != nil {
		return nil, err
	}
	s.injector = faults.NewInjector(faults.Config{
		Baseline: setup.Baseline, SwitchID: id, Clock: w.fleet.clock, Ledger: w.log,
		Agent:        agent.Config{ArmPerTrace: !setup.ArmAhead, RecordMemory: records, Signer: signer, ReportsBacklog: true},
		SetReceiving: s.setReceiving,
	})
	w.fleet.recordFiles = append(w.fleet.recordFiles, records)
	s.Switch = vswitch.New(vswitch.Config{
		ID: id, Seed: setup.Baseline.Seed, Clock: s.injector.DatapathClock(), LinkClock: w.fleet.clock, Underlay: s, Output: s, Ledger: markObserver{w.log, s},
		ThreadCount: len(workers), GetOuterHeader: s.getOuterHeader,
	})
	for _, reader := range workers {
		queue, err := openReceiveQueue(s, reader, setup.ReceiveBufferBytes, len(workers) > 1)
		if err != nil {
			return nil, err
		}
		s.queues = append(s.queues, queue)
	}
	if trunks := w.fleet.trunks; trunks != nil {
		s.trunkPeer = trunks.peersByID[id]
		s.trunkPeer.local = s
	}
	if s.listener, err = bindSocket(unix.SOCK_STREAM, s.address.Agent, map[int]int{unix.SO_REUSEADDR: 1}); err != nil {
		return nil, err
	}
	w.fleet.ownDescriptor(s.listener)
	_, err = w.register(s.listener, s.acceptConnections)
	return s, err
}

// Send implements vswitch.Underlay.
func (s *hostedSwitch) Send(peer string, link pb.Link, datagram []byte) (err error) {
	f := s.worker.fleet
	if f.trunks != nil {
		err = f.trunks.send(s.trunkPeer, peer, datagram)
	} else {
		err = s.sendFromSocket(peer, link, datagram)
	}
	if err != nil {
		return err
	}
	s.worker.sentCount.Add(1)
	if f.capture != nil {
		f.capture.writeDatagram(s.address.resolveTunnel(link), f.addresses[peer].Tunnel.Addr(), link, datagram)
	}
	return nil
}

// getOuterHeader returns the header that sendFromSocket gives, and for which a trunk stands.
func (s *hostedSwitch) getOuterHeader(peer string, link pb.Link, _ flow.Tuple) agent.OuterHeader {
	source, destination := s.address.resolveTunnel(link), s.worker.fleet.addresses[peer].resolveTunnel(link)
	return agent.OuterHeader{Source: source.Addr(), Destination: destination.Addr(), SourcePort: source.Port(), DestinationPort: destination.Port()}
}

// sendFromSocket sends from the switch's own socket, whose address tells the receiver which switch sent datagram.
func (s *hostedSwitch) sendFromSocket(peer string, link pb.Link, datagram []byte) error {
	address, found := s.worker.fleet.addresses[peer]
	if !found {
		return errUnknownPeer
	}
	sockets := s.queues[0].sockets
	socket, destination := sockets[int(link-tunnelLinks[0])%len(sockets)], address.resolveTunnel(link)
	s.worker.descriptorMutex.RLock()
	defer s.worker.descriptorMutex.RUnlock()
	if s.worker.isClosed {
		return os.ErrClosed
	}
	switch err := sendDatagram(socket.descriptor, destination, datagram); {
	case errors.Is(err, unix.EAGAIN), errors.Is(err, unix.ENOBUFS):
		return vswitch.ErrQueueFull
	case err != nil:
		return fmt.Errorf("send %d bytes to %s: %w", len(datagram), destination, err)
	}
	return nil
}

// DrainReceiveQueue implements vswitch.Underlay.
func (s *hostedSwitch) DrainReceiveQueue(done func()) {
	var drainedCount atomic.Int32
	finishDrain := func() {
		if int(drainedCount.Add(1)) == len(s.queues) {
			done()
		}
	}
	for _, queue := range s.queues {
		queue.requestDrain(finishDrain)
	}
}

func (s *hostedSwitch) setReceiving(isReceiving bool) {
	for _, queue := range s.queues {
		queue.worker.post(func() { queue.setStalled(!isReceiving) })
	}
}

// isStalled may be called only by s.worker.
func (s *hostedSwitch) isStalled() bool { return s.queues[0].isStalled }

// recordCounts writes the counts to the event log if they have changed.
func (s *hostedSwitch) recordCounts() {
	s.countMutex.Lock()
	defer s.countMutex.Unlock()
	s.counts.ReceiveDropCount = s.ReceiveDropCount()
	if s.counts != s.recordedCounts {
		s.recordedCounts = s.counts
		s.worker.log.RecordTracer(&eventlog.TracerEvent{Kind: eventlog.CountsChanged, Time: s.worker.fleet.clock.Now(), Switch: s.id, Counts: s.counts})
	}
}

var replyPool = sync.Pool{New: func() any { return new([]byte) }}

// ReceiveFromPort takes a frame that the guest, or the outside, at portName sends.
func (s *hostedSwitch) ReceiveFromPort(portName string, frame []byte) error {
	s.worker.fleet.sentCapture.writeGuestFrame(frame)
	return s.Switch.ReceiveFromPort(portName, frame)
}

// Deliver implements vswitch.PortOutput: it is the guest, or the outside, at portName.
func (s *hostedSwitch) Deliver(portName string, frame *packet.Frame) {
	s.worker.fleet.receivedCapture.writeGuestFrame(frame.Bytes)
	if descriptor, found := s.tapDescriptors[portName]; found {
		s.deliverToTap(descriptor, frame.Bytes)
		return
	}
	w, reply := s.worker, replyPool.Get().(*[]byte)
	defer replyPool.Put(reply)
	w.guestMutex.Lock()
	*reply = traffic.ReceiveFrame((*reply)[:0], frame, w.fleet.clock.Now(), &w.guestStats)
	w.guestMutex.Unlock()
	if len(*reply) > 0 {
		// The port can be missing only if its VM has just migrated, and then the guest is not here to answer.
		_ = s.ReceiveFromPort(portName, *reply)
	}
}
