package evidence

import pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"

// Most packets of a trace have the records of an earlier one, apart from their times, sizes, counts and fingerprints. That
// sequence of epochs, events and flows is the packet's shape. A check that reads only the shape runs once for each.

// maxRecentShapeCount bounds the shapes that a packet is compared with. A packet of an older shape gets a new number.
const maxRecentShapeCount = 8

// numberShapes sets t.shapes, in which packets with the same number have the same shape.
func (t *packetTable) numberShapes() {
	// recentIDs has a packet of each recent shape, the latest first. Its ID is the shape's number.
	recentIDs := make([]int, 0, maxRecentShapeCount)
	t.shapes = t.shapes[:0]
	for packetID, records := range t.packets {
		index := 0
		for index < len(recentIDs) && !haveSameShape(t.packets[recentIDs[index]], records) {
			index++
		}
		shape := packetID
		switch {
		case index < len(recentIDs):
			shape = recentIDs[index]
		case index < maxRecentShapeCount:
			recentIDs = append(recentIDs, 0)
		default:
			index--
		}
		copy(recentIDs[1:], recentIDs[:index])
		recentIDs[0], t.shapes = shape, append(t.shapes, shape)
	}
}

func haveSameShape(left, right []record) bool {
	if len(left) != len(right) {
		return false
	}
	for index := range left {
		if own, other := &left[index], &right[index]; own.epochIndex != other.epochIndex || own.eventIndex != other.eventIndex || own.flowIndex != other.flowIndex {
			return false
		}
	}
	return true
}

// checkShapes calls check for the packets of listPackets. Once check has returned true for a packet, it is not called for
// later ones of that shape and direction. It must do so only if it would have no further effect for them.
func (s *summarizer) checkShapes(check func(packetID int, grant *pb.Grant) (isDone bool)) {
	// doneDirections has a bit for each direction, by shape.
	doneDirections := make([]uint8, len(s.packets))
	for _, granted := range s.grantedRanges {
		bit := uint8(1) << granted.direction
		for packetID := granted.first; packetID < granted.end; packetID++ {
			if shape := s.shapes[packetID]; doneDirections[shape]&bit == 0 && len(s.packets[packetID]) > 0 && check(packetID, granted.grant) {
				doneDirections[shape] |= bit
			}
		}
	}
}
