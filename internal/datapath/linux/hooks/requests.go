package hooks

import (
	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/mark"
)

// A guest answers before the agent has read the event of a request. The programs therefore keep the table of requests.

// compactRequestLifetime is how long a request with a compact mark, whose tag is unknown, counts for every sampler at its port.
// One that has matched an answer keeps it.
const compactRequestLifetime = mark.CompactKeyLifetime

// The types of echo messages in ICMP and ICMPv6.
const (
	echoRequestType, echoRequestTypeV6 = 8, 128
	echoReplyType, echoReplyTypeV6     = 0, 129
)

// addRequest stores the requestKey of the answers to event, a marked packet on its way to a port.
func (a assembler) addRequest(event bpf.Memory) {
	a.If(event.Field("FragmentOffset").Is(0), func() {
		key := a.makeRequestKey(event, bpf.As[[mark.TagSize]byte](event.Field("Mark"), mark.TagOffset), hasICMPType(event, echoReplyType, echoReplyTypeV6))
		a.storeRequest(key, event.Field("Time"))
	})
}

func (a assembler) storeRequest(key, requestTime bpf.Memory) {
	a.Run(asm.FnMapUpdateElem, bpf.Map(a.tables.requests), key.Address(), requestTime.Address(), bpf.Constant(uint64(ebpf.UpdateAny)))
}

// requireRequest jumps to missing if the sampler matched requires a request, and event, a packet from a port, answers none.
func (a assembler) requireRequest(event, matched bpf.Memory, missing bpf.Label) {
	a.Block(func(done bpf.Label) {
		a.JumpIf(done, matched.Field("RequestState").Is(0))
		a.Block(func(absent bpf.Label) {
			key := a.makeRequestKey(event, matched.Field("TagField"), hasICMPType(event, echoRequestType, echoRequestTypeV6))
			a.Block(func(untagged bpf.Label) {
				bpf.Lookup[uint64](a.Builder, a.tables.requests, key, untagged)
				a.Jump(done)
			})
			a.Clear(key.Field("TagField"))
			requestTime := a.Save(bpf.Lookup[uint64](a.Builder, a.tables.requests, key, absent))
			a.JumpIf(absent, a.Call(asm.FnKtimeGetNs).IsAbove(requestTime.Add(bpf.Constant(compactRequestLifetime))))
			a.Copy(key.Field("TagField"), matched.Field("TagField"))
			a.storeRequest(key, requestTime)
			a.Jump(done)
		})
		// An ICMP message without a request is an error or another ping, whenever it comes.
		protocol := event.Field("Protocol")
		a.JumpIf(missing, protocol.Is(unix.IPPROTO_ICMP), protocol.Is(unix.IPPROTO_ICMPV6))
		a.Set(matched.Field("RequestState"), bpf.Constant(requestMissed))
		a.Jump(missing)
	})
}

func (a assembler) makeRequestKey(event, tagField bpf.Memory, isEchoRequest bpf.Condition) bpf.Memory {
	key := bpf.DeclareZero[requestKey](a.Builder)
	a.Copy(key.Field("TagField"), tagField)
	a.Set(key.Field("PortIndex"), event.Field("PortIndex"))
	a.Set(key.Field("EchoIdentifier"), event.Field("EchoIdentifier"))
	a.If(isEchoRequest, func() { a.Set(key.Field("IsEchoRequest"), bpf.Constant(1)) })
	return key
}

func hasICMPType(event bpf.Memory, typeV4, typeV6 int32) bpf.Condition {
	protocol, icmpType := event.Field("Protocol"), bpf.As[uint8](event.Field("ICMPType"), 0)
	return bpf.Any(bpf.All(protocol.Is(unix.IPPROTO_ICMP), icmpType.Is(typeV4)), bpf.All(protocol.Is(unix.IPPROTO_ICMPV6), icmpType.Is(typeV6)))
}
