package hooks

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/pathmtu"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

// Path is what the programs may send to a peer.
type Path = pathmtu.Path

// peer is a Path in the kernel, with the sizes of the UDP payload.
type peer struct {
	MaxMarkedSize, MeasuredMTU uint32
	// These are the earliest times of the next events LargeOnPath and MarkedOnPath.
	LargeEventTime, MarkedEventTime uint64
	// IsMultipath is 1 if the route depends on the UDP source port.
	IsMultipath uint64
	// SwitchHash is equal for the addresses of one switch.
	SwitchHash uint64
	// NextCompactTime is when the token bucket of its compact marks is full again.
	NextCompactTime uint64
	// UseEventTime is the earliest time of the next event PathInUse.
	UseEventTime uint64
	// FilteredLifetimes has 1 at the index in MarkLifetimes of each outer TTL that the path drops.
	FilteredLifetimes [8]uint8
}

const (
	// largePacketSize is less than that of any tenant's frame that, with tunnel headers and options, exceeds 1,280 bytes.
	largePacketSize = 1280 - ipv6HeaderSize - udpHeaderSize - tunnelHeaderSize - maxOptionsSize
	// These are the least times between two events LargeOnPath, and two MarkedOnPath, for one peer.
	largeEventInterval, markedEventInterval = 10 * time.Second, time.Second
	// useEventInterval is the least time between two events PathInUse for one peer.
	useEventInterval = 5 * time.Second
)

// peerTable mirrors tables.peers.
type peerTable struct {
	mutex       sync.Mutex // Guards the fields below, and writes to that table.
	paths       map[netip.Addr]peer
	isMultipath map[netip.Addr]bool
	switchIDs   map[netip.Addr]string
	// filteredLifetimes has the arguments of SetFilteredLifetimes.
	filteredLifetimes map[netip.Addr][]uint8
}

// SetPeerSwitches says, for the next call of SetPeers, which switch has each address.
func (h *Hooks) SetPeerSwitches(switchIDs map[netip.Addr]string) {
	h.peers.mutex.Lock()
	defer h.peers.mutex.Unlock()
	h.peers.switchIDs = switchIDs
}

// switchSeed seeds peer.SwitchHash.
var switchSeed = maphash.MakeSeed()

// SetMultipathPeers says, for the next call of SetPeers, which routes depend on the UDP source port.
func (h *Hooks) SetMultipathPeers(isMultipath map[netip.Addr]bool) {
	h.peers.mutex.Lock()
	defer h.peers.mutex.Unlock()
	h.peers.isMultipath = isMultipath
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
	headerSize := ipv6HeaderSize + udpHeaderSize
	if address.Is4() {
		headerSize = ipv4HeaderSize + udpHeaderSize
	}
	value := peer{MaxMarkedSize: uint32(max(0, path.MaxMarkedSize-headerSize)), MeasuredMTU: uint32(max(0, path.MeasuredMTU-headerSize))}
	value.SwitchHash = maphash.String(switchSeed, h.peers.switchIDs[address])
	if h.peers.isMultipath[address] {
		value.IsMultipath = 1
	}
	return h.storePeerLocked(address, value)
}

// SetFilteredLifetimes stops the compact marks to address with lifetimes, which are among MarkLifetimes, and allows the others.
func (h *Hooks) SetFilteredLifetimes(address netip.Addr, lifetimes []uint8) error {
	h.peers.mutex.Lock()
	defer h.peers.mutex.Unlock()
	if h.peers.filteredLifetimes[address] = lifetimes; len(lifetimes) == 0 {
		delete(h.peers.filteredLifetimes, address)
	}
	if value, found := h.peers.paths[address]; found {
		return h.storePeerLocked(address, value)
	}
	return nil
}

func (h *Hooks) storePeerLocked(address netip.Addr, value peer) error {
	clear(value.FilteredLifetimes[:])
	for _, lifetime := range h.peers.filteredLifetimes[address] {
		value.FilteredLifetimes[slices.Index(MarkLifetimes, lifetime)] = 1
	}
	if previous, found := h.peers.paths[address]; found && previous == value {
		return nil
	}
	if err := h.tables.peers.Put(Address(address.As16()), &value); err != nil {
		return fmt.Errorf("add %s to the table of %d peers: %w", address, maxPeerCount, err)
	}
	h.peers.paths[address] = value
	return nil
}

