package hooks

import (
	"errors"
	"fmt"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

const (
	// maxDropKeyCount bounds the keys between two calls of Collect.
	maxDropKeyCount = 2048
	// dropShardCount CPUs can count one cause without sharing a cache line.
	dropShardCount = 8
)

// DropKey is what separates the counts of dropped packets.
type DropKey struct {
	generation, shard uint32
	// InputIndex is the interface that last received the packet, InterfaceIndex the one at which it was dropped, and RouteIndex
	// that of its route. The first and the last may be 0.
	InputIndex, InterfaceIndex, RouteIndex uint32
	// Network and FirstOption are those of the tunnel header of a packet from a Tunnel, while it has that metadata.
	Network     uint32
	FirstOption [8]byte
	// HardwareAddresses are those of the frame, as in Event, if an interface of SetRelations or one without a role is involved.
	HardwareAddresses [12]byte
	// IsRedirectedAtEgress is 1 if a tc action at the egress of an interface has redirected the packet.
	IsRedirectedAtEgress uint32
	// The other fields have what selects the cause of the example.
	reason                    uint32
	routeError                uint16
	hasNoCarrier, isUntracked uint8
	isExpired, exceedsMTU     uint8
	isBuffer, isTunnelPacket  uint8
}

// dropLayout has offsets in struct sk_buff, skb_shared_info, dst_entry and metadata_dst.
type dropLayout struct{ etherType, next, chain, routeDevice, tunnelID, tunnelOptionsSize, tunnelOptions int }

// Relation is how an interface is connected to the ports and the tunnels.
type Relation uint32

// The relations.
const (
	// BridgeMember is a member of a Linux bridge.
	BridgeMember Relation = iota + 1
	// UpperInterface has no role, and receives the packets of a port or a tunnel, as a bridge with a gateway's address or a VRF does.
	// The kernel then forgets the interface by which they came.
	UpperInterface
)

// DropCounter counts the IP packets of the ports and the tunnels that the kernel drops, marked or not. Its program runs only
// at kfree_skb. It is not safe for concurrent use.
type DropCounter struct {
	hooks   *Hooks
	program *ebpf.Program
	// counts has an Event for each DropKey: that of its first packet, with the Count of all. A key has the value of generations.
	counts, reasons, generations, overflows *ebpf.Map
	// qdiscDrops has the QdiscDrops of each interface.
	qdiscDrops *ebpf.Map
	// relations has the Relation of each interface that has one, and storedRelations mirrors it.
	relations         *ebpf.Map
	storedRelations   map[uint32]Relation
	generation        uint32
	reportedMissCount uint64
}

// LoadDropCounter returns a counter of the drops for whose reason's name isCounted holds. It is closed with h.
func (h *Hooks) LoadDropCounter(isCounted func(name string) bool) (_ *DropCounter, err error) {
	c := &DropCounter{hooks: h, storedRelations: map[uint32]Relation{}}
	const maxReasonCount, maxSubsystemReason = 512, 32
	for table, spec := range map[**ebpf.Map]*ebpf.MapSpec{
		&c.counts:      describeTable[DropKey, Event]("drop_counts", ebpf.Hash, maxDropKeyCount, 0),
		&c.reasons:     describeTable[uint32, uint32]("drop_reasons", ebpf.Hash, maxReasonCount, 0),
		&c.relations:   describeTable[uint32, Relation]("drop_links", ebpf.Hash, 2*maxInterfaceCount, unix.BPF_F_NO_PREALLOC),
		&c.qdiscDrops:  describeTable[uint32, QdiscDrops]("drop_qdiscs", ebpf.Hash, maxInterfaceCount, unix.BPF_F_NO_PREALLOC),
		&c.generations: describeTable[uint32, uint32]("drop_epoch", ebpf.Array, 1, 0),
		&c.overflows:   describeTable[uint32, uint64]("drop_excess", ebpf.Array, 1, 0),
	} {
		if *table, err = ebpf.NewMap(spec); err != nil {
			return nil, fmt.Errorf("create the eBPF map %s: %w", spec.Name, err)
		}
		h.closers = append(h.closers, *table)
	}
	addReason := func(reason uint32) {
		if isCounted(h.GetReasonName(reason)) {
			err = errors.Join(err, c.reasons.Put(reason, reason))
		}
	}
	for reason := range h.kernel.reasonNames {
		addReason(reason)
	}
	for subsystem := range h.kernel.subsystemNames {
		for number := range uint32(maxSubsystemReason) {
			addReason(subsystem<<subsystemShift | number)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("store the counted drop reasons: %w", err)
	}
	spec := ebpf.ProgramSpec{Name: "ht_drop_count", Type: ebpf.Tracing, AttachType: ebpf.AttachTraceRawTp, AttachTo: "kfree_skb"}
	if c.program, err = bpf.LoadProgram(spec, func(b *bpf.Builder) { c.build(assembler{b, h}) }); err != nil {
		return nil, err
	}
	h.closers = append(h.closers, c.program)
	return c, nil
}

// SetRelations replaces the relations, by interface index.
func (c *DropCounter) SetRelations(relations map[uint32]Relation) error {
	for index := range c.storedRelations {
		if relations[index] == 0 {
			if err := c.relations.Delete(index); err != nil {
				return fmt.Errorf("delete the relation of interface %d: %w", index, err)
			}
			delete(c.storedRelations, index)
		}
	}
	for index, relation := range relations {
		if c.storedRelations[index] != relation {
			if err := c.relations.Put(index, relation); err != nil {
				return fmt.Errorf("store the relation of interface %d: %w", index, err)
			}
			c.storedRelations[index] = relation
		}
	}
	return nil
}

// Attach starts the counting.
func (c *DropCounter) Attach() error {
	attached, err := link.AttachTracing(link.TracingOptions{Program: c.program})
	if err != nil {
		return fmt.Errorf("attach %s to its tracepoint: %w", c.program, err)
	}
	c.hooks.closers = append(c.hooks.closers, attached)
	return nil
}

// Collect calls handle, once or more, for each key since the previous call. unclassifiedCount is the packets that found the table full, and
// the drops of any kind for which the kernel skipped the program.
func (c *DropCounter) Collect(handle func(key *DropKey, example *Event)) (unclassifiedCount uint64, err error) {
	var key DropKey
	var example Event
	if c.counts.NextKey(nil, unsafe.Pointer(&key)) == nil {
		// After the grace period no program has a key of an earlier generation, so its deletion loses no count.
		c.generation++
		if err := errors.Join(c.generations.Put(uint32(0), c.generation), c.hooks.WaitForPrograms()); err != nil {
			return 0, fmt.Errorf("start generation %d of the drop counts: %w", c.generation, err)
		}
		var closedKeys []DropKey
		entries := c.counts.Iterate()
		for entries.Next(unsafe.Pointer(&key), unsafe.Pointer(&example)) {
			if key.generation != c.generation {
				closedKeys = append(closedKeys, key)
				key.shard = 0
				handle(&key, &example)
			}
		}
		err = entries.Err()
		for index := range closedKeys {
			err = errors.Join(err, c.counts.Delete(unsafe.Pointer(&closedKeys[index])))
		}
	}
	var missCount uint64
	stats, statsError := c.program.Stats()
	if err := errors.Join(err, statsError, c.overflows.Lookup(uint32(0), &missCount)); err != nil {
		return 0, fmt.Errorf("read the drop counts: %w", err)
	}
	missCount += stats.RecursionMisses
	unclassifiedCount, c.reportedMissCount = missCount-c.reportedMissCount, missCount
	return unclassifiedCount, nil
}

func (c *DropCounter) build(a assembler) {
	a.Block(func(done bpf.Label) {
		device, key := getBufferField[uint64](a.kernel.device), bpf.DeclareZero[DropKey](a.Builder)
		a.JumpIf(done, bpf.Not(a.isInNamespace(device)))
		a.Block(func(bpf.Label) {
			a.Set(key.Field("reason"), a.readDropReason())
			bpf.Lookup[uint32](a.Builder, c.reasons, key.Field("reason"), done)
		})
		a.Set(key.Field("InterfaceIndex"), bpf.At[uint32](device, a.kernel.deviceIndex))
		c.countQdiscDrop(a, key)
		etherType := getBufferField[uint16](a.kernel.drops.etherType).BigEndian()
		a.JumpIf(done, bpf.All(etherType.IsNot(unix.ETH_P_IP), etherType.IsNot(unix.ETH_P_IPV6)))
		a.Set(key.Field("InputIndex"), getBufferField[uint32](a.kernel.inputIndex))
		event := bpf.DeclareZero[Event](a.Builder)
		a.parseDroppedPacket(event, etherType.Is(unix.ETH_P_IP))
		a.requireLostPacket(event, key.Field("reason"), done)
		a.readHardwareAddresses(event)
		// The copies of multicast and broadcast are dropped all the time.
		a.JumpIf(done, isGroupPacket(event))
		a.describeDrop(key, event, device)
		c.requireTenantPacket(a, key, event, done)
		c.addHardwareAddresses(a, key, event)
		a.countFragments(event)
		c.addToCount(a, key, event)
	})
	a.Return(0)
}

// parseDroppedPacket describes the outermost IP header. A packet whose headers cannot be read counts once, without a tuple.
func (a assembler) parseDroppedPacket(event bpf.Memory, isIPv4 bpf.Condition) {
	a.Block(func(parsed bpf.Label) {
		a.Block(func(failure bpf.Label) {
			offset, length := getBufferField[uint16](a.kernel.networkHeader), getBufferField[uint32](a.kernel.length)
			start := a.readPointer(a.kernel.head)
			a.Set(start, start.Add(offset))
			p := a.newMemoryParser(start.Value, getBufferField[uint32](a.kernel.tail).Subtract(offset), failure)
			p.parsePacket(event, isIPv4)
			a.countPackets(p, event, getArgument(0).Value, a.readPointer(a.kernel.data).Add(length).Subtract(start),
				readSharedInfo[uint16](a, getArgument(0).Value, a.kernel.segmentationSize))
			a.Jump(parsed)
		})
		a.Clear(event.Field("Tuple"))
		a.Set(event.Field("SegmentCount"), bpf.Constant(1))
	})
}

// readHardwareAddresses sets the HardwareAddresses of event, if the tracepoint's packet has an Ethernet header.
func (a assembler) readHardwareAddresses(event bpf.Memory) {
	a.Block(func(end bpf.Label) {
		const ethernetHeaderSize = 14
		offset, addresses := getBufferField[uint16](a.kernel.macHeader), event.Field("HardwareAddresses")
		a.JumpIf(end, offset.Plus(ethernetHeaderSize).IsAbove(getBufferField[uint16](a.kernel.networkHeader)))
		a.Run(asm.FnProbeReadKernel, addresses.Address(), bpf.Constant(addresses.Size()), a.readPointer(a.kernel.head).Add(offset))
	})
}

// countFragments gives event the number of fragments from which connection tracking has reassembled the tracepoint's packet.
func (a assembler) countFragments(event bpf.Memory) {
	a.Block(func(end bpf.Label) {
		// A datagram of 64 KiB has fewer fragments at the smallest MTU that IPv4 hosts must accept.
		const maxFragmentCount = 128
		buffer, k := getArgument(0).Value, a.kernel
		a.JumpIf(end, event.Field("SegmentCount").IsNot(1), bpf.Not(a.hasFlag(buffer, k.flags.mayBeFragmented)))
		fragment := a.readPointer(k.head)
		a.Run(asm.FnProbeReadKernel, fragment.Address(), bpf.Constant(fragment.Size()), fragment.Add(getBufferField[uint32](k.end)).Plus(k.drops.chain))
		a.Repeat(maxFragmentCount, func(index bpf.Value, last bpf.Label) {
			a.JumpIf(last, fragment.Is(0))
			a.Set(event.Field("SegmentCount"), index.Plus(2))
			a.Set(fragment, readKernel[uint64](a, fragment, k.drops.next))
		})
	})
	a.hideFromVerifier(event)
}

// requireTenantPacket jumps to other for the host's own traffic.
func (c *DropCounter) requireTenantPacket(a assembler, key, event bpf.Memory, other bpf.Label) {
	isTunnelPacket, isReceived := a.isTunnelPacket(event), key.Field("InputIndex").IsNot(0)
	a.Block(func(accepted bpf.Label) {
		for _, name := range []string{"InputIndex", "InterfaceIndex", "RouteIndex"} {
			a.Block(func(noRole bpf.Label) {
				role := bpf.Lookup[uint32](a.Builder, a.tables.interfaces, key.Field(name), noRole)
				// A packet that a tunnel interface has encapsulated still has that interface.
				a.JumpIf(accepted, role.Is(int32(Port)), role.Is(int32(StackedPort)),
					bpf.All(bpf.Any(role.Is(int32(Tunnel)), role.Is(int32(PlainTunnel))), bpf.Any(isReceived, bpf.Not(isTunnelPacket))))
			})
			a.Block(func(unrelated bpf.Label) {
				a.JumpIf(accepted, bpf.All(bpf.Lookup[uint32](a.Builder, c.relations, key.Field(name), unrelated).Is(int32(UpperInterface)), isReceived, bpf.Not(isTunnelPacket)))
			})
		}
		a.JumpIf(other, bpf.Not(isTunnelPacket))
		a.Set(key.Field("isTunnelPacket"), bpf.Constant(1))
		a.Set(event.Field("HasOtherHeader"), bpf.Constant(1))
	})
}

// addHardwareAddresses sets the HardwareAddresses of key only where the agent reads them, because each pair takes an entry of the table.
func (c *DropCounter) addHardwareAddresses(a assembler, key, event bpf.Memory) {
	a.Block(func(end bpf.Label) {
		a.Block(func(needed bpf.Label) {
			input, current := key.Field("InputIndex"), key.Field("InterfaceIndex")
			isListed := func(table *ebpf.Map, index bpf.Memory) bpf.Condition {
				return a.Call(asm.FnMapLookupElem, bpf.Map(table), index.Address()).IsNot(0)
			}
			a.JumpIf(needed, isListed(c.relations, input), isListed(c.relations, current))
			a.JumpIf(end, input.Is(0), isListed(a.tables.interfaces, current))
		})
		a.Copy(key.Field("HardwareAddresses"), event.Field("HardwareAddresses"))
	})
}

// describeDrop completes key, and event as for a Dropped.
func (a assembler) describeDrop(key, event, device bpf.Memory) {
	a.Set(event.Field("Reason"), key.Field("reason"))
	a.Set(event.Field("InterfaceIndex"), key.Field("InterfaceIndex"))
	a.Set(event.Field("HasNoCarrier"), bpf.At[uint64](device, a.kernel.deviceState).ShiftRight(noCarrierBit).Mask(1))
	a.Set(event.Field("MTU"), bpf.At[uint32](device, a.kernel.deviceMTU))
	a.readRoute(event)
	a.Set(key.Field("routeError"), event.Field("RouteError"))
	a.Set(key.Field("hasNoCarrier"), event.Field("HasNoCarrier"))
	connection := getBufferField[uint64](a.kernel.connection)
	a.IfElse(connection.Is(0), func() { a.Set(key.Field("isUntracked"), bpf.Constant(1)) }, func() { a.Set(event.Field("ConnectionState"), connection.Mask(7).Plus(1)) })
	a.If(event.Field("Lifetime").IsBelow(bpf.Constant(2)), func() { a.Set(key.Field("isExpired"), bpf.Constant(1)) })
	a.If(event.Field("Size").IsAbove(event.Field("MTU")), func() { a.Set(key.Field("exceedsMTU"), bpf.Constant(1)) })
	a.If(event.Field("SegmentCount").IsAbove(bpf.Constant(1)), func() { a.Set(key.Field("isBuffer"), bpf.Constant(1)) })
	a.Block(func(end bpf.Label) {
		buffer, flags := getArgument(0).Value, &a.kernel.flags
		a.JumpIf(end, bpf.Not(a.hasFlag(buffer, flags.isRedirected)), a.hasFlag(buffer, flags.isFromIngress))
		a.Set(key.Field("IsRedirectedAtEgress"), bpf.Constant(1))
	})
	a.Block(func(end bpf.Label) {
		const metadataFlag = 0x0080
		k, route := &a.kernel.drops, a.readPointer(a.kernel.route)
		a.Set(route, route.ShiftRight(1).ShiftLeft(1))
		a.JumpIf(end, route.Is(0))
		a.If(event.Field("HasRoute").IsNot(0), func() {
			a.Set(key.Field("RouteIndex"), readKernel[uint32](a, readKernel[uint64](a, route, k.routeDevice), a.kernel.deviceIndex))
		})
		a.JumpIf(end, readKernel[uint16](a, route, a.kernel.routeFlags).Mask(metadataFlag).Is(0))
		a.JumpIf(end, bpf.Lookup[uint32](a.Builder, a.tables.interfaces, key.Field("InputIndex"), end).IsNot(int32(Tunnel)))
		option := key.Field("FirstOption")
		a.JumpIf(end, readKernel[uint16](a, route, k.tunnelOptionsSize).BigEndian().ShiftRight(8).IsBelow(bpf.Constant(option.Size())))
		a.Set(key.Field("Network"), readKernel[uint64](a, route, k.tunnelID).BigEndian())
		a.Run(asm.FnProbeReadKernel, option.Address(), bpf.Constant(option.Size()), route.Plus(k.tunnelOptions))
		// In OVN's option these bytes are the sender's port, which would give each sender a key.
		a.Clear(bpf.As[uint16](option, 4))
	})
}

func (c *DropCounter) addToCount(a assembler, key, event bpf.Memory) {
	a.Set(key.Field("generation"), bpf.Global[uint32](c.generations))
	a.Set(key.Field("shard"), a.Call(asm.FnGetSmpProcessorId).Mask(dropShardCount-1))
	a.Block(func(counted bpf.Label) {
		addToEntry := func(missing bpf.Label) {
			a.AddAtomically(bpf.Lookup[Event](a.Builder, c.counts, key, missing).Field("Count"), event.Field("SegmentCount"))
			a.Jump(counted)
		}
		a.Block(addToEntry)
		// Another CPU may add the key first.
		a.Run(asm.FnMapUpdateElem, bpf.Map(c.counts), key.Address(), event.Address(), bpf.Constant(uint64(ebpf.UpdateNoExist)))
		a.Block(addToEntry)
		a.AddAtomically(bpf.Global[uint64](c.overflows), event.Field("SegmentCount"))
	})
}
