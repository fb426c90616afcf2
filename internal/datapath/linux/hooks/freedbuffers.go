package hooks

import (
	"encoding/binary"

	"github.com/cilium/ebpf/btf"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

// The kernel passes more than lost packets to kfree_skb. Traces and the drop history share the tests of this file.

// bitField is a member of struct sk_buff with one bit. Its mask is 0 if the kernel is built without it.
type bitField struct {
	offset int
	mask   uint32
}

// bufferFlags has the members nohdr, cloned, ignore_df, redirected, from_ingress and tc_skip_classify.
type bufferFlags struct{ isPayloadOnly, isCloned, mayBeFragmented, isRedirected, isFromIngress, skipsClassification bitField }

func findBufferFlags(members []btf.Member) bufferFlags {
	findBit := func(name string) bitField {
		offset, found := findMemberBits(members, name)
		if !found {
			return bitField{}
		}
		bitIndex := offset % 8
		if binary.NativeEndian.Uint16([]byte{0, 1}) == 1 {
			bitIndex = 7 - bitIndex
		}
		return bitField{int(offset.Bytes()), 1 << bitIndex}
	}
	return bufferFlags{findBit("nohdr"), findBit("cloned"), findBit("ignore_df"), findBit("redirected"), findBit("from_ingress"), findBit("tc_skip_classify")}
}

// hasFlag reports whether flag is set in buffer, an sk_buff.
func (a assembler) hasFlag(buffer bpf.Value, flag bitField) bpf.Condition {
	return readKernel[uint8](a, buffer, flag.offset).Mask(flag.mask).IsNot(0)
}

// isTunnelPacket reports whether event describes the outer headers of a packet for one of the host's tunnel ports.
func (a assembler) isTunnelPacket(event bpf.Memory) bpf.Condition {
	return bpf.All(event.Field("Protocol").Is(unix.IPPROTO_UDP), getTunnelPort(a.getGlobals(), event.Field("DestinationPort")).Field("Link").IsNot(0))
}

// requireLostPacket jumps to notLost if the buffer at kfree_skb does not prove the loss of a packet. event describes its outermost IP header.
func (a assembler) requireLostPacket(event, reason bpf.Memory, notLost bpf.Label) {
	buffer, k := getArgument(0).Value, a.kernel
	// Receive offload chains the payload of later segments to a buffer, which has the fate of all. They are freed with it, also if it was consumed.
	a.Block(func(bpf.Label) { a.JumpIf(notLost, a.hasFlag(buffer, k.flags.isPayloadOnly)) })
	a.Block(func(end bpf.Label) {
		a.JumpIf(end, event.Field("Version").Is(0), event.Field("FragmentOffset").Or(event.Field("FragmentLength")).IsNot(0), a.isTunnelPacket(event))
		// Only the host's own stack and receive offload remove the IP header of a packet that is no tunnel's.
		pulledSize := a.readPointer(k.data)
		a.Block(func(bpf.Label) {
			a.Set(pulledSize, pulledSize.Subtract(a.readPointer(k.head)).Subtract(getBufferField[uint16](k.networkHeader)))
		})
		a.JumpIf(end, pulledSize.IsNegative(), pulledSize.IsBelow(event.Field("NetworkHeaderSize")))
		protocol, icmpType := event.Field("Protocol"), bpf.As[uint8](event.Field("ICMPType"), 0)
		a.JumpIf(notLost, reason.Equals(bpf.Constant(k.findReason("NOT_SPECIFIED"))),
			bpf.All(bpf.Any(protocol.Is(unix.IPPROTO_TCP), protocol.Is(unix.IPPROTO_UDP)), bpf.Not(pulledSize.IsBelow(event.Field("HeaderSize")))))
		// A raw socket gets a clone of an echo reply, and ping_rcv then finds no socket for the original. Pulling a header from a
		// page clears the flag, so only a linear buffer shows that there was no clone.
		isEchoReply := bpf.Any(bpf.All(protocol.Is(unix.IPPROTO_ICMP), icmpType.Is(echoReplyType)), bpf.All(protocol.Is(unix.IPPROTO_ICMPV6), icmpType.Is(echoReplyTypeV6)))
		a.JumpIf(end, bpf.Not(isEchoReply), reason.DiffersFrom(bpf.Constant(k.findReason("NO_SOCKET"))))
		a.JumpIf(notLost, a.hasFlag(buffer, k.flags.isCloned), getBufferField[uint32](k.pagedLength).IsNot(0))
	})
}

// isGroupPacket reports whether event describes multicast or a broadcast. That of a subnet shows only in its Ethernet address.
func isGroupPacket(event bpf.Memory) bpf.Condition {
	first, addresses := bpf.As[uint8](event.Field("Destination"), addressWordOffset), event.Field("HardwareAddresses")
	isBroadcastFrame := bpf.As[uint16](addresses, 0).And(bpf.As[uint16](addresses, 2)).And(bpf.As[uint16](addresses, 4)).Is(0xFFFF)
	return bpf.Any(bpf.All(event.Field("Version").Is(4), bpf.Any(first.Mask(0xF0).Is(0xE0), first.Is(0xFF), isBroadcastFrame)),
		bpf.All(event.Field("Version").Is(6), bpf.As[uint8](event.Field("Destination"), 0).Is(0xFF)))
}
