package ovs

import (
	"time"

	"github.com/curiocloud/hoptrace/mark"
)

// repeatMemory is how long a mark is remembered at least. It exceeds the 10 s for which an idle datapath flow lasts.
const repeatMemory = 15 * time.Second

type logKey struct {
	hook table
	mark [mark.Size]byte
}

// lossDetector compares the packet count of the log flow with the packet-in messages received.
//
// The count lags by up to 500 ms for packets that hit a datapath flow, and a lag could hide a loss. But each mark has
// its own datapath flow, so its first packet is translated and counted at once. Only that packet counts as received
// here: a repeated mark can then only raise the deficit, which is a false alarm and never a missed loss.
type lossDetector struct {
	receivedCount, deficit uint64
	// lastLossRound is the last round in which the deficit changed.
	lastLossRound           int
	recentKeys, earlierKeys map[logKey]bool
	rotationTime            time.Duration
}

// countMessage counts a packet-in message, and reports whether one with key was received before.
func (d *lossDetector) countMessage(key logKey) (isRepeated bool) {
	if isRepeated = d.recentKeys[key] || d.earlierKeys[key]; !isRepeated {
		d.receivedCount++
	}
	if d.recentKeys == nil {
		d.recentKeys = map[logKey]bool{}
	}
	d.recentKeys[key] = true
	return isRepeated
}

// compareCounts takes the log flow's packet count, after the messages that preceded it have been counted.
func (d *lossDetector) compareCounts(loggedCount uint64, roundIndex int, now time.Duration) {
	if deficit := loggedCount - d.receivedCount; deficit != d.deficit {
		d.deficit, d.lastLossRound = deficit, max(d.lastLossRound, roundIndex)
	}
	if now-d.rotationTime > repeatMemory {
		d.recentKeys, d.earlierKeys, d.rotationTime = nil, d.recentKeys, now
	}
}

// mayHaveLostSince reports whether a message may have been lost in roundIndex or later. A change in the round before
// counts too: a message that was only late then could cancel a loss.
func (d *lossDetector) mayHaveLostSince(roundIndex int) bool { return d.lastLossRound+1 >= roundIndex }
