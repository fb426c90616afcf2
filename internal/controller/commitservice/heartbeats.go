package commitservice

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/controller/ownership"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// heartbeatTimeout bounds the attempts at one heartbeat, so that its wall time and its collectors stay current.
	heartbeatTimeout = 3 * time.Second
	// The list of outages follows every outageTickCount-th tick.
	outageTickCount = 2
)

// sendHeartbeats runs until s.ctx ends.
func (s *Service) sendHeartbeats() {
	const interval = ownership.HeartbeatInterval
	// A pause of at least half the interval follows each write, so that heartbeats never come in a burst after an outage.
	for isRunning := true; isRunning; isRunning = contexttime.Sleep(s.ctx, time.Until(kv.AlignTime(time.Now().Add(interval*3/2), interval))) {
		heartbeat, expiredRunIDs := s.buildHeartbeat()
		ctx, cancel := context.WithTimeout(s.ctx, heartbeatTimeout)
		err := s.config.Store.PutHeartbeat(ctx, heartbeat, expiredRunIDs)
		if cancel(); err != nil && s.ctx.Err() == nil {
			s.config.Logger.Debug("heartbeat failed", "error", err)
		}
		s.mutex.Lock()
		s.heartbeatError = err
		s.mutex.Unlock()
	}
}

func (s *Service) buildHeartbeat() (heartbeat *pb.ControllerHeartbeat, expiredRunIDs []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	heartbeat = &pb.ControllerHeartbeat{
		RunId: s.runID, Sequence: s.membership.GetOwnSequence() + 1, Name: s.config.Name, Address: s.config.Address, MonotonicTime: new(int64(s.now())),
		IgnoresSwitchAddresses: true, WallTime: s.config.GetWallTime().UnixNano(), ServedDuration: new(int64(s.availability.GetServedDuration(s.now()))),
	}
	// A collector may have several sessions, of which the newest counts.
	statuses := map[string]*pb.CollectorStatus{}
	for _, session := range s.sessions {
		if session.status != nil && session.unansweredCount < ownership.MaxUnansweredTickCount {
			statuses[session.name] = session.status
		}
	}
	for _, status := range statuses {
		if ownership.IsStarved(status) {
			heartbeat.StarvedCollectors = append(heartbeat.StarvedCollectors, status)
		} else {
			heartbeat.Collectors = append(heartbeat.Collectors, status)
		}
	}
	return heartbeat, s.membership.TakeExpiredRuns()
}

func (s *Service) handleHeartbeat(heartbeat *pb.ControllerHeartbeat, isFromListing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.membership.AddHeartbeat(heartbeat) {
		return
	}
	s.upgrade.addHeartbeat(s.now(), heartbeat)
	if name := heartbeat.GetName(); name != s.config.Name && isFromListing {
		s.clock.ExpectPeer(name)
	} else if name != s.config.Name {
		if heartbeat.MonotonicTime != nil {
			s.clock.DiscardSteppedReadings(name, time.Unix(0, heartbeat.GetWallTime()), time.Duration(heartbeat.GetMonotonicTime()))
		}
		s.clock.AddReading(name, s.now(), time.Unix(0, heartbeat.GetWallTime()))
	}
	var memberNames []string
	if s.config.ListMemberNames != nil {
		memberNames = s.config.ListMemberNames()
	}
	s.config.Store.SetHasEarlierArchiver(s.upgrade.hasEarlierController(s.now(), memberNames))
	if isFromListing {
		return
	}
	s.clock.RetainPeers(s.now(), memberNames)
	if s.upgrade.isComplete(s.now(), memberNames) {
		s.config.Store.OmitSwitchAddresses()
	}
	if s.updateCollectorsLocked(); heartbeat.GetRunId() == s.runID {
		s.availability.AddOwnHeartbeat(s.now(), len(s.collectors) > 0)
		if s.unservedCount++; len(s.collectors) > 0 {
			s.unservedCount = 0
		}
	} else {
		s.availability.AddPeerHeartbeat(heartbeat)
	}
	hasJustSettled := !s.isClockSettled && s.settleClockLocked()
	if hasJustSettled || (s.isClockSettled && heartbeat.GetRunId() == s.runID) {
		s.sendTicksLocked()
	}
}

