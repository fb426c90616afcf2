package agent

import "github.com/curiocloud/hoptrace/mark"

// The layout of Visit.fields. The packet ID takes the low 16 bits.
const (
	hopIndexShift = 16
	probeField    = 1 << 24
	flushField    = 1 << 25
	// With compactField, Visit.tag is the ID of a held visit.
	compactField = 1 << 26
	// The bits of the packet ID and the hop index then have the number of its visitSeries, or 0.
	seriesNumberMask = probeField - 1
	// unclaimedField is set if no trace had claimed that visit when it began. Its mark may be false, so the counters of arrivals take it for unmarked.
	unclaimedField = 1 << 27
	// unconfirmedField is set for the record of a delivery that may be of another flow. Statuses do not list it.
	unconfirmedField = 1 << 28
)

// Visit is one passage of a packet through the switch. The datapath keeps it with the packet, and with each copy or
// fragment that it makes, and passes it to the Leave or Discard hook. Unless Config.KeepsUnmarkedVisits is set, the zero
// Visit is that of every unmarked packet.
type Visit struct {
	trace *trace
	// counts is set only for an unmarked packet that a hop counter has matched.
	counts *hopCounts
	// The mark is packed so that a Visit stays in registers. As a mark.Mark it cost every unmarked packet 20 ns.
	tag    mark.Tag
	fields uint32
}

func newVisit(logged *trace, carried mark.Mark) Visit {
	visit := Visit{trace: logged, tag: carried.Tag, fields: uint32(carried.HopIndex)<<hopIndexShift | uint32(carried.PacketID)}
	if carried.Probe {
		visit.fields |= probeField
	}
	if carried.Flush {
		visit.fields |= flushField
	}
	return visit
}

// IsMarked reports whether the packet has a valid mark.
func (v Visit) IsMarked() bool { return v.tag != 0 }

// IsCompact reports whether the packet arrived with the compact mark. It can leave with no other.
func (v Visit) IsCompact() bool { return v.fields&compactField != 0 }

// isClaimed reports whether the packet arrived with the compact mark, and a trace had claimed it by then.
func (v Visit) isClaimed() bool { return v.fields&(compactField|unclaimedField) == compactField }

// IsCounted reports whether a hop counter has taken the packet for unmarked, and expects its Visit at a Leave hook.
func (v Visit) IsCounted() bool { return v.counts != nil }

// Mark returns the packet's mark, with the hop index of this switch. That of a compact mark is zero.
func (v Visit) Mark() mark.Mark {
	if v.IsCompact() {
		return mark.Mark{}
	}
	return mark.Mark{
		Tag: v.tag, PacketID: mark.PacketID(v.fields), HopIndex: uint8(v.fields >> hopIndexShift),
		Probe: v.fields&probeField != 0, Flush: v.fields&flushField != 0,
	}
}

// IsLogged reports whether the switch was armed for the packet when it arrived. With the compact mark it always is.
func (v Visit) IsLogged() bool { return v.trace != nil || v.IsCompact() }

// Epoch returns the epoch in which the visit is logged, or 0 if it is not, that epoch has ended or the mark is compact.
func (v Visit) Epoch() uint64 {
	if v.trace == nil || v.trace.removed.Load() {
		return 0
	}
	return v.trace.epoch
}

// AppendMark appends the mark for the next hop to buffer. It appends nothing if the packet is unmarked, has the
// compact mark or has reached mark.MaxHopIndex.
func (v Visit) AppendMark(buffer []byte) []byte {
	if !v.IsMarked() || v.IsCompact() || v.Mark().HopIndex == mark.MaxHopIndex {
		return buffer
	}
	return v.computeNextMark().Append(buffer)
}

func (v Visit) computeNextMark() mark.Mark {
	next := v.Mark()
	next.HopIndex++
	return next
}
