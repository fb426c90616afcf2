package linuxhost

import (
	"errors"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
)

// Not every kernel has a Geneve driver, so a host uses its VXLAN driver on Geneve's port, and three tc programs translate
// between the two headers. They stand in for the driver: they pass any option on, and know nothing of marks.

const (
	// filterPriority follows that of the agent's probe filter, which reads the options.
	filterPriority = 100
	optionsSize    = 20
	// The first word of each tunnel header. That of Geneve lacks the length of its options.
	vxlanWord, geneveWord = 0x08000000, 0x00006558
	networkHeaderOffset   = packet.EthernetHeaderSize
	// roomOffset is where the kernel adds and removes bytes.
	roomOffset = networkHeaderOffset + 20
)

// outerHeaders are IPv4, UDP, and Geneve or VXLAN.
type outerHeaders struct {
	_, Size      uint16
	_            uint32
	_, Protocol  uint8
	Checksum     uint16
	_            [2]uint32
	_, Port      uint16
	UDPSize      uint16
	UDPChecksum  uint16
	Word, Tenant uint32
}

// readOuterHeaders jumps to done unless the packet is for Geneve's port.
func readOuterHeaders(b *bpf.Builder, done bpf.Label) bpf.Memory {
	headers := bpf.Declare[outerHeaders](b)
	b.JumpIf(done, b.Call(asm.FnSkbLoadBytes, bpf.Context(), bpf.Constant(networkHeaderOffset), headers.Address(), bpf.Constant(headers.Size())).IsNot(0),
		bpf.As[uint8](headers, 0).IsNot(0x45), headers.Field("Protocol").IsNot(unix.IPPROTO_UDP), headers.Field("Port").BigEndian().IsNot(packet.GenevePort))
	return headers
}

// resize adds change to the size of the packet and to the sizes in headers.
func resize(b *bpf.Builder, headers bpf.Memory, change bpf.Value) {
	b.Run(asm.FnSkbAdjustRoom, bpf.Context(), change, bpf.Constant(unix.BPF_ADJ_ROOM_NET), bpf.Constant(0))
	for _, name := range []string{"Size", "UDPSize"} {
		b.SetBigEndian(headers.Field(name), headers.Field(name).BigEndian().Add(change))
	}
	b.Clear(headers.Field("Checksum"))
	sum := b.Call(asm.FnCsumDiff, bpf.Constant(0), bpf.Constant(0), headers.Address(), bpf.Constant(roomOffset-networkHeaderOffset), bpf.Constant(0))
	for range 2 {
		b.Set(sum, sum.Mask(0xFFFF).Add(sum.Mask(0xFFFF0000).ShiftRight(16)))
	}
	b.Set(headers.Field("Checksum"), sum.Xor(bpf.Constant(0xFFFF)))
}

func writeBytes(b *bpf.Builder, offset int, source bpf.Memory) {
	b.Run(asm.FnSkbStoreBytes, bpf.Context(), bpf.Constant(offset), source.Address(), bpf.Constant(source.Size()), bpf.Constant(0))
}

func getPacketKey() bpf.Value {
	return bpf.SocketBuffer("TCIndex").ShiftLeft(32).Or(bpf.SocketBuffer("Mark"))
}

// buildOptionSaver keeps the options of the tunnel metadata, which the VXLAN driver ignores, under the packet's key.
func buildOptionSaver(b *bpf.Builder, savedOptions *ebpf.Map) {
	options, key := bpf.Declare[[optionsSize]byte](b), bpf.Declare[uint64](b)
	b.Set(key, getPacketKey())
	b.If(b.Call(asm.FnSkbGetTunnelOpt, bpf.Context(), options.Address(), bpf.Constant(optionsSize)).Is(optionsSize), func() {
		b.Run(asm.FnMapUpdateElem, bpf.Map(savedOptions), key.Address(), options.Address(), bpf.Constant(uint64(ebpf.UpdateAny)))
	})
	b.Return(bpf.Continue)
}

