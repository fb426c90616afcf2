package commitservice

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/controller/ownership"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// minListedOutage keeps the restart of an agent out of the lists of unreachable switches.
	minListedOutage = 3 * time.Second
	maxExampleCount = 5
)

// WaitedSwitch is a switch that no collector can reach, and that running traces have on their path.
type WaitedSwitch struct {
	ID       string
	Duration time.Duration
	IsDown   bool
	// CertificateRefusal is the TLS alert with which the switch refuses a collector, or "".
	CertificateRefusal string
	// Traces has the newest first.
	Traces []WaitingTrace
}

// WaitingTrace is a trace without a verdict.
type WaitingTrace struct {
	Tag    mark.Tag
	Tenant string
}

// ListWaitedSwitches returns the switches on which traces of the tenants that isVisible accepts wait, most traces first.
func (s *Service) ListWaitedSwitches(isVisible func(tenant string) bool) (switches []WaitedSwitch) {
	_, liveCount := s.getOwners()
	s.healthMutex.Lock()
	defer s.healthMutex.Unlock()
	now := s.now()
	for _, outage := range s.health.ListAwaitedOutages(now) {
		if !s.isListed(now, outage, liveCount) {
			continue
		}
		waited := WaitedSwitch{ID: outage.GetSwitchId(), Duration: time.Duration(outage.GetDuration()), IsDown: outage.GetIsDown()}
		for _, tag := range s.health.ListWaitingTraces(now, waited.ID) {
			if tenant, isRunning := s.getRunningTenant(tag); isRunning && isVisible(tenant) {
				waited.Traces = append(waited.Traces, WaitingTrace{tag, tenant})
			}
		}
		if len(waited.Traces) > 0 {
			waited.CertificateRefusal = s.health.GetCertificateRefusal(now, waited.ID)
			switches = append(switches, waited)
		}
	}
	slices.SortStableFunc(switches, func(a, b WaitedSwitch) int { return len(b.Traces) - len(a.Traces) })
	return switches
}

// CountWaitedSwitches returns the length of ListWaitedSwitches for all tenants. It reads only one trace of most switches.
func (s *Service) CountWaitedSwitches() (count int) {
	_, liveCount := s.getOwners()
	s.healthMutex.Lock()
	defer s.healthMutex.Unlock()
	now := s.now()
	for _, outage := range s.health.ListAwaitedOutages(now) {
		for tag := range s.health.IterateWaitingTraces(now, outage.GetSwitchId()) {
			if _, isRunning := s.getRunningTenant(tag); isRunning {
				if s.isListed(now, outage, liveCount) {
					count++
				}
				break
			}
		}
	}
	return count
}

// getOwners returns the collectors that own traces, and the number of live ones.
func (s *Service) getOwners() (ownerNames []string, liveCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.ownerNames, len(s.liveNames)
}

func (s *Service) getRunningTenant(tag mark.Tag) (tenant string, isRunning bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if trace := s.traces[tag]; trace != nil && !trace.State.GetDecided() {
		return trace.stored.Tenant, true
	}
	return "", false
}

// ToMessage returns w as the API shows it. formatID returns the ID of a trace.
func (w WaitedSwitch) ToMessage(formatID func(mark.Tag) string) *pb.UnreachableSwitch {
	message := &pb.UnreachableSwitch{SwitchId: w.ID, Duration: durationpb.New(w.Duration), IsDown: w.IsDown, RunningTraceCount: uint32(len(w.Traces))}
	tenants := map[string]bool{}
	for index, trace := range w.Traces {
		if tenants[trace.Tenant] = true; index < maxExampleCount {
			message.ExampleTraceIds = append(message.ExampleTraceIds, formatID(trace.Tag))
		}
	}
	message.TenantCount, message.CertificateRefusal = uint32(len(tenants)), w.CertificateRefusal
	return message
}

// ListNotices returns the unreachable switches on the path of the trace with tag, as of the last list of outages.
func (s *Service) ListNotices(tag mark.Tag) []*pb.Uncertainty {
	if notices := s.notices.Load(); notices != nil {
		return (*notices)[tag]
	}
	return nil
}

// sendOutages gives each subscriber its list at each value of outageRequests, until s.ctx ends.
func (s *Service) sendOutages() {
	for {
		select {
		case <-s.outageRequests:
		case <-s.ctx.Done():
			return
		}
		shares := s.refreshOutages()
		s.mutex.Lock()
		for _, session := range s.sessions {
			if session.subscription != nil {
				session.getMessageLocked().Outages = shares.GetList(session.name)
			}
		}
		s.mutex.Unlock()
	}
}

// refreshOutages returns the lists for the collectors, and updates the notices.
func (s *Service) refreshOutages() *ownership.OutageShares {
	ownerNames, liveCount := s.getOwners()
	s.healthMutex.Lock()
	defer s.healthMutex.Unlock()
	now := s.now()
	shares, notices := s.health.ShareOutages(now, ownerNames), map[mark.Tag][]*pb.Uncertainty{}
	for _, outage := range shares.All {
		tags := s.health.ListWaitingTraces(now, outage.GetSwitchId())
		if len(tags) == 0 || !s.isListed(now, outage, liveCount) {
			continue
		}
		notice := &pb.Uncertainty{
			Reason: pb.InconclusiveReason_hop_unreachable, SwitchId: outage.GetSwitchId(), UnreachableDuration: durationpb.New(time.Duration(outage.GetDuration())),
			Detail: s.health.GetCertificateRefusal(now, outage.GetSwitchId()),
		}
		for _, tag := range tags {
			notices[tag] = append(notices[tag], notice)
		}
	}
	s.notices.Store(&notices)
	return shares
}

// isListed gives the other collectors time to report that they reach the switch: a timeout is old when it is first reported. The caller
// holds healthMutex.
func (s *Service) isListed(now time.Duration, outage *pb.SwitchOutage, liveCount int) bool {
	duration := time.Duration(outage.GetDuration())
	if liveCount > 1 {
		duration = min(duration, s.health.GetReportedDuration(now, outage.GetSwitchId()))
	}
	return duration >= minListedOutage || outage.GetIsDown()
}
