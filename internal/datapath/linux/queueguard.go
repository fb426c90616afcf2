package linux

import (
	"errors"
	"fmt"
	"math"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
)

const (
	// minQueueLimit is the least number of entries of a qdisc that takes the segments of a split buffer.
	minQueueLimit = 1000
	// noEntryLimit is the limit of a qdisc that counts bytes, or that leaves its packets to others.
	noEntryLimit = math.MaxUint32
)

// queueGuard finds the qdiscs that the segments of a buffer could overflow where the whole buffer, as one entry, would not.
type queueGuard struct {
	// dropCounts has the drops of each qdisc at the previous check.
	dropCounts map[qdiscKey]uint32
}

type qdiscKey struct {
	interfaceIndex int32
	handle, parent uint32
}

// readNumber returns the 32-bit number with index in value, or 0 if that is too short.
func readNumber(value []byte, index int) uint32 {
	if len(value) < 4*(index+1) {
		return 0
	}
	return nl.NativeEndian().Uint32(value[4*index:])
}

// findEntryLimit returns the number of packets of one flow that a qdisc of kind with options holds on link, or 0 if that is unknown.
func findEntryLimit(kind string, options []byte, link netlink.Link) uint32 {
	switch kind {
	case "noqueue", "clsact", "ingress", "mq", "mqprio", "bfifo", "tbf", "cake":
		return noEntryLimit
	case "pfifo_fast", "htb", "hfsc", "prio", "multiq", "drr", "ets":
		// A class without a qdisc of its own has a pfifo of this length, which no listing shows.
		return uint32(link.Attrs().TxQLen)
	case "pfifo", "pfifo_head_drop":
		return readNumber(options, 0)
	case "netem":
		return readNumber(options, 1)
	case "fq_codel":
		return readNumber(findAttribute(options, nl.TCA_FQ_CODEL_LIMIT), 0)
	case "fq":
		return min(readNumber(findAttribute(options, nl.TCA_FQ_PLIMIT), 0), readNumber(findAttribute(options, nl.TCA_FQ_FLOW_PLIMIT), 0))
	}
	return 0
}

// checkUnderlays returns an error if a qdisc of an underlay interface among roles limits its packets, unless that has minQueueLimit
// entries, of which half are free, and has dropped none since the previous check. maxLength is half of the least limit.
func (g *queueGuard) checkUnderlays(roles map[netlink.Link]hooks.Role) (maxLength uint32, err error) {
	underlays := map[int32]netlink.Link{}
	for link, role := range roles {
		if role == hooks.Underlay {
			underlays[int32(link.Attrs().Index)] = link
		}
	}
	request := nl.NewNetlinkRequest(unix.RTM_GETQDISC, unix.NLM_F_DUMP)
	request.AddData(&nl.TcMsg{})
	replies, listError := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWQDISC)
	if listError != nil && !errors.Is(listError, netlink.ErrDumpInterrupted) {
		return 0, fmt.Errorf("list the qdiscs: %w", listError)
	}
	previousCounts, minLimit := g.dropCounts, uint32(noEntryLimit)
	g.dropCounts = map[qdiscKey]uint32{}
	for _, reply := range replies {
		message := nl.DeserializeTcMsg(reply)
		link, attributes := underlays[message.Ifindex], reply[message.Len():]
		if link == nil {
			continue
		}
		// The statistics are a struct gnet_stats_queue.
		kind, statistics := unix.ByteSliceToString(findAttribute(attributes, nl.TCA_KIND)), findAttribute(attributes, nl.TCA_STATS2, nl.TCA_STATS_QUEUE)
		limit, length, dropCount := findEntryLimit(kind, findAttribute(attributes, nl.TCA_OPTIONS), link), readNumber(statistics, 0), readNumber(statistics, 2)
		key := qdiscKey{message.Ifindex, message.Handle, message.Parent}
		minLimit = min(minLimit, limit)
		previousCount, isKnown := previousCounts[key]
		switch g.dropCounts[key] = dropCount; {
		case limit == noEntryLimit || err != nil:
		case limit < minQueueLimit:
			err = fmt.Errorf("the qdisc %s of %s is not known to hold more than %d packets of a flow, expected at least %d", kind, link.Attrs().Name, limit, minQueueLimit)
		case 2*length > limit || (isKnown && dropCount != previousCount):
			err = fmt.Errorf("the qdisc %s of %s is more than half full, or drops packets", kind, link.Attrs().Name)
		}
	}
	return minLimit / 2, err
}
