package hooks

import (
	"errors"
	"math"
	"net/netip"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

// The host must treat a marked packet as it treats its neighbours. With the mark's option, it would miss their cached flow in Open vSwitch,
// and the receive offload of the tunnel would let them overtake it. The probe filter therefore restores the packet that was sent without the mark.

const (
	udpLengthOffset, udpChecksumOffset = 4, 6
	ipv4ChecksumOffset                 = 10
	// maxMovedSize is a power of 2 above the size of the outer headers before the option.
	maxMovedSize = 512
)

// SetLocalAddresses replaces the addresses of the host. Only packets to those lose the mark's option. It also undoes AddForeignAddress
// for each. It is not safe for concurrent use with itself.
func (h *Hooks) SetLocalAddresses(isLocal map[netip.Addr]bool) (err error) {
	for address := range h.localAddresses {
		if !isLocal[address] {
			delete(h.localAddresses, address)
			err = errors.Join(err, h.tables.localAddresses.Delete(Address(address.As16())))
		}
	}
	for address := range isLocal {
		_ = h.tables.foreignAddresses.Delete(Address(address.As16())) // Most were never added.
		if !h.localAddresses[address] {
			if err := h.tables.localAddresses.Put(Address(address.As16()), uint32(1)); err != nil {
				return err
			}
			h.localAddresses[address] = true
		}
	}
	return err
}

// addToChecksum updates field, an Internet checksum, for words whose sum has fallen by decrease.
func (a assembler) addToChecksum(field bpf.Memory, decrease bpf.Value) {
	a.Block(func(bpf.Label) {
		sum := a.Save(field.BigEndian().Add(decrease))
		for range 2 {
			a.Set(sum, sum.Mask(math.MaxUint16).Add(sum.ShiftRight(16)))
		}
		a.SetBigEndian(field, sum.Value)
	})
}

// requireRemovableOption jumps to unrecognized unless event, which describes the outer headers, is a single, unfragmented packet for this
// host, whose headers up to optionOffset and that option are plain and in the linear part.
func (a assembler) requireRemovableOption(event, optionOffset bpf.Memory, unrecognized bpf.Label) {
	a.Block(func(bpf.Label) {
		networkHeaderSize := event.Field("NetworkHeaderSize")
		isPlain := bpf.Any(bpf.All(event.Field("Version").Is(4), networkHeaderSize.Is(ipv4HeaderSize)), bpf.All(event.Field("Version").Is(6), networkHeaderSize.Is(ipv6HeaderSize)))
		a.JumpIf(unrecognized, bpf.Not(isPlain), event.Field("OuterHeaderOffset").IsNot(ethernetHeaderSize), bpf.SocketBuffer("SegmentationSize").IsNot(0),
			event.Field("FragmentOffset").Or(event.Field("FragmentLength")).IsNot(0), event.Field("Size").Plus(ethernetHeaderSize).DiffersFrom(bpf.SocketBuffer("Length")),
			event.Field("Sequence").SwapBigEndian(2).Add(networkHeaderSize).DiffersFrom(event.Field("Size")),
			optionOffset.Plus(markOptionSize).IsAbove(bpf.SocketBuffer("DataEnd").Subtract(bpf.SocketBuffer("Data"))))
		a.requireLocalAddress(event.Field("OuterDestination"), unrecognized)
		a.requireLocalDelivery(event, unrecognized)
		// A virtual NIC may pass on a packet whose outer checksum is still to be computed. No helper moves the position of that.
		udpOffset := readKernel[uint16](a, bpf.Context(), a.kernel.networkHeader).Add(networkHeaderSize)
		a.JumpIf(unrecognized, bpf.All(readKernel[uint16](a, bpf.Context(), a.kernel.checksumStart).Equals(udpOffset),
			readKernel[uint16](a, bpf.Context(), a.kernel.checksumOffset).Is(udpChecksumOffset)))
	})
}

// removeMarkOption removes the option at optionOffset from the packet of event, which describes its outer headers. It leaves any packet
// as it is that requireRemovableOption refuses.
func (a assembler) removeMarkOption(p *parser, event, optionOffset bpf.Memory) {
	a.Block(func(end bpf.Label) {
		a.requireRemovableOption(event, optionOffset, end)
		option := bpf.Declare[[markOptionSize / 2]uint16](a.Builder)
		p.read(option, optionOffset.Value)
		// The UDP length counts in the header and in the pseudo-header, and the first byte of the Geneve header counts words of options.
		decrease := bpf.Constant(2*markOptionSize + markOptionSize/4<<8)
		for offset := 0; offset < markOptionSize; offset += 2 {
			decrease = decrease.Add(bpf.As[uint16](option, offset).BigEndian())
		}
		// The mask shows the bounds to the verifier.
		headers, size := bpf.LookupNumber[optionBuffer](a.Builder, a.tables.options, bpf.Constant(0), end), optionOffset.Plus(-ethernetHeaderSize-1).Mask(maxMovedSize-1).Plus(1)
		a.JumpIf(end, a.Call(asm.FnSkbLoadBytes, bpf.Context(), bpf.Constant(ethernetHeaderSize), headers.Address(), size).IsNot(0))
		shorten := func(length bpf.Memory, udpOffset int) {
			for _, field := range []bpf.Memory{length, bpf.As[uint16](headers, udpOffset+udpLengthOffset)} {
				a.SetBigEndian(field, field.BigEndian().Plus(-markOptionSize))
			}
			wordCount, checksum := bpf.As[uint8](headers, udpOffset+udpHeaderSize), bpf.As[uint16](headers, udpOffset+udpChecksumOffset)
			a.Set(wordCount, wordCount.Plus(-markOptionSize/4))
			a.If(checksum.IsNot(0), func() { a.addToChecksum(checksum, decrease) })
		}
		a.IfElse(event.Field("Version").Is(4), func() {
			shorten(bpf.As[ipv4Header](headers, 0).Field("Size"), ipv4HeaderSize)
			a.addToChecksum(bpf.As[uint16](headers, ipv4ChecksumOffset), bpf.Constant(markOptionSize))
		}, func() { shorten(bpf.As[ipv6Header](headers, 0).Field("PayloadSize"), ipv6HeaderSize) })
		// This changes nothing if it fails, and otherwise leaves the headers linear and unshared, so that the write cannot fail.
		a.JumpIf(end, a.Call(asm.FnSkbAdjustRoom, bpf.Context(), bpf.Constant(-markOptionSize), bpf.Constant(unix.BPF_ADJ_ROOM_MAC), bpf.Constant(unix.BPF_F_ADJ_ROOM_NO_CSUM_RESET)).IsNot(0))
		a.Run(asm.FnSkbStoreBytes, bpf.Context(), bpf.Constant(ethernetHeaderSize), headers.Address(), size, bpf.Constant(unix.BPF_F_RECOMPUTE_CSUM))
	})
}
