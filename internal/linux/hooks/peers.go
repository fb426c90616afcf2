package hooks

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/cilium/ebpf/asm"

	"github.com/curiocloud/hoptrace/internal/linux/bpf"
)

// Path is what is known of the way to a peer. Its sizes are those of the outer IP packet.
type Path struct {
	// MaxMarkedSize bounds the packets that are sent with a mark.
	MaxMarkedSize int
	// MeasuredMTU, unless it is 0, is a lower MTU than MaxMarkedSize. A packet that only its mark takes above it is sent
	// without the mark. A larger one keeps it, because the path does not carry it anyway.
	MeasuredMTU int
	// IsUnmeasured is set if the peer has never answered. The path may then carry no more than the interface by which a
	// packet came, so one that its mark would take above the MTU of that interface is sent without the mark.
	IsUnmeasured bool
	// From ExpiryTime on CLOCK_MONOTONIC, the next large packet causes the event PathExpired.
	ExpiryTime time.Duration
}

// peer is a Path in the kernel, with the sizes of the UDP payload.
type peer struct {
	MaxMarkedSize, MeasuredMTU uint32
	ExpiryTime, IsUnmeasured   uint64
}

const (
	// largePacketSize is less than that of any tenant's frame that, with tunnel headers and options, exceeds 1,280 bytes.
	largePacketSize = 1280 - ipv6HeaderSize - udpHeaderSize - tunnelHeaderSize - maxOptionsSize
	// pathEventInterval is the least time between two events PathExpired for one peer.
	pathEventInterval = 10 * time.Second
)

// peerTable mirrors tables.peers.
type peerTable struct {
	mutex sync.Mutex // Guards paths, and writes to that table.
	paths map[netip.Addr]Path
}

// SetPeers replaces the tunnel addresses with which marks are exchanged.
func (h *Hooks) SetPeers(paths map[netip.Addr]Path) (err error) {
	h.peers.mutex.Lock()
	defer h.peers.mutex.Unlock()
	for address := range h.peers.paths {
		if _, found := paths[address]; !found {
			delete(h.peers.paths, address)
			err = errors.Join(err, h.tables.peers.Delete(Address(address.As16())))
		}
	}
	for address, path := range paths {
		if err := h.setPeerLocked(address, path); err != nil {
			return err
		}
	}
	return err
}

// SetPeer adds or changes one peer.
func (h *Hooks) SetPeer(address netip.Addr, path Path) error {
	h.peers.mutex.Lock()
	defer h.peers.mutex.Unlock()
	return h.setPeerLocked(address, path)
}

func (h *Hooks) setPeerLocked(address netip.Addr, path Path) error {
	if previous, found := h.peers.paths[address]; found && previous == path {
		return nil
	}
	headerSize := ipv6HeaderSize + udpHeaderSize
	if address.Is4() {
		headerSize = ipv4HeaderSize + udpHeaderSize
	}
	value := peer{uint32(max(0, path.MaxMarkedSize-headerSize)), uint32(max(0, path.MeasuredMTU-headerSize)), uint64(path.ExpiryTime), 0}
	if path.IsUnmeasured {
		value.IsUnmeasured = 1
	}
	if err := h.tables.peers.Put(Address(address.As16()), &value); err != nil {
		return fmt.Errorf("add %s to the table of %d peers: %w", address, maxPeerCount, err)
	}
	h.peers.paths[address] = path
	return nil
}

// reportExpiredPath reports the peer of a large or marked packet on a Geneve interface, if its Path has expired. A flow
// is older than its trace, so its path is measured before its first mark.
func (a assembler) reportExpiredPath() {
	a.Block(func(end bpf.Label) {
		a.JumpIf(end, bpf.All(bpf.SocketBuffer("Length").IsBelow(bpf.Constant(largePacketSize)), bpf.Not(a.isFollowed(bpf.SocketBuffer("Mark").Value))))
		address := bpf.DeclareZero[Address](a.Builder)
		a.readTunnelKey(address, end)
		expiryTime, now := bpf.Lookup[peer](a.Builder, a.tables.peers, address, end).Field("ExpiryTime"), a.Call(asm.FnKtimeGetCoarseNs)
		a.JumpIf(end, now.IsBelow(expiryTime))
		a.Set(expiryTime, now.Add(bpf.Constant(pathEventInterval)))
		event := bpf.DeclareZero[Event](a.Builder)
		a.Copy(event.Field("Peer"), address)
		// The event is repeated, so its loss needs no gap.
		a.Set(event.Field("Kind"), bpf.Constant(PathExpired))
		a.Run(asm.FnRingbufOutput, bpf.Map(a.tables.events), event.Address(), bpf.Constant(event.Size()), bpf.Constant(0))
	})
}

// canCarryMark reports whether a mark leaves the fate of a packet to found unchanged. size is that of its UDP payload.
func canCarryMark(found bpf.Memory, size bpf.Value) bpf.Condition {
	markedSize, measuredMTU := size.Plus(markOptionSize), found.Field("MeasuredMTU")
	return bpf.All(bpf.Not(markedSize.IsAbove(found.Field("MaxMarkedSize"))), bpf.Any(size.IsAbove(measuredMTU), bpf.Not(markedSize.IsAbove(measuredMTU))))
}

// skipFullSizePacket jumps to unmarked if found has IsUnmeasured, and the interface by which the packet came has no room for a mark.
func (a assembler) skipFullSizePacket(found bpf.Memory, unmarked bpf.Label) {
	a.If(found.Field("IsUnmeasured").IsNot(0), func() {
		mtu := bpf.DeclareZero[uint32](a.Builder)
		result := a.Call(asm.FnCheckMtu, bpf.Context(), bpf.SocketBuffer("IngressIndex"), mtu.Address(), bpf.Constant(markOptionSize), bpf.Constant(0))
		a.JumpIf(unmarked, result.IsNot(0))
	})
}
