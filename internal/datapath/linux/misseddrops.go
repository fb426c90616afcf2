package linux

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
)

// A kernel may skip the program of the drop history without counting that. The statistics of a qdisc miss no drop, so the two are compared.

// qdiscBalance follows the excess of a qdisc's statistics over the drops that the program has seen. Only a missed drop raises it.
type qdiscBalance struct {
	// maxExcess bounds the excess. A drop that was missed before exactTime has been reported.
	maxExcess int64
	exactTime time.Duration
}

// qdiscReading has the drops that the program had seen before and after the qdisc's reportedCount was read.
type qdiscReading struct{ earlierCount, reportedCount, laterCount uint64 }

func (b *qdiscBalance) hasMissedDrop(reading qdiscReading) bool {
	return int64(reading.reportedCount-reading.laterCount) > b.maxExcess
}

// addReading returns the start of the period in which a drop was missed, if one was. readTime precedes reading.
func (b *qdiscBalance) addReading(reading qdiscReading, readTime time.Duration) (startTime time.Duration, isMissed bool) {
	startTime, isMissed = b.exactTime, b.hasMissedDrop(reading)
	if excess := int64(reading.reportedCount - reading.earlierCount); isMissed || excess < b.maxExcess {
		b.maxExcess = excess
	}
	if isMissed || reading.earlierCount == reading.laterCount {
		b.exactTime = readTime
	}
	return startTime, isMissed
}

// compareQdiscDrops calls declareGap for each qdisc of view that has dropped more than the program has seen. The first call for an
// interface only starts its comparison.
func (d *datapath) compareQdiscDrops(view *hostView, declareGap func(startTime time.Duration)) (err error) {
	c, readTime, earlierCounts := &d.drops, d.clock.Now(), map[uint32]hooks.QdiscDrops{}
	for index := range c.balances {
		if view.interfaces[index] == nil {
			delete(c.balances, index)
			c.counter.DeleteQdiscDrops(index)
		}
	}
	for index := range view.interfaces {
		if earlierCounts[index], err = c.counter.ReadQdiscDrops(index); err != nil {
			return err
		}
	}
	qdiscs, err := netlink.QdiscList(nil)
	if errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil // The next reading covers this period.
	} else if err != nil {
		return fmt.Errorf("list the qdiscs: %w", err)
	}
	reportedCounts, dropsWithoutReason := map[uint32]uint64{}, map[uint32]bool{}
	for _, qdisc := range qdiscs {
		attributes := qdisc.Attrs()
		if statistics := attributes.Statistics; attributes.Parent == netlink.HANDLE_ROOT && statistics != nil && statistics.Queue != nil {
			reportedCounts[uint32(attributes.LinkIndex)] = uint64(statistics.Queue.Drops)
		}
		if slices.Contains(delayControlTypes, qdisc.Type()) {
			dropsWithoutReason[uint32(attributes.LinkIndex)] = true
		}
	}
	hasWaited := false
	for index, earlier := range earlierCounts {
		countSeen := func(counts hooks.QdiscDrops) uint64 {
			if dropsWithoutReason[index] {
				return counts.ReasonCount + counts.UnspecifiedCount
			}
			return counts.ReasonCount
		}
		reading, balance := qdiscReading{countSeen(earlier), reportedCounts[index], countSeen(earlier)}, c.balances[index]
		if balance == nil {
			c.balances[index] = &qdiscBalance{int64(reading.reportedCount - reading.earlierCount), readTime}
			continue
		}
		if balance.hasMissedDrop(reading) {
			// A qdisc counts a drop before it frees the buffer.
			if !hasWaited {
				err, hasWaited = d.hooks.WaitForPrograms(), true
			}
			later, readError := c.counter.ReadQdiscDrops(index)
			if err := errors.Join(err, readError); err != nil {
				return err
			}
			reading.laterCount = countSeen(later)
		}
		if startTime, isMissed := balance.addReading(reading, readTime); isMissed {
			declareGap(startTime)
		}
	}
	return nil
}