// reportPathUse reports the peer of a large or marked packet on a Geneve interface. A flow is older than its trace, so its
// path is measured before its first mark.
func (a assembler) reportPathUse() {
	a.Block(func(end bpf.Label) {
		isSmall, isUnmarked := bpf.SocketBuffer("Length").IsBelow(bpf.Constant(largePacketSize)), bpf.Not(a.isFollowed(a.getSocketMark()))
		a.JumpIf(end, bpf.All(isSmall, isUnmarked))
		address := bpf.DeclareZero[Address](a.Builder)
		a.readTunnelKey(address, end)
		found, now := bpf.Lookup[peer](a.Builder, a.tables.peers, address, end), a.Call(asm.FnKtimeGetCoarseNs)
		reportUse := func(kind EventKind, isSkipped bpf.Condition, dueTime bpf.Memory, interval time.Duration) {
			a.Block(func(skipped bpf.Label) {
				a.JumpIf(skipped, isSkipped, now.IsBelow(dueTime))
				a.Set(dueTime, now.Add(bpf.Constant(interval)))
				event := bpf.DeclareZero[Event](a.Builder)
				a.Copy(event.Field("Peer"), address)
				// The event is repeated, so its loss needs no gap.
				a.Set(event.Field("Kind"), bpf.Constant(kind))
				a.Run(asm.FnRingbufOutput, bpf.Map(a.tables.events), event.Address(), bpf.Constant(event.Size()), bpf.Constant(0))
			})
		}
		reportUse(LargeOnPath, isSmall, found.Field("LargeEventTime"), largeEventInterval)
		reportUse(MarkedOnPath, isUnmarked, found.Field("MarkedEventTime"), markedEventInterval)
	})
}

// reportTunnelUse reports the peer of a packet at the egress of an Underlay, if its tunnel can carry compact marks.
func (a assembler) reportTunnelUse() {
	a.Block(func(end bpf.Label) {
		address, ordinaryLifetime := bpf.DeclareZero[Address](a.Builder), bpf.Declare[uint8](a.Builder)
		a.peekAtIP(a.peekInPlace, bpf.Constant(0), portsSize, end, func(header, transport bpf.Memory) {
			a.JumpIf(end, header.Field("Protocol").IsNot(unix.IPPROTO_UDP))
			a.Set(ordinaryLifetime, getTunnelPort(a.getGlobals(), transport.Field("DestinationPort").BigEndian()).Field("OrdinaryLifetime"))
			if destination := header.Field("Destination"); destination.Size() == address.Size() {
				a.CopyUnaligned(address, destination)
			} else {
				setMappedAddress(a.Builder, address, destination)
			}
		})
		a.JumpIf(end, ordinaryLifetime.Is(0))
		// A period of 64 jiffies lasts at most 0.64 s.
		const periodShift = 6
		hash := a.Save(mixBytes(bpf.Constant(0), address))
		stamp, storedStamp := a.Call(asm.FnJiffies64).ShiftRight(periodShift).Add(hash.ShiftRight(32)).Mask(math.MaxUint32), a.getGlobal("PeerStamps").Element(hash)
		a.JumpIf(end, storedStamp.Equals(stamp))
		a.Set(storedStamp, stamp)
		dueTime, now := bpf.Lookup[peer](a.Builder, a.tables.peers, address, end).Field("UseEventTime"), a.Call(asm.FnKtimeGetCoarseNs)
		a.JumpIf(end, now.IsBelow(dueTime))
		a.Set(dueTime, now.Add(bpf.Constant(useEventInterval)))
		event := bpf.DeclareZero[Event](a.Builder)
		a.Copy(event.Field("Peer"), address)
		a.Set(event.Field("OrdinaryLifetime"), ordinaryLifetime)
		a.Set(event.Field("Kind"), bpf.Constant(PathInUse))
		a.Run(asm.FnRingbufOutput, bpf.Map(a.tables.events), event.Address(), bpf.Constant(event.Size()), bpf.Constant(0))
	})
}

// isFilteredLifetime reports whether the path to found drops the outer TTL lifetime, which is among MarkLifetimes.
func isFilteredLifetime(found, lifetime bpf.Memory) bpf.Condition {
	return found.Field("FilteredLifetimes").Element(lifetime.Plus(-boundaryLifetime).Divide(bpf.Constant(maxRouterCount + 1))).IsNot(0)
}

// canCarryMark reports whether a mark leaves the fate of a packet to found unchanged. size is that of its UDP payload.
func canCarryMark(found bpf.Memory, size bpf.Value) bpf.Condition {
	markedSize, measuredMTU := size.Plus(markOptionSize), found.Field("MeasuredMTU")
	return bpf.All(bpf.Not(markedSize.IsAbove(found.Field("MaxMarkedSize"))), bpf.Any(size.IsAbove(measuredMTU), bpf.Not(markedSize.IsAbove(measuredMTU))))
}
