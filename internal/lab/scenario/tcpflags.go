package scenario

import (
	"slices"
	"strings"
)

// TCPFlags names TCP flags, joined by '+', such as "syn+ack".
type TCPFlags string

// tcpFlagNames is indexed by bit number.
var tcpFlagNames = []string{"fin", "syn", "rst", "psh", "ack", "urg", "ece", "cwr"}

// Bits returns the flags of a valid f as in a TCP header.
func (f TCPFlags) Bits() (bits uint8) {
	for name := range strings.SplitSeq(string(f), "+") {
		if index := slices.Index(tcpFlagNames, name); index >= 0 {
			bits |= 1 << index
		}
	}
	return bits
}

func (v *validator) checkTCPFlags(key string, flags TCPFlags) {
	if flags == "" {
		return
	}
	for name := range strings.SplitSeq(string(flags), "+") {
		checkChoice(v, key, name, tcpFlagNames...)
	}
}
