package hooks

import "github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"

// buildPlainTunnelIngress is the program for packets from a VXLAN interface, after receive offload.
func (a assembler) buildPlainTunnelIngress() {
	a.restoreSlot()
	a.countUnseenCompactMark(bpf.Constant(0))
	a.Return(bpf.Continue)
}

// buildTunnelIngress is buildPlainTunnelIngress for a Geneve interface. It also reports a packet with the mark's option that
// no Underlay has seen.
//
// No ingress program may write tunnel metadata. bpf_skb_set_tunnel_opt sets the option flags of every tunnel type, and Open
// vSwitch drops a packet with such metadata unless it has a cached flow.
func (a assembler) buildTunnelIngress() {
	a.restoreSlot()
	a.Block(func(done bpf.Label) {
		a.JumpIf(done, a.isFollowed(a.getSocketMark()))
		options, size := a.readTunnelOptions(done)
		a.If(size.IsNegative(), func() { a.Clear(size) })
		a.countUnseenCompactMark(size.Value)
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
		a.Copy(event.Field("Mark"), bpf.At[encodedMark](a.Save(getOption(optionOffset.Value)), optionHeaderSize))
		a.setTime(event)
		a.reportEvent(event, Decapsulated)
	})
	a.Return(bpf.Continue)
}
