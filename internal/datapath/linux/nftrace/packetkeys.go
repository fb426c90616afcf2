package nftrace

import (
	"math/bits"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// maxSpelledCount bounds the packets whose slots a Monitor knows by their trace IDs.
const maxSpelledCount = 1 << 14

// PacketKey identifies the last packet with a slot.
type PacketKey struct {
	Carrier Carrier
	// SocketMark is the slot as the masked skb->mark would have it.
	SocketMark uint32
}

// identifyPacket returns the key of the packet of a trace message, and whether that packet enters the ruleset with it. The kernel
// gives a packet another trace ID when it is copied or its flow hash changes, and a Priority key is then lost.
func (m *Monitor) identifyPacket(data []byte, socketMark uint32, rule Rule, targetChain string) (key PacketKey, isStart bool) {
	traceID := uint32(decodeNumber(parseAttributes(data[messageHeaderSize:])[unix.NFTA_TRACE_ID]))
	key, isSpelled := m.spelledKeys[traceID]
	if rule.table == ownTableName && targetChain != "" {
		if number, isBit := strings.CutPrefix(targetChain, bitChainPrefix); isBit && isSpelled {
			bit, _ := strconv.Atoi(number) // The chain is one of formatChains.
			key.SocketMark |= 1 << (uint8(bit) + uint8(bits.TrailingZeros32(m.socketMarkMask)))
		} else if targetChain == endChainName && isSpelled {
			key.Carrier, isStart = Priority, true
		} else {
			key = PacketKey{}
		}
		if len(m.spelledKeys) == maxSpelledCount && !isSpelled {
			clear(m.spelledKeys)
		}
		if isSpelled || targetChain == startChainName {
			m.spelledKeys[traceID] = key
		}
		return key, isStart
	}
	if isSpelled {
		return key, false
	}
	// A verdict of tunnelChainName may be that of a copy.
	key = PacketKey{SocketMark, socketMark & m.socketMarkMask}
	return key, rule.table == ownTableName && (rule.chain == arrivalChainName || m.packets[key].dropCount == 0)
}
