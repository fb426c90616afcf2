package wiretap

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
)

const (
	// maxOptionCount is the position of the last Geneve option that can be a mark: options take at most 252 bytes.
	maxOptionCount = (252 - mark.Size) / optionHeaderSize
	// maxFilterNetworkCount keeps two filters within net.core.optmem_max, which is 20,480 bytes before Linux 6.9. While
	// it replaces a filter, the kernel charges both, at 8 bytes for each network.
	maxFilterNetworkCount = 512
	// maxFilterPairCount does the same for pairs of addresses, whose values and further instructions take more space.
	maxFilterPairCount = 256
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
	filter := slices.Concat(selectGeneve(), addOptionsSize(), Filter{bpf.StoreScratch{Src: bpf.RegA}})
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

// SelectScopes returns a filter that selects at least the Geneve packets of scopes. Beyond a limit it selects their whole
// networks, and then all.
func SelectScopes(scopes []agent.FingerprintScope) Filter {
	const networkWord, sourceWord = 0, 1 // The indexes of scratch words.
	const innerIPOffset = udpHeaderSize + geneveHeaderSize + ethernetHeaderSize
	var networks, pairKeys []uint32
	for _, scope := range scopes {
		if scope.IsWholeNetwork() || len(scopes) > maxFilterPairCount {
			networks = append(networks, scope.Network)
		} else {
			pairKeys = append(pairKeys, getLastWord(scope.LowAddress)*getLastWord(scope.HighAddress)+scope.Network)
		}
	}
	slices.Sort(networks)
	filter := slices.Concat(selectGeneve(), Filter{bpf.LoadIndirect{Off: udpHeaderSize + 4, Size: 4}, bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 8}},
		acceptValues(slices.Compact(networks), maxFilterNetworkCount))
	if len(pairKeys) == 0 {
		return append(filter, reject)
	}
	return slices.Concat(filter, Filter{bpf.StoreScratch{Src: bpf.RegA, N: networkWord}}, addOptionsSize(), Filter{
		bpf.TAX{},
		bpf.LoadIndirect{Off: innerIPOffset - 2, Size: 2},
		bpf.JumpIf{Val: etherTypeVLAN, SkipFalse: 1},
		accept,

		bpf.JumpIf{Val: etherTypeIPv4, SkipFalse: 4},
		bpf.LoadIndirect{Off: innerIPOffset + 12, Size: 4},
		bpf.StoreScratch{Src: bpf.RegA, N: sourceWord},
		bpf.LoadIndirect{Off: innerIPOffset + 16, Size: 4},
		bpf.Jump{Skip: 3},

		bpf.LoadIndirect{Off: innerIPOffset + 20, Size: 4},
		bpf.StoreScratch{Src: bpf.RegA, N: sourceWord},
		bpf.LoadIndirect{Off: innerIPOffset + 36, Size: 4},

		bpf.LoadScratch{Dst: bpf.RegX, N: sourceWord},
		bpf.ALUOpX{Op: bpf.ALUOpMul},
		bpf.LoadScratch{Dst: bpf.RegX, N: networkWord},
		bpf.ALUOpX{Op: bpf.ALUOpAdd},
	}, acceptValues(pairKeys, maxFilterPairCount), Filter{reject})
}

func getLastWord(address netip.Addr) uint32 {
	bytes := address.As16()
	return binary.BigEndian.Uint32(bytes[12:])
}

// addOptionsSize sets register A to X, the offset of the UDP header, plus the size of the Geneve options.
func addOptionsSize() Filter {
	return Filter{
		bpf.LoadIndirect{Off: udpHeaderSize, Size: 1},
		bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: 0x3F},
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftLeft, Val: 2},
		bpf.ALUOpX{Op: bpf.ALUOpAdd},
	}
}

// SelectInterfaces returns a filter that selects at least the frames that the interfaces with sendingIndexes send, and
// those that the ones with receivingIndexes receive.
func SelectInterfaces(sendingIndexes, receivingIndexes []uint32) Filter {
	selectIndexes := func(indexes []uint32) Filter {
		return slices.Concat(Filter{bpf.LoadExtension{Num: bpf.ExtInterfaceIndex}}, acceptValues(indexes, maxFilterNetworkCount/2), Filter{reject})
	}
	sent := selectIndexes(sendingIndexes)
	return slices.Concat(Filter{bpf.LoadExtension{Num: bpf.ExtType}, bpf.JumpIf{Val: unix.PACKET_OUTGOING, SkipTrue: 1}, bpf.Jump{Skip: uint32(len(sent))}},
		sent, selectIndexes(receivingIndexes))
}

// acceptValues accepts a packet if register A has one of values, or if there are more than maxCount of them. Otherwise the
// filter continues.
func acceptValues(values []uint32, maxCount int) (filter Filter) {
	if len(values) > maxCount {
		return Filter{accept}
	}
	for group := range slices.Chunk(values, maxGroupSize) {
		for index, value := range group {
			filter = append(filter, bpf.JumpIf{Val: value, SkipTrue: uint8(len(group) - index)})
		}
		filter = append(filter, bpf.Jump{Skip: 1}, accept)
	}
	return filter
}
