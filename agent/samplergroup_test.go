package agent

import (
	"testing"
	"time"
)

// A status holds the mutex of a group for an instant. Only the packet that would get a sampler's first mark waits for it.
func TestFirstMarkWaitsForTheMutexOfItsGroup(t *testing.T) {
	for _, isFirst := range []bool{true, false} {
		g := &samplerGroup{slot: &flowSlot[groupEntry]{}, interval: time.Second}
		s := &sampler{trace: &trace{}, interval: time.Second}
		g.updateContender(&s.contender, s, true, isFirst, 0)
		g.mutex.Lock()
		if isFirst {
			time.AfterFunc(20*time.Millisecond, g.mutex.Unlock)
		}
		if _, isChosen := g.offerPacket(0, 1, 0); isChosen != isFirst {
			t.Errorf("isFirst = %t: isChosen = %t, expected the same", isFirst, isChosen)
		}
	}
}
