package mark

import (
	"math"
	"time"
)

// The compact mark adds no byte to a packet. It is the outer TTL or hop limit, and the packet's fingerprint identifies it on
// each link.
const (
	// CompactTTL is the outer TTL with which a packet with the compact mark is sent.
	CompactTTL = 192
	// MinCompactTTL allows 31 routers, and excludes the senders that use 64, 128 or 255.
	MinCompactTTL = 161
	// CompactKeyLifetime is for how long a switch gives the compact mark to no packet of another trace with the same addresses and fingerprint.
	CompactKeyLifetime = time.Minute
)

// A hop does not know the PacketID of a packet with the compact mark. Its records have a visit number in place of that.
const (
	FirstVisitNumber PacketID = MaxPacketID + 1
	LastVisitNumber  PacketID = math.MaxUint16
)

// IsCompactTTL reports whether a tunnel packet that arrived with the outer TTL ttl has the compact mark.
func IsCompactTTL(ttl uint8) bool { return MinCompactTTL <= ttl && ttl <= CompactTTL }

// IsVisitNumber reports whether id numbers a visit of a packet with the compact mark.
func (id PacketID) IsVisitNumber() bool { return id >= FirstVisitNumber }
