package switchhost

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// receiveQueue is the tunnel sockets of a switch that one worker reads. The queues of a switch share its addresses, and
// the kernel chooses among them by the sender's address, which keeps the datagrams of a link in order.
type receiveQueue struct {
	owner  *hostedSwitch
	worker *worker
	// sockets has one element, or one for each of tunnelLinks. With trunks it has none, and inbox is in use.
	sockets []*tunnelSocket
	inbox   inbox

	// Only the worker's goroutine uses the remaining fields.
	isStalled bool
	drains    []func()
	// drainRequestTime is when the first of drains was requested.
	drainRequestTime time.Duration
}

type tunnelSocket struct {
	descriptor   int
	handlerIndex int32
	// capacity is more than the number of datagrams that the receive buffer holds.
	capacity  int
	dropCount uint32
	// hasReceived is set if a datagram has been read since dropCount was. Only a queue that holds one can overflow.
	hasReceived bool
}

// openReceiveQueue needs isShared for each queue of a switch that has several.
func openReceiveQueue(owner *hostedSwitch, w *worker, bufferBytes int, isShared bool) (*receiveQueue, error) {
	q := &receiveQueue{owner: owner, worker: w}
	w.queues = append(w.queues, q)
	if w.fleet.trunks != nil {
		q.inbox.capacityBytes, q.inbox.read = bufferBytes, q.readInbox
		return q, nil
	}
	options := map[int]int{unix.SO_RCVBUF: bufferBytes, unix.SO_SNDBUF: DefaultReceiveBufferBytes, unix.SO_TIMESTAMPNS: 1}
	if isShared {
		options[unix.SO_REUSEPORT] = 1
	}
	links := tunnelLinks[:]
	if owner.address.Tunnel.Port() != 0 {
		links = links[:1]
	}
	for _, link := range links {
		if err := q.openSocket(link, options); err != nil {
			return nil, err
		}
	}
	return q, nil
}

func (q *receiveQueue) openSocket(link pb.Link, options map[int]int) error {
	descriptor, err := bindSocket(unix.SOCK_DGRAM, q.owner.address.resolveTunnel(link), options)
	if err != nil {
		return err
	}
	q.worker.fleet.ownDescriptor(descriptor)
	memory, err := readSocketMemory(descriptor)
	if err != nil {
		return err
	}
	socket := &tunnelSocket{descriptor: descriptor, capacity: int(memory[unix.SK_MEMINFO_RCVBUF])/minKernelPacketSize + 1}
	q.sockets = append(q.sockets, socket)
	socket.handlerIndex, err = q.worker.register(descriptor, func() bool {
		return !q.isStalled && q.receiveDatagrams(socket, maxBatchCount*receiveBatchSize)
	})
	return err
}

// requestDrain makes the worker call done once it has forwarded the datagrams that the sockets hold now.
func (q *receiveQueue) requestDrain(done func()) {
	requestTime := q.worker.fleet.clock.Now()
	q.worker.post(func() {
		// The worker completes the drains after all tasks of the round, with one read of the sockets.
		if q.drains = append(q.drains, done); len(q.drains) == 1 {
			q.worker.draining, q.drainRequestTime = append(q.worker.draining, q), requestTime
		}
	})
}

// completeDrains empties the sockets, and then answers the drain requests. A stalled queue keeps both.
func (q *receiveQueue) completeDrains() {
	if q.isStalled || len(q.drains) == 0 {
		return
	}
	for _, socket := range q.sockets {
		// A socket that is never empty has still given up all its earlier datagrams after capacity more.
		q.receiveDatagrams(socket, socket.capacity)
		q.countDrops(socket)
	}
	if q.readInbox(); q.worker.err != nil {
		return
	}
	// The drops that a watermark reports must be in the log even if the process is killed next.
	q.owner.recordCounts()
	// A drain waits for the rest of one round and for most of the next, which can each be shorter than minStallDuration.
	q.recordStall(q.drainRequestTime, q.worker.fleet.clock.Now())
	drains := q.drains
	q.drains = nil
	for _, done := range drains {
		done()
	}
}

// recordStall logs that the worker did not serve q from startTime to endTime, if that is at least minStallDuration.
func (q *receiveQueue) recordStall(startTime, endTime time.Duration) {
	if duration := endTime - startTime; duration >= minStallDuration {
		q.owner.worker.log.RecordTracer(&eventlog.TracerEvent{Kind: eventlog.WorkerStalled, Time: endTime, Switch: q.owner.id, Duration: duration})
	}
}

// receiveDatagrams forwards datagrams until socket is empty, or until at least maxCount, and reports the latter.
func (q *receiveQueue) receiveDatagrams(socket *tunnelSocket, maxCount int) (hasBacklog bool) {
	w := q.worker
	for totalCount := 0; totalCount < maxCount; totalCount += receiveBatchSize {
		count, err := w.batch.receive(socket.descriptor)
		w.fail(err)
		socket.hasReceived = socket.hasReceived || count > 0
		for index := range count {
			datagram, source, arrivalTime := w.batch.getDatagram(index)
			q.forwardDatagram(w.fleet.findPeer(source), datagram, max(time.Since(arrivalTime), 0))
		}
		if count < receiveBatchSize {
			return false
		}
		q.countDrops(socket)
	}
	return true
}

func (q *receiveQueue) forwardDatagram(peer string, datagram []byte, receiveDelay time.Duration) {
	q.worker.receivedCount++
	q.worker.maxReceiveDelay = max(q.worker.maxReceiveDelay, receiveDelay)
	q.owner.ReceiveFromTunnel(peer, datagram, receiveDelay)
}

// countDrops reports the datagrams that socket has discarded since the last call to the agent and the ledger, and its backlog to the agent.
func (q *receiveQueue) countDrops(socket *tunnelSocket) {
	if !socket.hasReceived && !q.isStalled {
		return
	}
	socket.hasReceived = false
	memory, err := readSocketMemory(socket.descriptor)
	if q.worker.fail(err); err != nil {
		return
	}
	q.owner.NoteReceiveBacklog(float64(memory[unix.SK_MEMINFO_RMEM_ALLOC]) / float64(memory[unix.SK_MEMINFO_RCVBUF]))
	q.reportDrops(uint64(memory[unix.SK_MEMINFO_DROPS] - socket.dropCount))
	socket.dropCount = memory[unix.SK_MEMINFO_DROPS]
}

func (q *receiveQueue) reportDrops(dropCount uint64) {
	if dropCount > 0 {
		q.worker.receiveDropCount += dropCount
		q.owner.CountReceiveDrops(dropCount)
		q.owner.NoteReceiveBacklog(1)
	}
}

// setStalled leaves datagrams in the sockets or the inbox while isStalled is set.
func (q *receiveQueue) setStalled(isStalled bool) {
	q.isStalled = isStalled
	for _, socket := range q.sockets {
		q.worker.fail(q.worker.poller.setEnabled(socket.descriptor, socket.handlerIndex, !isStalled))
	}
	q.readInbox()
	q.worker.draining = append(q.worker.draining, q)
}
