package etcdserver

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

const (
	hashCheckInterval = time.Minute
	alarmInterval     = 250 * time.Millisecond
	corruptSuffix     = ".corrupt"
)

// ErrCorrupt is returned by Run when the member's database differs from that of the majority. The next Run copies it
// from another member.
var ErrCorrupt = errors.New("this controller's database differs from that of the majority; it has been set aside, and the next start copies it from another controller")

// Like etcd's own metrics, these are in the default registry.
var (
	spaceAlarmGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "hoptrace_store_out_of_space", Help: "1 while etcd's NOSPACE alarm refuses writes, otherwise 0.",
	})
	corruptionCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "hoptrace_store_corruption_alarms_total", Help: "CORRUPT alarms that this member has seen: the members' databases differed.",
	})
)

// ExportSpaceAlarm sets hoptrace_store_out_of_space. An embedded member does so by itself.
func ExportSpaceAlarm(isRaised bool) {
	if isRaised {
		spaceAlarmGauge.Set(1)
	} else {
		spaceAlarmGauge.Set(0)
	}
}

// runHashChecks compares the hashes that all members compute of their keys while they compact, until ctx ends. It is the
// only one of etcd's three checks that goes by the majority. The others blame whoever differs from the leader or from
// any one peer, which would replace an intact database.
func runHashChecks(ctx context.Context, etcd *etcdserver.EtcdServer) {
	for contexttime.Sleep(ctx, hashCheckInterval) {
		if etcd.Leader() == etcd.MemberID() {
			etcd.CorruptionChecker().CompactHashCheck()
		}
	}
}

// watchAlarms returns ErrCorrupt when an alarm names this member. The member must be current, so that it replays no
// alarm that has been cleared since.
func (s *Server) watchAlarms(ctx context.Context, etcd *etcdserver.EtcdServer) error {
	for hadAlarm := false; contexttime.Sleep(ctx, alarmInterval); {
		ExportSpaceAlarm(len(listAlarms(etcd, etcdserverpb.AlarmType_NOSPACE)) > 0)
		alarms := listAlarms(etcd, etcdserverpb.AlarmType_CORRUPT)
		if len(alarms) > 0 && !hadAlarm {
			corruptionCounter.Inc()
			s.config.Logger.Error("the members' databases differ; member 0 means that no majority agrees", "member_id", alarms[0].GetMemberID())
		}
		hadAlarm = len(alarms) > 0
		if slices.ContainsFunc(alarms, func(alarm *etcdserverpb.AlarmMember) bool { return alarm.GetMemberID() == uint64(etcd.MemberID()) }) {
			return ErrCorrupt
		}
		if hadAlarm && etcd.Leader() == etcd.MemberID() {
			s.clearCorruptionAlarms(ctx, etcd, alarms)
		}
	}
	return ctx.Err()
}

// clearCorruptionAlarms lets requests resume once the member that an alarm names has stopped. An alarm that names none
// lasts until all members run, so that the next check can find a majority.
func (s *Server) clearCorruptionAlarms(ctx context.Context, etcd *etcdserver.EtcdServer, alarms []*etcdserverpb.AlarmMember) {
	ctx, cancel := context.WithTimeout(ctx, taskTimeout)
	defer cancel()
	members := s.ListMembers(ctx)
	for _, alarm := range alarms {
		if slices.ContainsFunc(members, func(member MemberStatus) bool {
			return member.ID == alarm.GetMemberID() && member.IsReachable || alarm.GetMemberID() == 0 && !member.IsReachable
		}) {
			continue
		}
		if err := clearAlarm(ctx, etcd, alarm); err != nil {
			s.config.Logger.Warn("could not clear a corruption alarm, and will try again", "error", err)
		}
	}
}

// setDatabaseAside makes the disk of a stopped etcd count as damaged, so that the disk guard replaces it.
func (s *Server) setDatabaseAside() error {
	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	path := datadir.ToBackendFileName(s.config.DataDirectory)
	return os.Rename(path, path+corruptSuffix)
}

// countEarlierCorruption counts again the corruption for which the last process has exited, before any scrape of its metrics.
func (s *Server) countEarlierCorruption() {
	if _, err := os.Stat(datadir.ToBackendFileName(s.config.DataDirectory) + corruptSuffix); err == nil && s.disk.Load().state.IsDamaged {
		corruptionCounter.Inc()
	}
}

func listAlarms(etcd *etcdserver.EtcdServer, kind etcdserverpb.AlarmType) []*etcdserverpb.AlarmMember {
	return slices.DeleteFunc(etcd.Alarms(), func(alarm *etcdserverpb.AlarmMember) bool { return alarm.GetAlarm() != kind })
}

func clearAlarm(ctx context.Context, etcd *etcdserver.EtcdServer, alarm *etcdserverpb.AlarmMember) error {
	_, err := etcd.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.GetMemberID(), Alarm: alarm.GetAlarm()})
	return err
}