// settleClockLocked reports whether the cluster's time is known, and if so computes the ages again.
func (s *Service) settleClockLocked() bool {
	_, isSettled := s.clock.GetTime(s.now(), s.config.GetWallTime())
	if sequence := s.membership.GetOwnSequence(); sequence == 0 || (!isSettled && sequence < maxClockWaitCount) {
		return false
	}
	for _, trace := range s.traces {
		trace.SubmitTime = s.computeSubmitTimeLocked(trace.stored.SubmitTime)
	}
	s.isClockSettled = true
	close(s.clockSettled)
	return true
}

func (s *Service) updateCollectorsLocked() {
	s.collectors = s.membership.ListCollectors()
	owners := ownership.SelectOwners(s.collectors)
	liveNames, ownerNames := listNames(s.collectors), listNames(owners)
	if !slices.Equal(liveNames, s.liveNames) || !slices.Equal(ownerNames, s.ownerNames) {
		s.liveNames, s.ownerNames, s.table = liveNames, ownerNames, ownership.NewTable(ownerNames)
		s.config.Logger.Info("live collectors changed", "names", liveNames, "owner_names", ownerNames)
	}
	s.backlog.Store(new(ownership.SumBacklog(owners, s.table)))
	for _, session := range s.sessions {
		if session.subscription != nil && session.updateRankingLocked() {
			s.noteAllTracesLocked(session)
		}
	}
}

func listNames(collectors []*pb.CollectorStatus) (names []string) {
	for _, collector := range collectors {
		names = append(names, collector.GetName())
	}
	return names
}

// updateRankingLocked reports whether the ranking of the subscription of c has changed.
func (c *session) updateRankingLocked() bool {
	c.subscription.SetStarved(ownership.IsStarved(c.status))
	return c.subscription.SetLiveNames(c.service.ownerNames)
}

func (s *Service) noteAllTracesLocked(session *session) {
	for tag, trace := range s.traces {
		session.subscription.NoteRanking(tag, &trace.Trace)
	}
	session.wakeWriter()
}

func (s *Service) sendTicksLocked() {
	addresses := s.membership.GetControllerAddresses()
	controllerNames := slices.Sorted(maps.Keys(addresses))
	if s.membership.GetOwnSequence()%outageTickCount == 0 {
		signal(s.outageRequests)
	}
	for _, session := range s.sessions {
		index := slices.Index(s.liveNames, session.name)
		isPreferred := index >= 0 && len(controllerNames) > 0 && controllerNames[index%len(controllerNames)] == s.config.Name &&
			session.unansweredCount < ownership.MaxUnansweredTickCount
		session.unansweredCount++
		message := session.getMessageLocked()
		message.Tick = &pb.Tick{
			ControllerAddresses: addresses, IsPreferred: isPreferred, OwnerCount: uint32(len(s.ownerNames)), SwitchMarkBudget: s.config.SwitchMarkBudget,
			MaxEvidenceFormat: fact.FormatVersion,
		}
	}
}

// ListCollectors returns the live collectors, ordered by name. The caller must not modify them.
func (s *Service) ListCollectors() []*pb.CollectorStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.collectors
}

// GetBacklog returns the work of the live collectors, as of the latest heartbeat. It takes no lock.
func (s *Service) GetBacklog() ownership.Backlog { return *s.backlog.Load() }

// GetHeartbeatError returns why the latest heartbeat was not stored, or nil. ListCollectors is current only without an error.
func (s *Service) GetHeartbeatError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.heartbeatError
}

// ListDrivers returns the collectors that may drive the trace with tag, the owner first. The caller must not modify them.
func (s *Service) ListDrivers(tag mark.Tag) (drivers []*pb.CollectorStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range s.table.GetDrivers(tag) {
		if index := slices.Index(s.liveNames, name); index >= 0 {
			drivers = append(drivers, s.collectors[index])
		}
	}
	return drivers
}
