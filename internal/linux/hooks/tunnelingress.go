package hooks

import (
	"github.com/cilium/ebpf/asm"

	"github.com/curiocloud/hoptrace/internal/linux/bpf"
)

// buildTunnelIngress is the program for packets from a Geneve interface, after receive offload. With reportsUnseen it
// reports a marked packet that no Underlay has seen.
//
// With removesMark it takes the mark's option out of the tunnel metadata. The flows in the kernel's Open vSwitch
// match the size of the options, so a marked packet would need a flow of its own, and be dropped while ovs-vswitchd cannot
// install one. Other datapaths keep their metadata, because routing rules ignore the tunnel ID of a copy.
func (a assembler) buildTunnelIngress(reportsUnseen, removesMark bool) {
	a.Block(func(done bpf.Label) {
		options, size := a.readTunnelOptions(done)
		a.JumpIf(done, size.IsBelow(bpf.Constant(markOptionSize)), size.IsAbove(bpf.Constant(maxOptionsSize)))
		event := bpf.DeclareZero[Event](a.Builder)
		// The offsets are 4 more than those in options, because findMarkOption leaves 0 if there is no mark.
		getOption := func(offset bpf.Value) bpf.Value {
			return options.Address().Add(offset.Plus(-optionHeaderSize).Mask(0xFC))
		}
		p := &parser{Builder: a.Builder, offset: a.Save(bpf.Constant(optionHeaderSize)), read: func(target bpf.Memory, offset bpf.Value) {
			a.Copy(target, bpf.At[uint32](getOption(offset), 0))
		}}
		optionOffset := a.Save(bpf.Constant(0))
		p.findMarkOption(optionOffset, a.Save(size.Plus(optionHeaderSize)))
		a.JumpIf(done, optionOffset.Is(0))
		option := a.Save(getOption(optionOffset.Value))
		if reportsUnseen {
			a.If(bpf.Not(a.isFollowed(a.getSocketMark())), func() {
				a.Copy(event.Field("Mark"), bpf.At[encodedMark](option, optionHeaderSize))
				a.setTime(event)
				a.reportEvent(event, Decapsulated)
			})
		}
		if !removesMark {
			return
		}
		type laterOptions [maxOptionsSize - markOptionSize]byte
		a.Copy(bpf.At[laterOptions](option, 0), bpf.At[laterOptions](option, markOptionSize))
		key, family := a.readTunnelKey(event.Field("Peer"), done)
		a.writeTunnelKey(key, family, a.Save(key.Field("Flags").BigEndian()), done)
		a.Set(size, size.Plus(-markOptionSize).Mask(0xFC))
		a.JumpIf(done, size.Is(0))
		a.Run(asm.FnSkbSetTunnelOpt, bpf.Context(), options.Address(), size.Plus(-1).Mask(0xFF).Plus(1))
	})
	a.Return(bpf.Continue)
}