// buildEncoder turns VXLAN into Geneve.
func buildEncoder(b *bpf.Builder, savedOptions *ebpf.Map) {
	b.Block(func(done bpf.Label) {
		headers := readOuterHeaders(b, done)
		b.SetBigEndian(headers.Field("Word"), bpf.Constant(geneveWord))
		b.Block(func(plain bpf.Label) {
			key := bpf.Declare[uint64](b)
			b.Set(key, getPacketKey())
			options := bpf.Lookup[[optionsSize]byte](b, savedOptions, key, plain)
			resize(b, headers, bpf.Constant(optionsSize))
			b.SetBigEndian(headers.Field("Word"), bpf.Constant(optionsSize/4<<24|geneveWord))
			writeBytes(b, networkHeaderOffset+headers.Size(), options)
			b.Run(asm.FnMapDeleteElem, bpf.Map(savedOptions), key.Address())
		})
		writeBytes(b, networkHeaderOffset, headers)
	})
	b.Return(bpf.Continue)
}

// buildDecoder turns Geneve into VXLAN, and puts the network identifier into the low bits of skb->mark.
func buildDecoder(b *bpf.Builder, _ *ebpf.Map) {
	b.Block(func(done bpf.Label) {
		headers := readOuterHeaders(b, done)
		// The Geneve driver discards any protocol type but Ethernet.
		b.If(headers.Field("Word").BigEndian().Mask(0xFFFF).IsNot(geneveWord), func() { b.Return(bpf.Discard) })
		size := headers.Field("Word").BigEndian().ShiftRight(24).Mask(0x3F).ShiftLeft(2)
		b.If(size.IsNot(0), func() { resize(b, headers, bpf.Constant(0).Subtract(b.Save(size))) })
		b.SetBigEndian(headers.Field("Word"), bpf.Constant(vxlanWord))
		b.Clear(headers.Field("UDPChecksum"))
		writeBytes(b, networkHeaderOffset, headers)
		// The VXLAN driver discards a frame from its own address, and all hosts have the same.
		const sourceAddressEnd = 11
		lastByte := bpf.DeclareZero[uint8](b)
		writeBytes(b, networkHeaderOffset+headers.Size()+sourceAddressEnd, lastByte)
		b.Set(bpf.SocketBuffer("Mark"), bpf.SocketBuffer("Mark").Or(headers.Field("Tenant").BigEndian().ShiftRight(8).Mask(NetworkMask)))
	})
	b.Return(bpf.Continue)
}

// attachGenevePrograms runs in the host's namespace. The encoder must precede the agent's program, so it uses tcx and
// lasts as long as the result. The others must follow, so they are filters, which last as long as the namespace.
func attachGenevePrograms(tunnelIndex, underlayIndex int) (encoder link.Link, err error) {
	savedOptions, err := ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.Hash, KeySize: 8, ValueSize: optionsSize, MaxEntries: 1 << 14})
	if err != nil {
		return nil, err
	}
	defer savedOptions.Close()
	var programs []*ebpf.Program
	for _, build := range []func(*bpf.Builder, *ebpf.Map){buildOptionSaver, buildDecoder, buildEncoder} {
		program, err := bpf.LoadProgram(ebpf.ProgramSpec{Name: "lab_geneve", Type: ebpf.SchedCLS}, func(b *bpf.Builder) { build(b, savedOptions) })
		if err != nil {
			return nil, err
		}
		defer program.Close()
		programs = append(programs, program)
	}
	options := bpf.FilterOptions{Name: "lab-geneve", Priorities: []uint16{filterPriority}}
	_, saverError := bpf.AttachFilter(programs[0], tunnelIndex, bpf.Egress, options)
	_, decoderError := bpf.AttachFilter(programs[1], underlayIndex, bpf.Ingress, options)
	if err := errors.Join(saverError, decoderError); err != nil {
		return nil, err
	}
	return link.AttachTCX(link.TCXOptions{Interface: underlayIndex, Program: programs[2], Attach: ebpf.AttachTCXEgress})
}
