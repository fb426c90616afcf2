package hooks

import (
	"encoding/binary"
	"errors"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

// NeighborFailureReason is the reason of each packet that the kernel has freed while it waited for the address of its next hop.
const NeighborFailureReason = "NEIGH_FAILED"

// neighborQueueFunctions free the packets of a neighbor's queue as QUEUE_PURGE or NOT_SPECIFIED, and no other routed packet. The list
// has the prefixes of those in net/core/neighbour.c and net/ipv6/ndisc.c, and of the callers into which a compiler may inline them.
var neighborQueueFunctions = []string{
	"neigh_invalidate", "neigh_timer_handler", "neigh_update", "__neigh_update", "neigh_destroy", "neigh_flush_", "__neigh_ifdown", "ndisc_error_report",
}

// symbolFormat makes bpf_snprintf print the function that contains an address. Unlike /proc/kallsyms, that needs no CAP_SYSLOG.
var symbolFormat = [8]byte{'%', 'p', 's'}

// storeSymbolFormat fills tables.symbolFormat. The verifier accepts a format only from a frozen map.
func (h *Hooks) storeSymbolFormat() error {
	return errors.Join(h.tables.symbolFormat.Put(uint32(0), symbolFormat), h.tables.symbolFormat.Freeze())
}

// hasNamePrefix reports whether name, an array of bytes, starts with prefix.
func hasNamePrefix(name bpf.Memory, prefix string) bpf.Condition {
	const wordSize = 8
	difference := bpf.Constant(0)
	for offset := 0; offset < len(prefix); offset += wordSize {
		var word [wordSize]byte
		byteCount := copy(word[:], prefix[offset:])
		actual := bpf.As[uint64](name, offset).LittleEndian()
		difference = difference.Or(actual.Xor(bpf.Constant(binary.LittleEndian.Uint64(word[:]))).ShiftLeft(8 * (wordSize - byteCount)))
	}
	return difference.Is(0)
}

// recognizeNeighborFailure sets reason, that of kfree_skb, to NeighborFailureReason if the caller is one of neighborQueueFunctions.
// The neighbor's state is no evidence, because it may have changed when the agent reads it.
func (a assembler) recognizeNeighborFailure(reason bpf.Memory) {
	a.Block(func(end bpf.Label) {
		a.JumpIf(end, bpf.Not(a.hasDropReason(reason, func(name string) bool { return name == "NOT_SPECIFIED" || name == "QUEUE_PURGE" })),
			getBufferField[uint64](a.kernel.route).Is(0))
		caller, isNeighborQueue := a.Save(getArgument(1)), a.Save(bpf.Constant(0))
		a.Block(func(classified bpf.Label) {
			a.Block(func(uncached bpf.Label) {
				a.Set(isNeighborQueue, bpf.Lookup[uint64](a.Builder, a.tables.dropCallers, caller, uncached))
				a.Jump(classified)
			})
			name := bpf.DeclareZero[[32]byte](a.Builder)
			format := bpf.Global[[len(symbolFormat)]byte](a.tables.symbolFormat)
			a.JumpIf(end, a.Call(asm.FnSnprintf, name.Address(), bpf.Constant(name.Size()), format.Address(), caller.Address(), bpf.Constant(caller.Size())).IsNegative())
			for _, prefix := range neighborQueueFunctions {
				a.If(hasNamePrefix(name, prefix), func() { a.Set(isNeighborQueue, bpf.Constant(1)) })
			}
			a.Run(asm.FnMapUpdateElem, bpf.Map(a.tables.dropCallers), caller.Address(), isNeighborQueue.Address(), bpf.Constant(uint64(ebpf.UpdateNoExist)))
		})
		a.If(isNeighborQueue.IsNot(0), func() { a.Set(reason, bpf.Constant(a.kernel.findReason(NeighborFailureReason))) })
		a.hideFromVerifier(reason)
	})
}
