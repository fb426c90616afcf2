package switchhost

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

// A UDP payload on a trunk is a sequence of tunnel datagrams. Each follows a header with the numbers of its sender and its
// receiver, which index the sorted IDs of Setup.Addresses, and with its size.
const (
	trunkSenderOffset   = 0
	trunkReceiverOffset = 4
	trunkSizeOffset     = 8
	trunkHeaderSize     = 10
	maxTrunkPayloadSize = 56 << 10
)

// trunkSet carries the tunnel datagrams of all switches of a process. It has one UDP socket for each other process, and
// sends there once a round, where sockets for each switch take two system calls for every datagram. See journal/lab-trunks.md.
type trunkSet struct {
	fleet *fleet
	// peers holds every switch of the run by its number, and peersByID the same.
	peers     []*trunkPeer
	peersByID map[string]*trunkPeer
	trunks    []*trunk

	receiveMutex sync.Mutex // Guards poller and batch, and keeps the datagrams of a trunk in order.
	poller       *poller
	batch        *receiveBatch
}

// trunkPeer is a switch. It has local if this process runs it, and otherwise trunk.
type trunkPeer struct {
	id     string
	number uint32
	local  *hostedSwitch
	trunk  *trunk
}

// trunk is the socket to one other process.
type trunk struct {
	descriptor int
	// refusedCount counts the payloads that the kernel did not take.
	refusedCount atomic.Uint64

	mutex    sync.Mutex // Guards the fields below.
	payload  []byte
	isClosed bool
}

// newTrunkSet opens the trunks from the process with localAddress. Its switches are added afterwards.
func newTrunkSet(f *fleet, localAddress netip.AddrPort) (*trunkSet, error) {
	set := &trunkSet{fleet: f, peersByID: make(map[string]*trunkPeer, len(f.addresses)), batch: newReceiveBatch()}
	var err error
	if set.poller, err = newPoller(); err != nil {
		return nil, err
	}
	f.closers = append(f.closers, set.poller.close)
	trunksByAddress := map[netip.AddrPort]*trunk{localAddress: nil}
	for number, id := range slices.Sorted(maps.Keys(f.addresses)) {
		address := f.addresses[id].Trunk
		if _, found := trunksByAddress[address]; !found {
			if trunksByAddress[address], err = set.openTrunk(localAddress, address); err != nil {
				return nil, fmt.Errorf("trunk of switch %q: %w", id, err)
			}
		}
		peer := &trunkPeer{id: f.internID(id), number: uint32(number), trunk: trunksByAddress[address]}
		set.peers, set.peersByID[peer.id] = append(set.peers, peer), peer
	}
	return set, nil
}

func (s *trunkSet) openTrunk(localAddress, remoteAddress netip.AddrPort) (*trunk, error) {
	if !localAddress.Addr().Is4() || !remoteAddress.Addr().Is4() {
		return nil, fmt.Errorf("the addresses are %s and %s, expected IPv4", localAddress, remoteAddress)
	}
	descriptor, err := bindSocket(unix.SOCK_DGRAM, localAddress, map[int]int{
		unix.SO_REUSEADDR: 1, unix.SO_RCVBUF: DefaultReceiveBufferBytes, unix.SO_SNDBUF: DefaultReceiveBufferBytes, unix.SO_TIMESTAMPNS: 1,
	})
	if err != nil {
		return nil, err
	}
	opened := &trunk{descriptor: descriptor}
	s.trunks, s.fleet.closers = append(s.trunks, opened), append(s.fleet.closers, opened.close)
	return opened, errors.Join(
		unix.Connect(descriptor, &unix.SockaddrInet4{Addr: remoteAddress.Addr().As4(), Port: int(remoteAddress.Port())}),
		s.poller.add(descriptor, int32(len(s.trunks)-1)))
}

