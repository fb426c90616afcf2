package switchhost

import (
	"sync"
	"time"
)

// inbox takes the place of the sockets of a receive queue in a process with trunks. Like them it is bounded, keeps its
// datagrams during a stall, and counts those that it discards.
type inbox struct {
	capacityBytes int
	// read is the queue's readInbox as a task.
	read func()

	mutex     sync.Mutex // Guards the fields below.
	waiting   datagramList
	dropCount uint64
}

// datagramList is a linked list, because a buffer that grows with the backlog is copied and collected when the CPU is busiest.
type datagramList struct {
	first, last      *datagramEntry
	count, byteCount int
}

type datagramEntry struct {
	next        *datagramEntry
	sender      *trunkPeer
	bytes       []byte
	arrivalTime time.Duration
}

// datagramEntryPool lets the switches share buffers, which then stay in the cache.
var datagramEntryPool = sync.Pool{New: func() any { return new(datagramEntry) }}

// enqueueDatagram copies datagram, which arrived at the lab time arrivalTime, to the queue of s that serves sender.
func (s *hostedSwitch) enqueueDatagram(sender *trunkPeer, datagram []byte, arrivalTime time.Duration) {
	queue := s.queues[int(sender.number)%len(s.queues)]
	if wasEmpty := queue.inbox.add(sender, datagram, arrivalTime); wasEmpty {
		queue.worker.post(queue.inbox.read)
	}
}

func (i *inbox) add(sender *trunkPeer, datagram []byte, arrivalTime time.Duration) (wasEmpty bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	list := &i.waiting
	wasEmpty = list.count == 0
	if list.byteCount+len(datagram) > i.capacityBytes {
		i.dropCount++
		return wasEmpty
	}
	entry := datagramEntryPool.Get().(*datagramEntry)
	*entry = datagramEntry{sender: sender, bytes: append(entry.bytes[:0], datagram...), arrivalTime: arrivalTime}
	if wasEmpty {
		list.first = entry
	} else {
		list.last.next = entry
	}
	list.last, list.count, list.byteCount = entry, list.count+1, list.byteCount+len(datagram)
	return wasEmpty
}

// readInbox reports the discarded datagrams, and forwards the waiting ones unless the queue is stalled.
func (q *receiveQueue) readInbox() {
	var list datagramList
	q.inbox.mutex.Lock()
	dropCount := q.inbox.dropCount
	if q.inbox.dropCount = 0; !q.isStalled {
		list, q.inbox.waiting = q.inbox.waiting, datagramList{}
	}
	q.inbox.mutex.Unlock()
	q.reportDrops(dropCount)
	if list.count >= receiveBatchSize {
		q.owner.NoteReceiveBacklog(float64(list.byteCount) / float64(q.inbox.capacityBytes))
	}
	for list.first != nil {
		entry := list.first
		q.forwardDatagram(entry.sender.id, entry.bytes, q.worker.fleet.clock.Now()-entry.arrivalTime)
		list.first, entry.next = entry.next, nil
		datagramEntryPool.Put(entry)
	}
}
