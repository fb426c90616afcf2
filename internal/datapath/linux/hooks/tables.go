package hooks

import (
	"hash/crc32"
	"os"
	"runtime"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

// The capacities of the tables.
const (
	maxInterfaceCount        = 1 << 14
	maxPeerCount             = 1 << 17
	maxSamplerCount          = 1 << 16
	maxFlowCounterCount      = 1 << 16
	maxTunnelCounterCount    = 1 << 16
	maxFingerprintScopeCount = 1 << 17
	maxDatagramCount         = 1 << 12
	maxHeaderCopyCount       = 1 << 13
	maxRequestCount          = 1 << 16
	maxCompactKeyCount       = 1 << 19
	maxDropCallerCount       = 1 << 10
)

// tables are the eBPF maps.
type tables struct {
	events, globals, barrier *ebpf.Map
	// interfaces has the Role of each interface that has one, and peers the path to each Address.
	interfaces, peers *ebpf.Map
	// foreignAddresses has tunnel addresses that are not the host's, and localAddresses those that are.
	foreignAddresses, localAddresses *ebpf.Map
	// filteredInterfaces has those of InstallFilter, also after their Close.
	filteredInterfaces *ebpf.Map
	// lowerInterfaces has the interfaces by which the packets of a StackedPort leave the host.
	lowerInterfaces              *ebpf.Map
	slots, datagrams             *ebpf.Map
	shapes, buckets, samplers    *ebpf.Map
	flowCounters, tunnelCounters *ebpf.Map
	// requests has the time of the most recently used requestKeys.
	requests *ebpf.Map
	// headerCopies has the most recent headerCopy values.
	headerCopies *ebpf.Map
	// compactKeys has the compactKeyUse of each compactKey. It evicts none.
	compactKeys *ebpf.Map
	// ringEntries has the entries of each ring of fingerprints in turn.
	fingerprintScopes, ringEntries *ebpf.Map
	// dropCallers has 1 for each address that calls kfree_skb from one of neighborQueueFunctions, and 0 for the others so far.
	dropCallers, symbolFormat *ebpf.Map
	// These have values for each CPU.
	matches, options, transmissions, linkRates, segmentStates, parserOffsets *ebpf.Map

	// These are the memory of globals, samplers and ringEntries. Go accesses what changes there atomically.
	shared            *globals
	sharedSamplers    []sampler
	sharedRingEntries []ringEntry
}

func describeTable[Key, Value any](name string, mapType ebpf.MapType, capacity, flags uint32) *ebpf.MapSpec {
	var key Key
	var value Value
	return &ebpf.MapSpec{Name: "ht_" + name, Type: mapType, KeySize: uint32(unsafe.Sizeof(key)), ValueSize: uint32(unsafe.Sizeof(value)), MaxEntries: capacity, Flags: flags}
}

func (h *Hooks) createTables(config Config) (err error) {
	// A value of a table without preallocation stays valid for a program that found it before it was replaced.
	const onDemand = unix.BPF_F_NO_PREALLOC
	create := func(spec *ebpf.MapSpec) (table *ebpf.Map) {
		if err == nil {
			if table, err = ebpf.NewMap(spec); err == nil {
				h.closers = append(h.closers, table)
			}
		}
		return table
	}
	globalsSpec, barrierSpec := describeTable[uint32, globals]("globals", ebpf.Array, 1, unix.BPF_F_MMAPABLE), describeTable[uint32, uint32]("barrier", ebpf.ArrayOfMaps, 1, 0)
	barrierSpec.InnerMap = globalsSpec
	h.tables = tables{
		events: create(&ebpf.MapSpec{Name: "ht_events", Type: ebpf.RingBuf, MaxEntries: config.RingBytes}), globals: create(globalsSpec), barrier: create(barrierSpec),
		interfaces:         create(describeTable[uint32, Role]("interfaces", ebpf.Hash, maxInterfaceCount, onDemand)),
		filteredInterfaces: create(describeTable[uint32, uint32]("filtered_links", ebpf.Hash, maxInterfaceCount, onDemand)),
		lowerInterfaces:    create(describeTable[uint32, uint32]("lower_links", ebpf.Hash, maxInterfaceCount, onDemand)),
		peers:              create(describeTable[Address, peer]("peers", ebpf.Hash, maxPeerCount, onDemand)),
		foreignAddresses:   create(describeTable[Address, uint32]("foreign", ebpf.Hash, maxPeerCount, onDemand)),
		localAddresses:     create(describeTable[Address, uint32]("local", ebpf.Hash, maxPeerCount, onDemand)),
		slots:              create(describeTable[uint32, slot]("slots", ebpf.Array, h.socketMarkMask>>h.getSocketMarkShift()+1, 0)),
		datagrams:          create(describeTable[datagramKey, markedDatagram]("datagrams", ebpf.LRUHash, maxDatagramCount, 0)),
		requests:           create(describeTable[requestKey, uint64]("requests", ebpf.LRUHash, maxRequestCount, 0)),
		headerCopies:       create(describeTable[headerCopyKey, headerCopy]("header_copies", ebpf.LRUHash, maxHeaderCopyCount, 0)),
		compactKeys:        create(describeTable[compactKey, compactKeyUse]("compact_keys", ebpf.Hash, maxCompactKeyCount, onDemand)),
		dropCallers:        create(describeTable[uint64, uint64]("drop_callers", ebpf.Hash, maxDropCallerCount, 0)),
		symbolFormat:       create(describeTable[uint32, [len(symbolFormat)]byte]("symbol_format", ebpf.Array, 1, unix.BPF_F_RDONLY_PROG)),
		segmentStates:      create(describeTable[uint32, segmentState]("segments", ebpf.PerCPUArray, 1, 0)),
		parserOffsets:      create(describeTable[uint32, uint64]("offsets", ebpf.PerCPUArray, 1, 0)),
		shapes:             create(describeTable[uint32, portShapes]("shapes", ebpf.Hash, maxInterfaceCount, onDemand)),
		buckets:            create(describeTable[bucketKey, bucket]("buckets", ebpf.Hash, maxSamplerCount, onDemand)),
		samplers:           create(describeTable[uint32, sampler]("samplers", ebpf.Array, maxSamplerCount, unix.BPF_F_MMAPABLE)),
		flowCounters:       create(describeTable[Point, flowCounter]("flow_counts", ebpf.Hash, maxFlowCounterCount, 0)),
		tunnelCounters:     create(describeTable[Point, uint64]("link_counts", ebpf.Hash, maxTunnelCounterCount, onDemand)),
		fingerprintScopes:  create(describeTable[scopeKey, uint32]("scopes", ebpf.Hash, maxFingerprintScopeCount, onDemand)),
		ringEntries:        create(describeTable[uint32, ringEntry]("fingerprints", ebpf.Array, ringCount*config.FingerprintCount, unix.BPF_F_MMAPABLE)),
		linkRates:          create(describeTable[uint32, linkRate]("link_rates", ebpf.PerCPUArray, linkRateCount, 0)),
		matches:            create(describeTable[uint32, matchList]("matches", ebpf.PerCPUArray, 1, 0)),
		options:            create(describeTable[uint32, optionBuffer]("options", ebpf.PerCPUArray, 1, 0)),
		transmissions:      create(describeTable[uint32, transmissions]("transmit", ebpf.PerCPUArray, 1, 0)),
	}
	if err != nil {
		return err
	}
	if err := h.storeSymbolFormat(); err != nil {
		return err
	}
	shared, err := mapTable[globals](h, h.tables.globals)
	if err != nil {
		return err
	}
	h.tables.shared = &shared[0]
	h.tables.shared.ChecksumTable = *crc32.MakeTable(crc32.Castagnoli)
	h.UseTCIndex(false)
	h.SetTunnelPorts(nil)
	if h.tables.sharedRingEntries, err = mapTable[ringEntry](h, h.tables.ringEntries); err != nil {
		return err
	}
	h.tables.sharedSamplers, err = mapTable[sampler](h, h.tables.samplers)
	return err
}

// mapTable maps the memory of table for as long as h is reachable, so that a late call after Close cannot fault.
// ebpf.Memory was rejected: it has no atomic operations.
func mapTable[Value globals | sampler | ringEntry](h *Hooks, table *ebpf.Map) ([]Value, error) {
	pageSize := os.Getpagesize()
	size := (int(table.MaxEntries()*table.ValueSize()) + pageSize - 1) / pageSize * pageSize
	memory, err := unix.Mmap(table.FD(), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	runtime.AddCleanup(h, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return unsafe.Slice((*Value)(unsafe.Pointer(&memory[0])), table.MaxEntries()), nil
}
