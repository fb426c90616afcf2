package agent

import (
	"math"
	"math/bits"
	"net/netip"
	"unsafe"

	"github.com/curiocloud/hoptrace/flow"
)

const firstMixConstant, secondMixConstant = 0xA0761D6478BD642F, 0xE7037ED1A0B428DB

// shape is the set of tuple fields that a selector gives exactly, as a mask for each. A lookup hashes the packet once
// for each shape in use.
type shape struct {
	source, destination, ports, protocol uint64
	// salt tells a field of 0 from a field that is left out.
	salt uint64
}

// exactShape has every field of a tuple.
var exactShape = shape{source: math.MaxUint64, destination: math.MaxUint64, ports: math.MaxUint64, protocol: math.MaxUint8, salt: firstMixConstant}

func findShape(selector *flow.Selector) shape {
	exact := shape{ports: math.MaxUint32 << 16}
	if selector.Source.IsSingleIP() {
		exact.source = math.MaxUint64
	}
	if selector.Destination.IsSingleIP() {
		exact.destination = math.MaxUint64
	}
	if selector.SourcePort != 0 {
		exact.ports |= math.MaxUint16
	}
	if selector.DestinationPort != 0 {
		exact.ports |= math.MaxUint16 << 48
	}
	exact.salt = mixBits(exact.source<<32^exact.destination>>32, exact.ports) | 1
	if selector.IsAnyProtocol {
		exact.salt ^= secondMixConstant &^ 1
	} else {
		exact.protocol = math.MaxUint8
	}
	return exact
}

// flowKey is a hash of a shape, a port or a network, a protocol and the exact fields of a tuple. It is never 0.
type flowKey uint64

// keyInput is the part of a flowKey that all shapes share.
type keyInput struct{ source, destination, ports, protocol uint64 }

// packPorts keeps the two ports apart: one load of both, which a parser has just stored singly, stalls for 10 ns.
func packPorts(scope uint32, tuple *flow.Tuple) uint64 {
	return uint64(tuple.DestinationPort)<<48 | uint64(scope)<<16 | uint64(tuple.SourcePort)
}

// makeKeyInput puts IPv4 addresses into different halves of a word, so that they need no hash of their own.
func makeKeyInput(scope uint32, tuple *flow.Tuple) keyInput {
	if tuple.Source.Is4() {
		return keyInput{getWords(&tuple.Source)[1] << 32, uint64(uint32(getWords(&tuple.Destination)[1])), packPorts(scope, tuple), uint64(tuple.Protocol)}
	}
	source, destination := getWords(&tuple.Source), getWords(&tuple.Destination)
	return keyInput{mixBits(source[0], source[1]), bits.RotateLeft64(mixBits(destination[0], destination[1]), 1), packPorts(scope, tuple), uint64(tuple.Protocol)}
}

// computeKey multiplies twice: after one product the filter passed 12% of other flows at consecutive ports. The
// addresses that make the first product 0 have a multicast source.
func (s *shape) computeKey(input keyInput) flowKey {
	high, low := bits.Mul64(input.ports&s.ports^firstMixConstant, input.source&s.source^input.destination&s.destination^secondMixConstant)
	high, low = bits.Mul64(high^low^input.protocol&s.protocol, s.salt)
	return flowKey(high^low) | 1
}

// getFilterBits uses the high bits of k, because the low bits choose its slot.
func (k flowKey) getFilterBits() uint64 { return 1<<(k>>58) | 1<<(k>>52&63) | 1<<(k>>46&63) }

// getWords returns the two words with which a netip.Addr begins. As4 takes 20 more instructions, and the array that
// As16 returns stalls store forwarding for about 10 ns. TestKeyDependsOnEveryBit checks the layout.
func getWords(address *netip.Addr) *[2]uint64 { return (*[2]uint64)(unsafe.Pointer(address)) }

// mixBits returns a pseudo-random value that depends on both arguments.
func mixBits(first, second uint64) uint64 {
	high, low := bits.Mul64(first^firstMixConstant, second^secondMixConstant)
	return high ^ low
}
