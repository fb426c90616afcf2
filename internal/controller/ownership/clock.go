package ownership

import (
	"maps"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/util/remoteclock"
)

const (
	// Wall clocks within maxAgreedOffset of each other agree.
	maxAgreedOffset = 2 * time.Second
	// maxSilence is how long a stopped peer keeps its vote. It is what removes a controller of an external store, which has no members.
	maxSilence = time.Hour
)

// ClusterClock is the median of the controllers' wall clocks. Submissions are stamped and aged by it, so one wrong wall
// clock changes no deadline. Monotonic clocks alone were rejected: they cannot measure an outage of all controllers.
// The zero value has no peers.
type ClusterClock struct {
	// peers has nil for a controller that is known but has not been heard. One that has stopped keeps its vote; see RetainPeers.
	peers map[string]*remoteclock.Clock
	// wallOffsets has the wall clock less the monotonic one of each peer that reports both.
	wallOffsets map[string]time.Duration
}

// ExpectPeer notes that the controller called name exists.
func (c *ClusterClock) ExpectPeer(name string) {
	if c.peers == nil {
		c.peers = map[string]*remoteclock.Clock{}
	}
	if _, isKnown := c.peers[name]; !isKnown {
		c.peers[name] = nil
	}
}

// RetainPeers forgets the peers that are not in memberNames, unless that is nil, and those that have been silent for maxSilence.
func (c *ClusterClock) RetainPeers(now time.Duration, memberNames []string) {
	maps.DeleteFunc(c.peers, func(name string, peer *remoteclock.Clock) bool {
		return memberNames != nil && !slices.Contains(memberNames, name) || peer != nil && now-peer.GetWindowStart() > maxSilence
	})
}

// AddReading takes the wall time of the peer called name, which was received at the monotonic time now.
func (c *ClusterClock) AddReading(name string, now time.Duration, wallTime time.Time) {
	if c.ExpectPeer(name); c.peers[name] == nil {
		c.peers[name] = &remoteclock.Clock{}
	}
	c.peers[name].AddReading(now, time.Duration(wallTime.UnixNano()))
}

// DiscardSteppedReadings precedes AddReading for a peer whose monotonic clock showed monotonicTime at wallTime. After a step of its
// wall clock, the earlier readings would keep it ahead although it has been corrected.
func (c *ClusterClock) DiscardSteppedReadings(name string, wallTime time.Time, monotonicTime time.Duration) {
	if c.wallOffsets == nil {
		c.wallOffsets = map[string]time.Duration{}
	}
	offset := time.Duration(wallTime.UnixNano()) - monotonicTime
	if earlier, isKnown := c.wallOffsets[name]; isKnown && (offset-earlier).Abs() > maxAgreedOffset && c.peers[name] != nil {
		c.peers[name] = &remoteclock.Clock{}
	}
	c.wallOffsets[name] = offset
}

// GetTime returns the cluster's time when this controller's clocks show now and wallTime. That is wallTime if it agrees
// with the median. isSettled is set if no peer that has yet to be heard could change the result.
func (c *ClusterClock) GetTime(now time.Duration, wallTime time.Time) (clusterTime time.Time, isSettled bool) {
	// leads are the amounts by which each clock is ahead of wallTime.
	leads, agreedCount := append(make([]time.Duration, 0, 8), 0), 0
	for _, peer := range c.peers {
		if peer != nil {
			leads = append(leads, now+peer.GetOffset()-time.Duration(wallTime.UnixNano()))
		}
	}
	slices.Sort(leads)
	// Of two middle values, the one nearer to this controller's own counts.
	median := min(max(0, leads[(len(leads)-1)/2]), leads[len(leads)/2])
	for _, lead := range leads {
		if (lead - median).Abs() <= maxAgreedOffset {
			agreedCount++
		}
	}
	if median.Abs() > maxAgreedOffset {
		wallTime = wallTime.Add(median)
	}
	return wallTime, len(leads) > len(c.peers) || 2*agreedCount > len(c.peers)+1
}
