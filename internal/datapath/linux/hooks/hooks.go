// Package hooks holds the eBPF programs of the Linux agent, and the tables that control them.
//
// A marked packet passes these programs, and carries the index of its slot in skb->mark between them:
//
//	port ingress       takes an offered mark      Marked
//	underlay ingress   reads the option or TTL    Arrived
//	probe filter       removes the option
//	tunnel ingress     restores the slot, or finds a mark without one  Decapsulated
//	(the datapath, which is not changed)
//	tunnel egress      appends the Geneve option
//	underlay egress    or else sets the TTL
//	egress             enters the qdisc           Queued
//	transmit start     reads the final bytes
//	transmit end       the driver accepted it     Sent
//	drop               anywhere in between        Dropped
//
// No program redirects, splits or pulls a packet, and none discards one but a probe, or an ICMP error about the agent's own.
// They write only to the outer headers of a marked
// packet, or of a TCP buffer with a marked segment.
package hooks

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/bits"
	"net/netip"
	"slices"
	"sync/atomic"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

// The bounds on the bits of Config.SocketMarkMask.
const (
	MinSocketMarkBitCount = 8
	MaxSocketMarkBitCount = 16
)

// Config configures Load.
type Config struct {
	// SocketMarkMask is the consecutive bits of skb->mark that nothing else on the host reads or writes.
	SocketMarkMask uint32
	// RingBytes is the size of the ring buffer of events, a power of 2 and at least a page.
	RingBytes uint32
	// FingerprintCount is the number of entries in each of the two rings of fingerprints, a power of 2.
	FingerprintCount uint32
	// ReportsUpcalls enables the event Upcalled.
	ReportsUpcalls bool
	// FollowsUnknownSources gives a slot to a packet with the 16-byte mark from an address that is no peer.
	FollowsUnknownSources bool
}

// Role is the purpose of an interface.
type Role uint32

// The roles.
const (
	// Port is a VM's NIC or an external port.
	Port Role = iota + 1
	// Underlay sends and receives tunnel packets.
	Underlay
	// Tunnel is a Geneve interface in external mode, which can send the mark's option.
	Tunnel
	// StackedPort is a Port whose driver passes packets to another interface of the host, as that of a VLAN or a bond does.
	// It has no event Sent, and its flow counters have only a DueCount.
	StackedPort
	// PlainTunnel is a VXLAN interface, or any other Geneve interface.
	PlainTunnel
)

// IsPort reports whether r is Port or StackedPort.
func (r Role) IsPort() bool { return r == Port || r == StackedPort }

// ProbeFilterName is the name of the tc filter or the tcx program of InstallFilter.
const ProbeFilterName = "hoptrace-probes"

// filterPriorities follow those of bpf.Attach, so a running agent sees a packet before the probe filter does.
var filterPriorities = []uint16{8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23}

// Hooks is the loaded programs of one network namespace. Unless a method says otherwise, it is safe for concurrent use.
type Hooks struct {
	socketMarkMask        uint32
	namespaceCookie       uint64
	followsUnknownSources bool
	kernel                *kernelLayout
	tables                tables
	// programs are those of each role.
	programs map[Role]map[bpf.Direction]*ebpf.Program
	// probeFilter discards probes while no agent runs.
	probeFilter *ebpf.Program
	// tracepointPrograms are in the order of their attachment, and tracepointLinks has those that are attached.
	tracepointPrograms []*ebpf.Program
	tracepointLinks    []link.Link
	// upcallProgram is nil without Config.ReportsUpcalls, and upcallLink while that is not attached.
	upcallProgram *ebpf.Program
	upcallLink    link.Link
	// closers release the resources, in reverse order.
	closers []io.Closer

	samplers       samplerTable
	tunnelCounters tunnelCounterTable
	scopes         scopeTable
	peers          peerTable
	// localAddresses mirrors tables.localAddresses.
	localAddresses map[netip.Addr]bool
	// lowerIndexes mirrors tables.lowerInterfaces.
	lowerIndexes []uint32
	// tunnelPorts is the argument of SetTunnelPorts.
	tunnelPorts atomic.Pointer[map[uint16]TunnelPort]
}

// Load loads the programs for the calling thread's network namespace. It attaches none.
func Load(config Config) (*Hooks, error) {
	h := &Hooks{socketMarkMask: config.SocketMarkMask, followsUnknownSources: config.FollowsUnknownSources, scopes: scopeTable{userCounts: map[scopeKey]int{}}, peers: peerTable{paths: map[netip.Addr]peer{}}}
	h.localAddresses, h.peers.filteredLifetimes = map[netip.Addr]bool{}, map[netip.Addr][]uint8{}
	if err := h.load(config); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	return h, nil
}

