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

	mutex sync.Mutex // Guards the fields below.
	// waiting is nil while there is no datagram.
	waiting   *datagramList
	dropCount uint64
}

type datagramList struct {
	entries []datagramEntry
	bytes   []byte
}

type datagramEntry struct {
	sender *trunkPeer
	// endOffset is where the datagram ends in bytes, and the next one starts.
	endOffset   int
	arrivalTime time.Duration
}

// datagramListPool lets the switches share buffers, which then stay in the cache.
var datagramListPool = sync.Pool{New: func() any { return new(datagramList) }}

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
	if wasEmpty = i.waiting == nil; wasEmpty {
		i.waiting = datagramListPool.Get().(*datagramList)
	}
	if list := i.waiting; len(list.bytes)+len(datagram) > i.capacityBytes {
		i.dropCount++
	} else {
		list.bytes = append(list.bytes, datagram...)
		list.entries = append(list.entries, datagramEntry{sender, len(list.bytes), arrivalTime})
	}
	return wasEmpty
}

// readInbox reports the discarded datagrams, and forwards the waiting ones unless the queue is stalled.
func (q *receiveQueue) readInbox() {
	var list *datagramList
	q.inbox.mutex.Lock()
	dropCount := q.inbox.dropCount
	if q.inbox.dropCount = 0; !q.isStalled {
		list, q.inbox.waiting = q.inbox.waiting, nil
	}
	q.inbox.mutex.Unlock()
	if q.reportDrops(dropCount); list == nil {
		return
	}
	if len(list.entries) >= receiveBatchSize {
		q.owner.NoteReceiveBacklog(float64(len(list.bytes)) / float64(q.inbox.capacityBytes))
	}
	startOffset := 0
	for _, entry := range list.entries {
		q.forwardDatagram(entry.sender.id, list.bytes[startOffset:entry.endOffset], q.worker.fleet.clock.Now()-entry.arrivalTime)
		startOffset = entry.endOffset
	}
	list.entries, list.bytes = list.entries[:0], list.bytes[:0]
	datagramListPool.Put(list)
}
