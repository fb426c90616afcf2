package wiretap

import (
	"slices"

	"golang.org/x/net/bpf"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
)

const (
	// maxOptionCount is the position of the last Geneve option that can be a mark: options take at most 252 bytes.
	maxOptionCount = (252 - mark.Size) / optionHeaderSize
	// maxFilterNetworkCount keeps two filters within net.core.optmem_max, which is 20,480 bytes before Linux 6.9. While
	// it replaces a filter, the kernel charges both, at 8 bytes for each network.
	maxFilterNetworkCount = 512
	// maxGroupSize comparisons can share one accept instruction, because a conditional jump skips at most 255.
	maxGroupSize = 255
)

var (
	accept = bpf.RetConstant{Val: snapshotLength}
	reject = bpf.RetConstant{}
)

// Filter is a classic BPF program for Ethernet frames.
type Filter []bpf.Instruction

// selectGeneve rejects all but Geneve packets, and leaves the offset of the UDP header in register X.
func selectGeneve() Filter {
	return Filter{
		bpf.LoadConstant{Dst: bpf.RegX, Val: ethernetHeaderSize},
		bpf.LoadAbsolute{Off: ethernetHeaderSize - 2, Size: 2},
		bpf.JumpIf{Val: etherTypeVLAN, SkipFalse: 2},
		bpf.LoadConstant{Dst: bpf.RegX, Val: ethernetHeaderSize + vlanTagSize},
		bpf.LoadAbsolute{Off: ethernetHeaderSize + vlanTagSize - 2, Size: 2},

		bpf.JumpIf{Val: etherTypeIPv6, SkipFalse: 4},
		bpf.LoadIndirect{Off: 6, Size: 1},
		bpf.JumpIf{Val: uint32(flow.UDP), SkipFalse: 5},
		bpf.LoadConstant{Dst: bpf.RegA, Val: ipv6HeaderSize},
		bpf.Jump{Skip: 7},

		bpf.JumpIf{Val: etherTypeIPv4, SkipFalse: 2},
		bpf.LoadIndirect{Off: 9, Size: 1},
		bpf.JumpIf{Val: uint32(flow.UDP), SkipTrue: 1},
		reject,
		bpf.LoadIndirect{Size: 1},
		bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: 0x0F},
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftLeft, Val: 2},

		bpf.ALUOpX{Op: bpf.ALUOpAdd},
		bpf.TAX{},
		bpf.LoadIndirect{Off: 2, Size: 2},
		bpf.JumpIf{Val: GenevePort, SkipTrue: 1},
		reject,
	}
}

// SelectMarks returns the filter for Geneve packets that have the mark's option, at any position.
func SelectMarks() Filter {
	const firstOptionOffset = udpHeaderSize + geneveHeaderSize
	// Scratch word 0 is the value that X has after the last option.
	filter := append(selectGeneve(),
		bpf.LoadIndirect{Off: udpHeaderSize, Size: 1},
		bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: 0x3F},
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftLeft, Val: 2},
		bpf.ALUOpX{Op: bpf.ALUOpAdd},
		bpf.StoreScratch{Src: bpf.RegA})
	for range maxOptionCount {
		filter = append(filter,
			bpf.LoadScratch{Dst: bpf.RegA},
			bpf.JumpIfX{Cond: bpf.JumpGreaterThan, SkipTrue: 1},
			reject,
			bpf.LoadIndirect{Off: firstOptionOffset, Size: 4},
			bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 8},
			bpf.JumpIf{Val: mark.OptionClass<<8 | mark.OptionType, SkipFalse: 1},
			accept,
			bpf.LoadIndirect{Off: firstOptionOffset + 3, Size: 1},
			bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: 0x1F},
			bpf.ALUOpConstant{Op: bpf.ALUOpShiftLeft, Val: 2},
			bpf.ALUOpConstant{Op: bpf.ALUOpAdd, Val: optionHeaderSize},
			bpf.ALUOpX{Op: bpf.ALUOpAdd},
			bpf.TAX{})
	}
	return append(filter, reject)
}

// SelectNetworks returns a filter that selects at least the Geneve packets of networks.
func SelectNetworks(networks []uint32) Filter {
	if len(networks) > maxFilterNetworkCount {
		return append(selectGeneve(), accept)
	}
	filter := append(selectGeneve(), bpf.LoadIndirect{Off: udpHeaderSize + 4, Size: 4}, bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 8})
	for group := range slices.Chunk(networks, maxGroupSize) {
		for index, network := range group {
			filter = append(filter, bpf.JumpIf{Val: network, SkipTrue: uint8(len(group) - index)})
		}
		filter = append(filter, bpf.Jump{Skip: 1}, accept)
	}
	return append(filter, reject)
}
