package store

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"
	"unique"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// MaxIncidentPeriod is the longest period that ListIncidents accepts.
const MaxIncidentPeriod = 24 * time.Hour

const (
	// collectorClockTolerance is how far ahead a collector's clock may be for its verdicts to be listed.
	collectorClockTolerance = time.Hour
	exampleTraceCount       = 5
)

// siteKey is what the loss sites of one incident share: a hop with its reason and rule, or a link.
type siteKey struct {
	kind                                          pb.SiteKind
	reason                                        pb.DropReason
	switchID, previousSwitchID, ruleGroup, ruleID string
}

type lossEntry struct {
	site        unique.Handle[siteKey]
	tenant      unique.Handle[string]
	tag         mark.Tag
	timeMillis  int64
	packetCount uint32
}

// lossMinute is the decoded losses of the verdicts of one minute, in the order of time.
type lossMinute struct {
	keyCount int64
	entries  []lossEntry
	examples map[unique.Handle[siteKey]]*pb.LossSite
}

// lossCache keeps decoded minutes, by their Unix time. Losses are only added, or removed by retention long after, so
// a minute is current while etcd counts the same number of keys in it.
type lossCache struct {
	slot    chan struct{} // Guards minutes.
	minutes map[int64]*lossMinute
}

// ListIncidents groups the verdicts of the last period by loss site, and returns the limit groups with most traces.
func (s *Store) ListIncidents(ctx context.Context, period time.Duration, limit int) ([]*pb.Incident, error) {
	now := time.Now()
	minutes, err := s.readLossMinutes(ctx, now.Add(-period), now)
	if err != nil {
		return nil, err
	}
	type group struct {
		example     *pb.LossSite
		first, last lossEntry
		traceCount  uint32
		packetCount uint32
		tenants     map[unique.Handle[string]]struct{}
		latestTags  [exampleTraceCount]mark.Tag
	}
	groups := map[unique.Handle[siteKey]]*group{}
	startMillis := now.Add(-period).UnixMilli()
	for _, minute := range minutes {
		for _, entry := range minute.entries {
			if entry.timeMillis < startMillis {
				continue
			}
			current := groups[entry.site]
			if current == nil {
				current = &group{example: minute.examples[entry.site], first: entry, tenants: map[unique.Handle[string]]struct{}{}}
				groups[entry.site] = current
			}
			if current.last.tag != entry.tag { // A trace can name one site in both directions.
				current.latestTags[current.traceCount%exampleTraceCount] = entry.tag
				current.traceCount++
				current.tenants[entry.tenant] = struct{}{}
			}
			current.last = entry
			current.packetCount += entry.packetCount
		}
	}
	ranked := slices.SortedFunc(maps.Values(groups), func(a, b *group) int {
		if order := cmp.Or(cmp.Compare(b.traceCount, a.traceCount), cmp.Compare(b.last.timeMillis, a.last.timeMillis)); order != 0 {
			return order
		}
		return strings.Compare(a.example.GetSwitchId(), b.example.GetSwitchId())
	})
	var incidents []*pb.Incident
	for _, current := range ranked[:min(limit, len(ranked))] {
		incident := &pb.Incident{
			Site: proto.CloneOf(current.example), TraceCount: current.traceCount, TenantCount: uint32(len(current.tenants)),
			FirstTime: timestamppb.New(time.UnixMilli(current.first.timeMillis)), LastTime: timestamppb.New(time.UnixMilli(current.last.timeMillis)),
		}
		incident.Site.PacketCount = current.packetCount
		for age := range min(current.traceCount, exampleTraceCount) {
			incident.ExampleTraceIds = append(incident.ExampleTraceIds, FormatTraceID(current.latestTags[(current.traceCount-1-age)%exampleTraceCount]))
		}
		incidents = append(incidents, incident)
	}
	return incidents, nil
}

