package hooks

import (
	"errors"
	"fmt"

	"github.com/cilium/ebpf"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

// QdiscDrops counts the buffers, of any protocol, that the DropCounter has seen freed at one interface.
type QdiscDrops struct {
	// ReasonCount has those with the reason of a qdisc, and UnspecifiedCount those without a reason.
	ReasonCount, UnspecifiedCount uint64
}

// ReadQdiscDrops returns the counts of the interface with index. The first call starts them.
func (c *DropCounter) ReadQdiscDrops(index uint32) (counts QdiscDrops, err error) {
	if err = c.qdiscDrops.Lookup(index, &counts); errors.Is(err, ebpf.ErrKeyNotExist) {
		err = c.qdiscDrops.Put(index, counts)
	}
	if err != nil {
		return counts, fmt.Errorf("read the qdisc drops of interface %d: %w", index, err)
	}
	return counts, nil
}

// DeleteQdiscDrops ends the counts of the interface with index.
func (c *DropCounter) DeleteQdiscDrops(index uint32) {
	_ = c.qdiscDrops.Delete(index) // It fails only if there are none.
}

// countQdiscDrop adds the tracepoint's buffer, which has the reason and the InterfaceIndex of key, to the QdiscDrops.
func (c *DropCounter) countQdiscDrop(a assembler, key bpf.Memory) {
	a.Block(func(end bpf.Label) {
		reason := key.Field("reason")
		isUnspecified := reason.Equals(bpf.Constant(a.kernel.findReason("NOT_SPECIFIED")))
		a.JumpIf(end, bpf.Not(bpf.Any(isUnspecified, a.hasDropReason(reason, isEgressReason))), reason.Equals(bpf.Constant(a.kernel.findReason("TC_EGRESS"))))
		a.JumpIf(end, a.hasFlag(getArgument(0).Value, a.kernel.flags.isPayloadOnly))
		counts := bpf.Lookup[QdiscDrops](a.Builder, c.qdiscDrops, key.Field("InterfaceIndex"), end)
		a.IfElse(isUnspecified, func() { a.AddAtomically(counts.Field("UnspecifiedCount"), bpf.Constant(1)) }, func() { a.AddAtomically(counts.Field("ReasonCount"), bpf.Constant(1)) })
	})
}
