package hooks

import (
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/fingerprint"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

const (
	tcpHeaderSize       = 20
	tcpDataOffsetOffset = 12
	// tcpDataFlag is set in the last hashed word of a TCP segment that has data.
	tcpDataFlag = 1 << 8
)

// mixWord is one step of the hash function of package fingerprint. As one expression, a hash keeps its state in a register.
func mixWord(state bpf.Value, word bpf.Operand) bpf.Value {
	return state.Xor(word).Multiply(bpf.Constant(uint64(fingerprint.Multiplier))).XorShiftRight(32)
}

// mixBytes mixes each of fields, which are aligned to 8 bytes, into state as little-endian words.
func mixBytes(state bpf.Value, fields ...bpf.Memory) bpf.Value {
	for _, field := range fields {
		for _, word := range field.ListWords() {
			state = mixWord(state, word.LittleEndian())
		}
	}
	return state
}

// setFingerprint sets the Fingerprint of event, which p has parsed last and whose packets are counted, to the result of
// fingerprint.Compute. It leaves 0 if the bytes cannot be read, and for an offloaded buffer that is not TCP.
func (a assembler) setFingerprint(p *parser, event bpf.Memory) {
	a.Block(func(unknown bpf.Label) {
		protocol := event.Field("Protocol")
		a.JumpIf(unknown, bpf.All(isOffloaded(event), protocol.IsNot(unix.IPPROTO_TCP)))
		hashed, lastWord, sequence := bpf.DeclareZero[[fingerprint.PayloadSize]byte](a.Builder), a.Save(event.Field("Identification").BigEndian()), a.Save(bpf.Constant(0))
		a.If(event.Field("Version").Is(4), func() { a.Set(lastWord, event.Field("Identification").SwapBigEndian(2)) })
		a.Set(lastWord, lastWord.ShiftLeft(32).Or(event.Field("FragmentOffset").ShiftLeft(16)).Or(protocol))
		payloadSize := event.Field("Size").Subtract(event.Field("NetworkHeaderSize"))
		// readPayload reads at most maxSize bytes, and sets the bytes from firstOffset to endOffset to 0.
		readPayload := func(maxSize bpf.Value, firstOffset, endOffset int) {
			size := a.Save(payloadSize)
			a.If(size.IsAbove(maxSize), func() { a.Set(size, maxSize) })
			a.If(size.IsAbove(bpf.Constant(fingerprint.PayloadSize)), func() { a.Set(size, bpf.Constant(fingerprint.PayloadSize)) })
			// The mask shows the bounds to the verifier.
			a.If(size.IsNot(0), func() {
				p.readPrefix(hashed, size.Plus(-1).Mask(fingerprint.PayloadSize-1).Plus(1), unknown)
			})
			for offset := firstOffset; offset < endOffset; offset += 2 {
				a.Clear(bpf.As[uint16](hashed, offset))
			}
		}
		a.Block(func(end bpf.Label) {
			a.Block(func(opaque bpf.Label) {
				a.JumpIf(opaque, event.Field("FragmentOffset").IsNot(0), event.Field("FragmentLength").IsNot(0))
				handleProtocol := func(isProtocol bpf.Condition, checksumOffset, checksumSize int) {
					a.If(isProtocol, func() {
						readPayload(bpf.Constant(fingerprint.PayloadSize), checksumOffset, checksumOffset+checksumSize)
						a.Jump(end)
					})
				}
				handleProtocol(protocol.Is(unix.IPPROTO_UDP), 6, 2)
				handleProtocol(bpf.Any(protocol.Is(unix.IPPROTO_ICMP), protocol.Is(unix.IPPROTO_ICMPV6)), 2, 2)
				handleProtocol(protocol.Is(unix.IPPROTO_SCTP), 8, 4)
				a.JumpIf(opaque, protocol.IsNot(unix.IPPROTO_TCP), payloadSize.IsBelow(bpf.Constant(tcpHeaderSize)))
				headerSize := a.Save(event.Field("HeaderSize").Subtract(event.Field("NetworkHeaderSize")))
				a.If(headerSize.IsBelow(bpf.Constant(tcpHeaderSize)), func() { a.Set(headerSize, bpf.Constant(tcpHeaderSize)) })
				// The checksum and the urgent pointer, the sequence number and the flags are left out.
				readPayload(headerSize.Value, 16, 20)
				a.Set(sequence, bpf.As[uint32](hashed, 4).BigEndian())
				a.Clear(bpf.As[uint32](hashed, 4))
				sizeAndFlags := bpf.As[uint16](hashed, tcpDataOffsetOffset)
				a.SetBigEndian(sizeAndFlags, sizeAndFlags.BigEndian().Mask(0xF000))
				a.Set(lastWord, protocol)
				a.If(payloadSize.IsAbove(headerSize), func() { a.Set(lastWord, lastWord.Plus(tcpDataFlag)) })
				a.Jump(end)
			})
			readPayload(bpf.Constant(fingerprint.OpaquePayloadSize), 0, 0)
		})
		state := mixBytes(bpf.Constant(uint64(fingerprint.Multiplier)), event.Field("Source"), event.Field("Destination"), hashed)
		a.Set(event.Field("Fingerprint"), mixWord(mixWord(state, lastWord), bpf.Constant(0)).Add(sequence))
	})
}