// readLossMinutes returns the minutes from that of start on that have losses. They are never modified.
func (s *Store) readLossMinutes(ctx context.Context, start, now time.Time) ([]*lossMinute, error) {
	release, err := kv.AcquireSlot(ctx, s.losses.slot)
	if err != nil {
		return nil, err
	}
	defer release()
	maps.DeleteFunc(s.losses.minutes, func(unixTime int64, _ *lossMinute) bool {
		return now.Sub(time.Unix(unixTime, 0)) > MaxIncidentPeriod+time.Minute
	})
	var startTimes []time.Time
	for startTime := start.Truncate(time.Minute); startTime.Before(now.Add(collectorClockTolerance)); startTime = startTime.Add(time.Minute) {
		startTimes = append(startTimes, startTime)
	}
	var minutes []*lossMinute
	for group := range slices.Chunk(startTimes, kv.MaxReadOperationCount) {
		var counts []clientv3.Op
		for _, startTime := range group {
			counts = append(counts, newLossRange(startTime, 0, 1).NewGet(clientv3.WithCountOnly()))
		}
		response, err := s.Transact(ctx, kv.BulkRead, counts...)
		if err != nil {
			return nil, err
		}
		for index, startTime := range group {
			keyCount := response.Responses[index].GetResponseRange().GetCount()
			if keyCount == 0 {
				continue
			}
			minute := s.losses.minutes[startTime.Unix()]
			if minute == nil || minute.keyCount != keyCount {
				if minute, err = s.readLossMinute(ctx, startTime, keyCount, response.Header.Revision); err != nil {
					return nil, err
				}
				s.losses.minutes[startTime.Unix()] = minute
			}
			minutes = append(minutes, minute)
		}
	}
	return minutes, nil
}

// readLossMinute reads in parts of about half a page. etcd counts the rest of a range for every page, so paging
// through the whole minute takes time quadratic in keyCount.
func (s *Store) readLossMinute(ctx context.Context, startTime time.Time, keyCount, revision int64) (*lossMinute, error) {
	minute := &lossMinute{keyCount: keyCount, examples: map[unique.Handle[siteKey]]*pb.LossSite{}}
	partCount := 1 + 2*keyCount/kv.ScanPageSize
	for partIndex := range partCount {
		if err := s.ScanRange(ctx, newLossRange(startTime, partIndex, partCount), revision, minute.addLoss); err != nil {
			return nil, err
		}
	}
	return minute, nil
}

// newLossRange returns the keys of one of partCount equal parts of the minute from startTime on.
func newLossRange(startTime time.Time, partIndex, partCount int64) layout.KeyRange {
	formatBound := func(index int64) string {
		return layout.FormatLossPrefix(startTime.Add(time.Duration(int64(time.Minute) * index / partCount)))
	}
	return layout.KeyRange{Start: formatBound(partIndex), End: formatBound(partIndex + 1)}
}

func (m *lossMinute) addLoss(entry *mvccpb.KeyValue) error {
	var loss pb.StoredLoss
	if err := layout.DecodeMessage(entry.Value, &loss); err != nil {
		return err
	}
	for _, site := range loss.GetSites() {
		if site.GetKind() != pb.SiteKind_before_hop {
			site.PreviousSwitchId = ""
		}
		key := unique.Make(siteKey{
			kind: site.GetKind(), reason: site.GetDrop().GetReason(), switchID: site.GetSwitchId(), previousSwitchID: site.GetPreviousSwitchId(),
			ruleGroup: site.GetDrop().GetRuleGroup(), ruleID: site.GetDrop().GetRuleId(),
		})
		m.examples[key] = site
		m.entries = append(m.entries, lossEntry{
			site: key, tenant: unique.Make(loss.GetTenant()), tag: layout.ParseTagKey(entry.Key),
			timeMillis: layout.ParseLossTime(entry.Key).UnixMilli(), packetCount: site.GetPacketCount(),
		})
	}
	return nil
}
