package hooks

import (
	"math"
	"sync/atomic"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

// In skb->tc_index, tcIndexPrefix precedes the index of a slot. It tells that from the class that a tc filter stores there.
// The qdisc gred reads the low bits.
const (
	tcIndexPrefix, tcIndexPrefixShift = 0x8000, 14
	tcIndexSlotShift                  = 4
	maxTCIndexSlotCount               = 1<<(tcIndexPrefixShift-tcIndexSlotShift) - 1
)

// Under UsePriority, skb->priority is PriorityPrefix with the index of a slot. No qdisc has that handle by default, and its low
// bits select the band of priority 0.
const (
	PriorityPrefix       = 0x7E5B0000
	PrioritySlotShift    = 4
	PrioritySlotBitCount = tcIndexPrefixShift - tcIndexSlotShift
)

// UsePriority makes the programs also put the slot of an arriving packet in skb->priority, if that is 0, or undoes that. nftables
// can read that field, and cannot read skb->tc_index.
func (h *Hooks) UsePriority(isUsed bool) {
	var value uint64
	if isUsed {
		value = 1
	}
	atomic.StoreUint64(&h.tables.shared.UsesPriority, value)
}

// setPriority applies UsePriority to the packet that event describes. The unmarked segments of a buffer would inherit it.
func (a assembler) setPriority(event bpf.Memory) {
	a.Block(func(end bpf.Label) {
		a.JumpIf(end, a.getGlobal("UsesPriority").Is(0), bpf.SocketBuffer("Priority").IsNot(0), bpf.SocketBuffer("SegmentationSize").IsNot(0))
		slotIndex := event.Field("SocketMark").ShiftRight(a.getSocketMarkShift())
		a.JumpIf(end, slotIndex.IsAbove(bpf.Constant(maxTCIndexSlotCount)))
		a.Set(bpf.SocketBuffer("Priority"), slotIndex.ShiftLeft(PrioritySlotShift).Or(bpf.Constant(PriorityPrefix)))
	})
}

// UseTCIndex makes the programs leave skb->mark alone and keep the index of a slot in skb->tc_index, or undoes that. No
// rule, route or flow can read that field. An upcall of Open vSwitch and a tc filter that accepts the packet erase it, and
// that packet then has no further event, as do those in the switch during a change.
func (h *Hooks) UseTCIndex(isUsed bool) {
	mask, slotCount := uint64(0), uint64(h.socketMarkMask>>h.getSocketMarkShift())
	if isUsed {
		mask, slotCount = math.MaxUint64, min(slotCount, maxTCIndexSlotCount)
	}
	atomic.StoreUint64(&h.tables.shared.SlotCount, slotCount)
	atomic.StoreUint64(&h.tables.shared.TCIndexMask, mask)
}

// selectSocketMark returns socketMark, or under UseTCIndex the value for which tcIndex stands. It needs no branch.
func (a assembler) selectSocketMark(socketMark, tcIndex bpf.Memory) bpf.Value {
	rest := tcIndex.Xor(bpf.Constant(tcIndexPrefix))
	// The subtraction sets the high bits only if tcIndex has the prefix.
	slotIndex := rest.Plus(-1 << tcIndexPrefixShift).ShiftRight(32).And(rest).ShiftRight(tcIndexSlotShift)
	return slotIndex.ShiftLeft(a.getSocketMarkShift()).Xor(socketMark).And(a.getGlobal("TCIndexMask")).Xor(socketMark)
}

// getSocketMark is selectSocketMark for a tc program, and getTracedSocketMark for a tracepoint.
func (a assembler) getSocketMark() bpf.Value {
	return a.selectSocketMark(bpf.SocketBuffer("Mark"), bpf.SocketBuffer("TCIndex"))
}

func (a assembler) getTracedSocketMark() bpf.Value {
	return a.selectSocketMark(getBufferField[uint32](a.kernel.socketMark), getBufferField[uint16](a.kernel.tcIndex))
}

// setSocketMark gives the packet of a tc program the bits of socketMark.
func (a assembler) setSocketMark(socketMark bpf.Value) {
	slotIndex := socketMark.ShiftRight(a.getSocketMarkShift())
	a.IfElse(a.getGlobal("TCIndexMask").Is(0), func() { a.Set(bpf.SocketBuffer("Mark"), bpf.SocketBuffer("Mark").Or(socketMark)) }, func() {
		// The slot may be from before a call of UseTCIndex.
		a.If(slotIndex.IsBelow(bpf.Constant(maxTCIndexSlotCount+1)), func() {
			a.Set(bpf.SocketBuffer("TCIndex"), slotIndex.ShiftLeft(tcIndexSlotShift).Or(bpf.Constant(tcIndexPrefix)))
		})
	})
}

// clearSocketMark undoes setSocketMark.
func (a assembler) clearSocketMark() {
	a.IfElse(a.getGlobal("TCIndexMask").Is(0), func() { a.Set(bpf.SocketBuffer("Mark"), bpf.SocketBuffer("Mark").Mask(^a.socketMarkMask)) },
		func() { a.Set(bpf.SocketBuffer("TCIndex"), bpf.Constant(0)) })
}

// clearForeignSlot removes the slot of another network namespace from an arriving packet. The kernel does that only for skb->mark.
func (a assembler) clearForeignSlot() {
	a.If(bpf.All(a.getGlobal("TCIndexMask").IsNot(0), a.isFollowed(a.getSocketMark())), func() { a.Set(bpf.SocketBuffer("TCIndex"), bpf.Constant(0)) })
}
