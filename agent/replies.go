package agent

import (
	"net/netip"
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Only a mark shows that a delivered packet is of the traced flow: behind a NAT or a load balancer, other flows have
// similar tuples, and later the same one. A sampler with pb.Sampler.FollowsDeliveries therefore matches the replies of
// the connections whose marked requests the switch has delivered, for as long as no other flow can have taken them.

const (
	// maxWatchCount bounds the connections that one trace watches at one port. The oldest gives way to a new one.
	maxWatchCount = 1024
	// A mark vouches for the requests of its connection for minVouchDuration, or for vouchIntervalCount intervals of the
	// sampler's rate limit if that is longer.
	minVouchDuration   = 10 * time.Second
	vouchIntervalCount = 4
	// maxIdleDuration is for how long a connection without a request or a reply is watched.
	maxIdleDuration = 30 * time.Second
	// watchReviewInterval is how often an open sampler removes the watches that have expired.
	watchReviewInterval = time.Second
	// maxEarlyFollowerCount bounds the samplers with one followerKey that watch a delivery before their claim. A further one
	// reports that it has missed replies.
	maxEarlyFollowerCount = 64
)

// followerKey is the port and the addresses of the replies that a sampler waits for.
type followerKey struct {
	portName            string
	source, destination netip.Addr
}

func (s *sampler) getFollowerKey() followerKey {
	return followerKey{s.portName, s.selector.Source.Addr(), s.selector.Destination.Addr()}
}

// deliveryPort is a port for which marked packets of a trace have left.
type deliveryPort struct {
	name          string
	deliveryCount uint32
	watches       []*watch
	// sampler is nil unless one that follows the deliveries is open.
	sampler *sampler
	// replyPorts is the union of those of the removed watches. It has every bit if a connection could not be watched.
	replyPorts uint64
}

// watch is the use of one connection by one trace.
type watch struct {
	connection *connection
	// generation, pauseCount and markTime are those of the latest marked request.
	generation, pauseCount uint32
	markTime               time.Duration
	// The connection had initialRequestCount requests before the first marked one.
	initialRequestCount                  uint64
	markedRequestCount, markedReplyCount uint64
	// entry is set while the port has a sampler. Its group had matched initialCount packets before, and taken initialTakenCount.
	entry                           *groupEntry
	initialCount, initialTakenCount uint64
	// attachRequestCount is the requests of the connection that preceded entry.
	attachRequestCount uint64
	contender          contender
}

// follower is the part of a sampler that follows deliveries.
type follower struct {
	// port is set while the sampler is open.
	port *deliveryPort
	// matchedCount, takenCount and watchedRequestCount are those of the watches that have ended.
	matchedCount, takenCount, watchedRequestCount uint64
	deliveryCount                                 uint32
	hasMissedReplies                              bool
	firstMarkTime                                 time.Duration
	// ownCounter is for the sampler's selector, and may be nil. translatedCounters are for the other addresses with which
	// marked requests were delivered.
	ownCounter         *replyCounter
	translatedCounters []*replyCounter
	// idleEntry counts the packets with a selector of one tuple until the first watch. It had counted initialIdleCount before.
	idleEntry        *groupEntry
	initialIdleCount uint64
}

func (t *trace) findOrAddDeliveryPort(name string) *deliveryPort {
	for _, port := range t.deliveryPorts {
		if port.name == name {
			return port
		}
	}
	t.deliveryPorts = append(t.deliveryPorts, &deliveryPort{name: name})
	return t.deliveryPorts[len(t.deliveryPorts)-1]
}

// followDelivery watches the connection of a marked packet of t that leaves for portName.
func (a *Agent) followDelivery(t *trace, portName string, packet *Packet) {
	a.lockForHook()
	defer a.unlock()
	c := a.noteRequest(portName, packet)
	if a.awaitsReplies(t, portName, packet) {
		port := t.findOrAddDeliveryPort(portName)
		port.deliveryCount++
		a.watchConnection(port, a.describeRequest(c, portName, packet))
	}
}

// requestState is a marked request at the time of its delivery.
type requestState struct {
	// connection is nil if the table was full.
	connection             *connection
	generation, pauseCount uint32
	time                   time.Duration
	// earlierCount is the requests of the connection before this one.
	earlierCount uint64
	// precedesSample is set if its replies have passed before the first mark of the open sampler.
	precedesSample bool
}

// describeRequest returns the state of a marked packet that leaves for portName now. c is its connection, or nil if it has none
// yet. The caller must add a user to the result's connection.
func (a *Agent) describeRequest(c *connection, portName string, packet *Packet) requestState {
	if c == nil {
		c = a.addConnection(portName, packet)
	}
	if c == nil {
		return requestState{}
	}
	return requestState{c, c.generation.Load(), c.pauseCount.Load(), a.now(), c.countRequests() - packet.getSegmentCount(), false}
}

// followHeldDelivery is followDelivery for a packet with the compact mark. If it left in the past, its replies may have passed
// the open sampler.
func (a *Agent) followHeldDelivery(t *trace, portName string, record *heldRecord, isReplay bool) {
	if !a.awaitsReplies(t, portName, &record.packet) {
		return
	}
	port, c := t.findOrAddDeliveryPort(portName), record.request.connection
	port.deliveryCount++
	if slices.Contains(record.watchers, port) {
		return
	}
	request := record.request
	if s := port.sampler; isReplay && s != nil && c != nil && c.replyPorts.Load()&getPortBit(s.port) != 0 {
		s.follower.hasMissedReplies = true
		// Replies that passed before the sample began are no part of it, like those before the sampler opened.
		// Nor are those of many connections that passed while the trace still waited for the key of each delivery.
		request.precedesSample = s.markedCount == 0 || request.time < s.follower.firstMarkTime || t.claims.awaitedKeysAt(request.time)
	}
	a.watchConnection(port, request)
}

// watchUnclaimedDelivery lets each sampler that waits at portName for the first reply to the very tuple of record watch its
// connection. That reply comes sooner than a claim.
func (a *Agent) watchUnclaimedDelivery(portName string, record *heldRecord) {
	reversed := record.packet.Flow.Reverse()
	for _, s := range a.openFollowers[followerKey{portName, reversed.Source, reversed.Destination}] {
		if s.selector.Matches(&reversed) && len(s.trace.claims.list) == 0 {
			record.watchers = append(record.watchers, s.follower.port)
			a.watchConnection(s.follower.port, record.request)
		}
	}
}

// awaitsReplies reports whether t follows the replies to packet, which leaves for portName.
func (a *Agent) awaitsReplies(t *trace, portName string, packet *Packet) bool {
	reversed := packet.Flow.Reverse()
	isReply := slices.ContainsFunc(t.samplers, func(s *sampler) bool {
		return s.follower == nil && !s.countsOnly && s.portName == portName && s.selector.Matches(&reversed)
	})
	return !isReply && !t.ignoresReplies && !t.removed.Load() && !a.closed
}

// watchConnection watches the connection of request, which has left for port.
func (a *Agent) watchConnection(port *deliveryPort, request requestState) {
	c, now := request.connection, a.now()
	if c == nil {
		port.replyPorts = ^uint64(0)
		return
	}
	index := slices.IndexFunc(port.watches, func(w *watch) bool { return w.connection == c })
	if index < 0 {
		c.watchCount++
		a.removeWatches(port, func(index int, w *watch) bool {
			// A flow of one connection has given up its earlier tuple.
			return index <= len(port.watches)-maxWatchCount || port.sampler != nil && port.sampler.selector.IsExact() && w.connection.replySelector != c.replySelector
		})
		index, port.watches = len(port.watches), append(port.watches, &watch{connection: c, initialRequestCount: request.earlierCount})
	}
	w := port.watches[index]
	w.generation, w.pauseCount, w.markTime = request.generation, request.pauseCount, request.time
	w.markedRequestCount++
	if s := port.sampler; s != nil {
		if request.precedesSample {
			a.attachWatch(s, w, c.countRequests())
		} else {
			a.attachWatch(s, w, w.initialRequestCount)
		}
		s.updateWatch(w, now)
		// The update may call the datapath, which a hook must not do.
		a.scheduleUpdate(s, now, now+s.computeReviewDelay())
	}
}

// hasExpired reports whether the replies of w may be those of another flow. s may be nil.
func (w *watch) hasExpired(s *sampler, now time.Duration) bool {
	c, vouchDuration := w.connection, minVouchDuration
	if s != nil {
		if tuple := c.replySelector.FirstTuple(); s.selector.Source.IsSingleIP() && s.selector.Destination.IsSingleIP() && s.selector.Matches(&tuple) {
			// No hop has translated the flow, so the tuple is its own.
			return false
		}
		vouchDuration = max(vouchDuration, vouchIntervalCount*s.interval)
	}
	return w.generation != c.generation.Load() || time.Duration(c.requestTime.Load()) > w.markTime+vouchDuration || c.isIdle(now)
}

func (w *watch) countReplies() uint64 {
	return w.entry.position.getSlot().getPacketCount() - w.initialCount
}

func (w *watch) countRequests() uint64 { return w.connection.countRequests() - w.attachRequestCount }

// hasCredit reports whether the share of marked replies is below that of marked requests. Without this limit, the first
// few connections of a wildcard would take the marks of all those that are still unknown.
func (w *watch) hasCredit() bool {
	requestCount := w.connection.countRequests() - w.initialRequestCount
	// The slack lets a connection with many marks choose positions in its bursts.
	allowedCount := w.markedRequestCount*max(w.countReplies(), requestCount)/requestCount + min(w.markedRequestCount/4, 2)
	return requestCount <= w.markedRequestCount || w.markedReplyCount < allowedCount
}

func (s *sampler) canMarkReply(w *watch, now time.Duration) bool {
	return s.canMark() && !w.hasExpired(s, now) && (s.selector.IsExact() || w.hasCredit()) &&
		(!s.needsMarkAfterPause(w) || w.pauseCount == w.connection.pauseCount.Load())
}

// needsMarkAfterPause reports whether s has one connection, whose source a NAT has translated. Its first hop marks a
// packet of each burst that follows vouchIntervalCount idle intervals, so a burst without a mark may be another flow's.
func (s *sampler) needsMarkAfterPause(w *watch) bool {
	return s.selector.IsExact() && s.selector.Destination != w.connection.replySelector.Destination
}

func (s *sampler) updateWatch(w *watch, now time.Duration) {
	w.entry.value.updateContender(&w.contender, s, s.canMarkReply(w, now), w.markedReplyCount == 0, now)
}

// listWatches returns the watches of s. It has none unless it is open and follows deliveries.
func (s *sampler) listWatches() []*watch {
	if s.follower == nil || s.follower.port == nil {
		return nil
	}
	return s.follower.port.watches
}

func (a *Agent) attachWatch(s *sampler, w *watch, earlierRequestCount uint64) {
	if w.entry == nil {
		a.releaseIdleEntry(s)
		w.attachRequestCount = earlierRequestCount
		if a.countTranslatedReplies(s, w); s.needsMarkAfterPause(w) {
			w.connection.pauseThreshold.Store(max(w.connection.pauseThreshold.Load(), int64(vouchIntervalCount*s.interval)))
		}
		w.entry = a.samplerTable.acquire(uint32(s.port), w.connection.replySelector, samplerFilter{echoIdentifier: w.connection.echoIdentifier})
		w.initialCount, w.initialTakenCount, w.contender.watch = w.entry.value.addMember(s, w.entry), w.entry.value.takenCount.Load(), w
	}
}

func (a *Agent) detachWatch(s *sampler, w *watch) {
	g := &w.entry.value
	s.competingCount = max(s.competingCount, w.countCompetitors())
	s.follower.matchedCount += w.countReplies()
	s.follower.watchedRequestCount += w.countRequests()
	s.follower.takenCount += g.takenCount.Load() - w.initialTakenCount
	g.updateContender(&w.contender, s, false, false, a.now())
	g.removeMember()
	a.samplerTable.release(w.entry)
	w.entry = nil
}

func (w *watch) countCompetitors() uint32 { return max(w.entry.value.findPeak(w.initialCount), 1) - 1 }

// removeWatches removes the watches of port for which isRemoved, given their index, returns true.
func (a *Agent) removeWatches(port *deliveryPort, isRemoved func(int, *watch) bool) {
	kept := port.watches[:0]
	for index, w := range port.watches {
		if !isRemoved(index, w) {
			kept = append(kept, w)
			continue
		}
		if w.entry != nil {
			a.detachWatch(port.sampler, w)
		}
		port.replyPorts |= w.connection.replyPorts.Load()
		a.releaseConnection(w.connection)
	}
	clear(port.watches[len(kept):])
	port.watches = kept
}

// removeDeliveryPorts ends the watches of t, none of whose samplers may have any.
func (a *Agent) removeDeliveryPorts(t *trace) {
	for _, port := range t.deliveryPorts {
		a.removeWatches(port, func(int, *watch) bool { return true })
	}
	t.deliveryPorts = nil
}

// openFollower makes s match the replies of the connections that its port has or gets.
func (a *Agent) openFollower(s *sampler, now time.Duration) {
	port, f := s.trace.findOrAddDeliveryPort(s.portName), s.follower
	if port.sampler != nil || s.trace.ignoresReplies {
		f.hasMissedReplies = true
		return
	}
	port.sampler, f.port = s, port
	if key := s.getFollowerKey(); a.config.HasCompactMarks && !hasPrefix(s.selector) && len(a.openFollowers[key]) < maxEarlyFollowerCount {
		if a.openFollowers == nil {
			a.openFollowers = map[followerKey][]*sampler{}
		}
		a.openFollowers[key] = append(a.openFollowers[key], s)
	}
	// A prefix of clients may include other VMs.
	if !s.selector.IsExact() && s.selector.Destination.IsSingleIP() {
		f.ownCounter = a.openReplyCounter(s, s.selector)
		a.openPortHopCounter(s, s.selector)
	} else if s.selector.IsExact() && len(port.watches) == 0 {
		f.idleEntry = a.samplerTable.acquire(uint32(s.port), s.selector, s.filter)
		f.initialIdleCount = f.idleEntry.position.getSlot().getPacketCount()
	}
	a.removeWatches(port, func(_ int, w *watch) bool { return w.hasExpired(s, now) })
	for _, w := range port.watches {
		a.attachWatch(s, w, w.connection.countRequests())
		port.replyPorts |= w.connection.replyPorts.Load()
	}
	f.hasMissedReplies = port.replyPorts&getPortBit(s.port) != 0
}

func (f *follower) hasIdlePackets() bool {
	return f.idleEntry != nil && f.idleEntry.position.getSlot().getPacketCount() > f.initialIdleCount
}

func (a *Agent) releaseIdleEntry(s *sampler) {
	if f := s.follower; f.idleEntry != nil {
		s.history.hasUnrequestedPackets = f.hasIdlePackets()
		a.samplerTable.release(f.idleEntry)
		f.idleEntry = nil
	}
}

func (a *Agent) closeFollower(s *sampler) {
	a.releaseIdleEntry(s)
	s.describeDeliveries(&pb.SamplerStatus{})
	for _, counter := range s.follower.listCounters() {
		a.closeReplyCounter(counter)
	}
	if port := s.follower.port; port != nil {
		for _, w := range port.watches {
			a.detachWatch(s, w)
		}
		port.sampler, s.follower.port = nil, nil
		key := s.getFollowerKey()
		if others := slices.DeleteFunc(a.openFollowers[key], func(other *sampler) bool { return other == s }); len(others) > 0 {
			a.openFollowers[key] = others
		} else {
			delete(a.openFollowers, key)
		}
	}
}

// describeDeliveries sets the fields of status that concern a follower. They do not change once s has closed.
func (s *sampler) describeDeliveries(status *pb.SamplerStatus) {
	f := s.follower
	if f.port != nil {
		f.deliveryCount, f.hasMissedReplies = f.port.deliveryCount, f.hasMissedReplies || f.port.replyPorts == ^uint64(0)
	}
	status.DeliveryCount, status.HasMissedReplies = f.deliveryCount, f.hasMissedReplies
	status.WatchedRequestCount = f.watchedRequestCount
	for _, w := range s.listWatches() {
		status.WatchedRequestCount += w.countRequests()
	}
	s.describeUnwatchedReplies(status)
}

// computeReviewDelay returns how soon s, which has watches, must be updated. No packet reports that it lacks a grant.
func (s *sampler) computeReviewDelay() time.Duration {
	if s.markedCount == s.grantedCount && !s.awaitingGrant {
		return demandPollInterval
	}
	return watchReviewInterval
}

// sumWatches returns the packets that s has matched, and those of them that any trace has taken.
func (s *sampler) sumWatches() (matchedCount, takenCount uint64) {
	matchedCount, takenCount = s.follower.matchedCount, s.follower.takenCount
	for _, w := range s.listWatches() {
		matchedCount, takenCount = matchedCount+w.countReplies(), takenCount+w.entry.value.takenCount.Load()-w.initialTakenCount
	}
	return matchedCount, takenCount
}

// markReply marks packet, which the group of w has chosen, unless w has lost its claim since it began to compete.
func (a *Agent) markReply(s *sampler, w *watch, counted flowCount, packet *Packet) Visit {
	now := a.now()
	if !s.canMarkReply(w, now) {
		w.entry.value.takenCount.Add(^uint64(0))
		s.updateWatch(w, now)
		return Visit{}
	}
	visit := a.markPacket(s, counted, packet)
	if visit.IsMarked() {
		if w.markedReplyCount++; s.markedCount == 1 {
			s.follower.firstMarkTime = now
		}
		s.updateWatch(w, now)
	}
	return visit
}