func (h *Hooks) load(config Config) (err error) {
	if h.kernel, err = loadKernelLayout(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnsupportedKernel, err)
	}
	if h.namespaceCookie, err = readNamespaceCookie(); err != nil {
		return fmt.Errorf("read the cookie of the network namespace: %w", err)
	}
	if err := h.createTables(config); err != nil {
		return fmt.Errorf("create the eBPF maps, which requires CAP_BPF: %w", err)
	}
	loadProgram := func(spec ebpf.ProgramSpec, build func(assembler)) (program *ebpf.Program) {
		if err == nil {
			if program, err = bpf.LoadProgram(spec, func(b *bpf.Builder) { build(assembler{b, h}) }); err == nil {
				h.closers = append(h.closers, program)
			}
		}
		return program
	}
	loadClassifier := func(name string, build func(assembler)) *ebpf.Program {
		return loadProgram(ebpf.ProgramSpec{Name: name, Type: ebpf.SchedCLS}, build)
	}
	loadTracepoint := func(name, tracepoint string, build func(assembler)) *ebpf.Program {
		return loadProgram(ebpf.ProgramSpec{Name: name, Type: ebpf.Tracing, AttachType: ebpf.AttachTraceRawTp, AttachTo: tracepoint}, build)
	}
	h.programs = map[Role]map[bpf.Direction]*ebpf.Program{
		Port: {
			bpf.Ingress: loadClassifier("ht_port_in", assembler.buildPortIngress),
			bpf.Egress:  loadClassifier("ht_port_out", func(a assembler) { a.buildEgress(false) }),
		},
		Underlay: {
			bpf.Ingress: loadClassifier("ht_underlay_in", assembler.buildUnderlayIngress),
			bpf.Egress:  loadClassifier("ht_underlay_out", func(a assembler) { a.buildEgress(true) }),
		},
		Tunnel: {
			bpf.Ingress: loadClassifier("ht_tunnel_in", assembler.buildTunnelIngress),
			bpf.Egress:  loadClassifier("ht_tunnel_out", assembler.buildTunnelEgress),
		},
		PlainTunnel: {bpf.Ingress: loadClassifier("ht_vxlan_in", assembler.buildPlainTunnelIngress)},
	}
	h.programs[StackedPort] = h.programs[Port]
	h.probeFilter = loadClassifier("ht_probes", assembler.buildProbeFilter)
	// The last program leaves a transmission for the others, so it must never run without them.
	h.tracepointPrograms = []*ebpf.Program{
		loadTracepoint("ht_backlog", "kfree_skb", assembler.buildBacklogDrop),
		loadTracepoint("ht_drop", "kfree_skb", assembler.buildDrop),
		loadTracepoint("ht_xmit_end", "net_dev_xmit", assembler.buildTransmitEnd),
		loadTracepoint("ht_xmit_start", "net_dev_start_xmit", assembler.buildTransmitStart),
	}
	if config.ReportsUpcalls {
		h.upcallProgram = loadProgram(ebpf.ProgramSpec{Name: "ht_upcall", Type: ebpf.RawTracepoint}, assembler.buildUpcall)
	}
	return err
}

// AttachTracepoints starts the events Sent and Dropped, and the counts of leaving packets, unless they have started. It is
// not safe for concurrent use with itself or DetachTracepoints.
func (h *Hooks) AttachTracepoints() error {
	for _, program := range h.tracepointPrograms[len(h.tracepointLinks):] {
		attached, err := link.AttachTracing(link.TracingOptions{Program: program})
		if err != nil {
			return fmt.Errorf("attach %s to its tracepoint: %w", program, err)
		}
		h.tracepointLinks = append(h.tracepointLinks, attached)
	}
	if h.upcallProgram != nil && h.upcallLink == nil {
		// The module may be loaded later, and the next call tries again. Until then such a packet is a gap.
		if attached, err := link.AttachRawTracepoint(link.RawTracepointOptions{Name: "ovs_dp_upcall", Program: h.upcallProgram}); err == nil {
			h.upcallLink = attached
		}
	}
	return nil
}

// DetachTracepoints undoes AttachTracepoints. Marks are still passed on.
func (h *Hooks) DetachTracepoints() (err error) {
	if h.upcallLink != nil {
		err, h.upcallLink = h.upcallLink.Close(), nil
	}
	for _, attached := range slices.Backward(h.tracepointLinks) {
		err = errors.Join(err, attached.Close(), h.WaitForPrograms())
	}
	h.tracepointLinks = nil
	return err
}

