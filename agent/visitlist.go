package agent

// The lists that a heldVisit can be in at once.
const (
	pairLink = iota
	queueLink
	peerLink
	linkCount
)

// visitLink is the position of a heldVisit in list, which is nil if it is in none.
type visitLink struct {
	list           *visitList
	previous, next *heldVisit
}

// visitList is a doubly linked list that allocates nothing. All calls for one list take the same linkIndex.
type visitList struct {
	first, last *heldVisit
	count       int
}

func (l *visitList) pushBack(added *heldVisit, linkIndex int) {
	added.links[linkIndex] = visitLink{list: l, previous: l.last}
	if l.last == nil {
		l.first = added
	} else {
		l.last.links[linkIndex].next = added
	}
	l.last = added
	l.count++
}

// unlink removes v from its list with linkIndex, if it is in one.
func (v *heldVisit) unlink(linkIndex int) {
	link := v.links[linkIndex]
	if link.list == nil {
		return
	}
	if link.previous == nil {
		link.list.first = link.next
	} else {
		link.previous.links[linkIndex].next = link.next
	}
	if link.next == nil {
		link.list.last = link.previous
	} else {
		link.next.links[linkIndex].previous = link.previous
	}
	link.list.count--
	v.links[linkIndex] = visitLink{}
}