// send passes datagram from sender toward the switch peerID. It returns errUnknownPeer or vswitch.ErrQueueFull.
func (s *trunkSet) send(sender *trunkPeer, peerID string, datagram []byte) error {
	switch receiver := s.peersByID[peerID]; {
	case receiver == nil || receiver.local == nil && receiver.trunk == nil:
		return errUnknownPeer
	case trunkHeaderSize+len(datagram) > maxTrunkPayloadSize:
		return vswitch.ErrQueueFull
	case receiver.local != nil:
		receiver.local.enqueueDatagram(sender, datagram, s.fleet.clock.Now())
	default:
		receiver.trunk.appendDatagram(sender.number, receiver.number, datagram)
	}
	return nil
}

func (t *trunk) appendDatagram(senderNumber, receiverNumber uint32, datagram []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.payload)+trunkHeaderSize+len(datagram) > maxTrunkPayloadSize {
		t.flushLocked()
	}
	t.payload = binary.BigEndian.AppendUint32(t.payload, senderNumber)
	t.payload = binary.BigEndian.AppendUint32(t.payload, receiverNumber)
	t.payload = binary.BigEndian.AppendUint16(t.payload, uint16(len(datagram)))
	t.payload = append(t.payload, datagram...)
}

func (t *trunk) flush() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.flushLocked()
}

// flushLocked sends the payload. One that fails is a loss on its links, which the ledger shows as sent and not arrived.
func (t *trunk) flushLocked() {
	if len(t.payload) > 0 && !t.isClosed && sendConnected(t.descriptor, t.payload) != nil {
		t.refusedCount.Add(1)
	}
	t.payload = t.payload[:0]
}

func (t *trunk) close() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	return unix.Close(t.descriptor)
}

// run sends and receives halfway between the workers' rounds, until the fleet stops.
func (s *trunkSet) run() error {
	interval := s.fleet.pollInterval
	for contexttime.Sleep(s.fleet.context, interval-(s.fleet.clock.Now()+interval/2)%interval) {
		for _, opened := range s.trunks {
			opened.flush()
		}
		if err := s.receive(); err != nil {
			return err
		}
	}
	return nil
}

// receive moves all that the sockets hold now to the receive queues of the switches.
func (s *trunkSet) receive() error {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	events, err := s.poller.poll()
	for _, event := range events {
		err = errors.Join(err, s.receiveTrunk(s.trunks[event.Fd]))
	}
	return err
}

func (s *trunkSet) receiveTrunk(source *trunk) error {
	for {
		count, err := s.batch.receive(source.descriptor)
		if errors.Is(err, unix.ECONNREFUSED) {
			continue // An earlier payload found the other process killed, or not started yet.
		}
		for index := range count {
			payload, _, arrivalTime := s.batch.getDatagram(index)
			err = errors.Join(err, s.distribute(payload, s.fleet.clock.Now()-max(time.Since(arrivalTime), 0)))
		}
		if count < receiveBatchSize || err != nil {
			return err
		}
	}
}

// distribute enqueues each datagram of payload, which reached the process at the lab time arrivalTime.
func (s *trunkSet) distribute(payload []byte, arrivalTime time.Duration) error {
	for len(payload) >= trunkHeaderSize {
		senderNumber, receiverNumber := binary.BigEndian.Uint32(payload[trunkSenderOffset:]), binary.BigEndian.Uint32(payload[trunkReceiverOffset:])
		end := trunkHeaderSize + int(binary.BigEndian.Uint16(payload[trunkSizeOffset:]))
		if end > len(payload) || int(max(senderNumber, receiverNumber)) >= len(s.peers) || s.peers[receiverNumber].local == nil {
			break
		}
		s.peers[receiverNumber].local.enqueueDatagram(s.peers[senderNumber], payload[trunkHeaderSize:end], arrivalTime)
		payload = payload[end:]
	}
	if len(payload) > 0 {
		return fmt.Errorf("a trunk payload ends with %d bytes that are no datagram for a switch of this process", len(payload))
	}
	return nil
}

// countLostPayloads returns the payloads that the sockets have refused or discarded. No agent learns of them.
func (s *trunkSet) countLostPayloads() (lostCount uint64, err error) {
	for _, opened := range s.trunks {
		memory, readErr := readSocketMemory(opened.descriptor)
		lostCount, err = lostCount+uint64(memory[unix.SK_MEMINFO_DROPS])+opened.refusedCount.Load(), errors.Join(err, readErr)
	}
	return lostCount, err
}