// ListProgramIDs returns the IDs of the programs that Attach and InstallFilter run.
func (h *Hooks) ListProgramIDs() (ids []ebpf.ProgramID, err error) {
	listed := []*ebpf.Program{h.probeFilter}
	for _, programs := range h.programs {
		listed = slices.AppendSeq(listed, maps.Values(programs))
	}
	for _, program := range listed {
		info, err := program.Info()
		if err != nil {
			return nil, fmt.Errorf("read the ID of %s: %w", program, err)
		}
		id, _ := info.ID() // Every kernel with ring buffers has program IDs.
		ids = append(ids, id)
	}
	return ids, nil
}

func (h *Hooks) getSocketMarkShift() int { return bits.TrailingZeros32(h.socketMarkMask) }

// Close releases the programs and the tables. An Interface is closed separately.
func (h *Hooks) Close() error {
	err := h.DetachTracepoints()
	for _, closer := range slices.Backward(h.closers) {
		err = errors.Join(err, closer.Close())
	}
	return err
}

// Interface is a network interface with the programs of its role.
type Interface struct {
	hooks       *Hooks
	index       int
	attachments []bpf.Attachment
	role        Role
	filter      bpf.PersistentAttachment
}

// Attach runs the programs of role on the interface with index.
func (h *Hooks) Attach(index int, role Role) (*Interface, error) {
	attached := &Interface{hooks: h, index: index, role: role}
	if err := h.tables.interfaces.Put(uint32(index), role); err != nil {
		return nil, fmt.Errorf("add to the table of %d interfaces: %w", maxInterfaceCount, err)
	}
	// An ingress qdisc excludes only a filter at the egress, so that is tried before anything changes.
	for _, direction := range []bpf.Direction{bpf.Egress, bpf.Ingress} {
		if h.programs[role][direction] == nil {
			continue
		}
		attachment, err := bpf.Attach(h.programs[role][direction], index, direction)
		if err != nil {
			attached.Close()
			return nil, err
		}
		attached.attachments = append(attached.attachments, attachment)
	}
	return attached, nil
}

// SetLowerInterfaces replaces the interfaces by which the packets of a StackedPort leave the host. It is not safe for
// concurrent use with itself.
func (h *Hooks) SetLowerInterfaces(indexes []uint32) (err error) {
	indexes = slices.Compact(slices.Sorted(slices.Values(indexes)))
	for _, index := range h.lowerIndexes {
		if _, found := slices.BinarySearch(indexes, index); !found {
			err = errors.Join(err, h.tables.lowerInterfaces.Delete(index))
		}
	}
	h.lowerIndexes = indexes
	for _, index := range indexes {
		err = errors.Join(err, h.tables.lowerInterfaces.Put(index, index))
	}
	return err
}

// InstallFilter adds the program that discards probes to an Underlay, unless that has it. The filter outlives Close and the
// process. It is not safe for concurrent use with itself.
func (i *Interface) InstallFilter() (err error) {
	if i.role == Underlay && (i.filter == nil || !i.filter.IsAttached()) {
		if err := i.hooks.tables.filteredInterfaces.Put(uint32(i.index), uint32(1)); err != nil {
			return err
		}
		i.filter, err = bpf.AttachPersistently(i.hooks.probeFilter, i.index, bpf.FilterOptions{Name: ProbeFilterName, Priorities: filterPriorities, AllowsSharedBlock: true})
	}
	return err
}

// IsAttached reports whether the interface still exists and runs its programs.
func (i *Interface) IsAttached() bool {
	return !slices.ContainsFunc(i.attachments, func(attachment bpf.Attachment) bool { return !attachment.IsAttached() })
}

// Close removes the programs. It ignores failures, which mean that the interface or its programs are gone.
func (i *Interface) Close() {
	_ = i.hooks.tables.interfaces.Delete(uint32(i.index))
	for _, attachment := range i.attachments {
		_ = attachment.Close()
	}
}

// CountLostEvents returns the number of events that have found the ring buffer full.
func (h *Hooks) CountLostEvents() uint64 { return atomic.LoadUint64(&h.tables.shared.LostEventCount) }

// WaitForPrograms returns after an RCU grace period: when the kernel has finished each program, and each batch of
// packets, that a CPU had begun before the call. An update of a map of maps waits for one. membarrier(2) does too, but
// fails on hosts with nohz_full.
func (h *Hooks) WaitForPrograms() error { return h.tables.barrier.Put(uint32(0), h.tables.globals) }
