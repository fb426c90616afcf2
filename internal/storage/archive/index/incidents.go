package index

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	incidentWorkerCount = 4
	// A shard is a range of incident keys with about shardRecordCount records. A worker holds the counts of one at a time.
	shardRecordCount  = 1 << 16
	exampleTraceCount = 5
)

// IncidentQuery selects the verdicts that are grouped.
type IncidentQuery struct {
	Since time.Time
	// AllowedTenants is as in Query.
	AllowedTenants []string
	Limit          int
	// Unarchived has further traces with verdicts. Those that the index has count once: they are at RemovedPosition or
	// later, or IsFinished, which may be nil, is true for them.
	Unarchived      []*Summary
	RemovedPosition uint64
	IsFinished      func(tag uint64) bool
	// FormatID returns the ID of a trace.
	FormatID func(tag uint64) string
	// GroupFindings, if it is set, gets up to MaxFindingCount findings, most traces first, and applies a limit in place of Limit.
	GroupFindings func(findings []*Finding) []Row
}

type rank struct{ key, traceCount, lastTime uint64 }

func compareRanks(a, b rank) int {
	if a.traceCount != b.traceCount {
		return cmp.Compare(b.traceCount, a.traceCount)
	}
	return cmp.Or(cmp.Compare(b.lastTime, a.lastTime), cmp.Compare(a.key, b.key))
}

// lossSource is losses that are sorted by key: those of a run, or of one tenant in it.
type lossSource struct {
	run    *run
	losses array
	order  lossOrder
	// hasCounts is set if the counts of the run sum up exactly the losses that the query selects.
	hasCounts bool
	// lossesByKey is nil unless locateKeys has scanned the source.
	lossesByKey map[uint64]array
}

func (s lossSource) getKeyField() int {
	if s.order == tenantFirst {
		return 1
	}
	return 0
}

// unarchivedLoss is a loss that the index lacks.
type unarchivedLoss struct {
	loss
	share *pb.IncidentShare
}

// grouping is the state of one ListIncidents. It first ranks all incidents, and then sums up those that it returns.
type grouping struct {
	query   IncidentQuery
	start   uint64
	sources []lossSource
	// recordCount is the number of records that ranking reads.
	recordCount int64
	// unarchived is sorted by key.
	unarchived []unarchivedLoss

	mutex sync.Mutex // Guards the fields below.
	// ranks has the best rankLimit incidents so far, and some others. No incident after worstRank is among the best.
	ranks     []rank
	rankLimit int
	worstRank rank
}

// ListIncidents returns the incidents with the most traces, and among equals the latest. With query.GroupFindings it returns
// the rows that this function selects, in their order.
func (v *View) ListIncidents(ctx context.Context, query IncidentQuery) ([]*pb.Incident, error) {
	g := &grouping{query: query, start: uint64(max(query.Since.UnixMilli(), v.head.GetExpiredTime()+1))} // Some earlier verdicts cannot be listed.
	g.selectUnarchived(v)
	g.recordCount = g.selectSources(v)
	if query.GroupFindings != nil {
		return g.listRows(ctx)
	}
	// A key does not show its kind, so the ranking is extended until it has enough incidents of the listed kinds.
	for rankLimit := query.Limit; ; rankLimit *= 8 {
		if err := g.rankIncidents(ctx, rankLimit); err != nil {
			return nil, err
		}
		incidents := make([]*pb.Incident, len(g.ranks))
		err := runParallel(ctx, len(g.ranks), func(worker *incidentWorker, index int) (err error) {
			incidents[index], err = g.buildIncident(worker, g.ranks[index].key)
			return err
		})
		if incidents = slices.DeleteFunc(incidents, isListedOnlyWithGroups); err != nil || len(incidents) >= query.Limit || len(g.ranks) < rankLimit {
			return incidents[:min(len(incidents), query.Limit)], err
		}
	}
}

// isListedOnlyWithGroups is true for the incidents that a client without ListIncidentsRequest.group_by_cause would take for an unreachable switch.
func isListedOnlyWithGroups(incident *pb.Incident) bool {
	return incident.GetUnproven() != nil && incident.GetUnproven().GetReason() != pb.InconclusiveReason_hop_unreachable
}

// rankIncidents sets ranks to the best limit incidents, in order.
func (g *grouping) rankIncidents(ctx context.Context, limit int) error {
	g.ranks, g.rankLimit, g.worstRank = nil, limit, rank{}
	shardBitCount := bits.Len64(uint64(g.recordCount / shardRecordCount))
	defer g.trimRanks()
	return runParallel(ctx, 1<<shardBitCount, func(worker *incidentWorker, shard int) error {
		first := uint64(shard) << (64 - shardBitCount)
		g.rankShard(worker, first, first|math.MaxUint64>>shardBitCount)
		return nil
	})
}

func (g *grouping) trimRanks() {
	slices.SortFunc(g.ranks, compareRanks)
	if len(g.ranks) > g.rankLimit {
		g.ranks, g.worstRank = g.ranks[:g.rankLimit], g.ranks[g.rankLimit]
	}
}

// incidentWorker is the memory that one goroutine reuses.
type incidentWorker struct {
	reader  pageReader
	ranks   map[uint64]rank
	tenants map[uint64]struct{}
}

func runParallel(ctx context.Context, count int, run func(worker *incidentWorker, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	for first := range incidentWorkerCount {
		group.Go(func() (err error) {
			worker := &incidentWorker{ranks: map[uint64]rank{}, tenants: map[uint64]struct{}{}}
			for index := first; index < count && err == nil; index += incidentWorkerCount {
				err = cmp.Or(groupContext.Err(), run(worker, index))
			}
			return err
		})
	}
	return group.Wait()
}

func (g *grouping) selectUnarchived(v *View) {
	isIndexed := map[uint64]bool{}
	var rowReader pageReader
	for _, r := range v.runs {
		for group := int64(0); group < r.groups.count && r.bounds.maxPosition >= g.query.RemovedPosition && len(g.query.Unarchived) > 0; group++ {
			if decodeBounds(r.groups.getSequentially(&v.reader, group)).maxPosition >= g.query.RemovedPosition {
				for row := range r.rows.slice(group*groupRowCount, min((group+1)*groupRowCount, r.rows.count)).all(&rowReader) {
					isIndexed[getField(row, tagField)] = true
				}
			}
		}
	}
	filter := Query{AllowedTenants: g.query.AllowedTenants, VerdictSince: time.UnixMilli(int64(g.start))}
	for _, summary := range g.query.Unarchived {
		// A trace stays in etcd below RemovedPosition if its segment was lost.
		if filter.Matches(summary) && !isIndexed[summary.Tag] && (g.query.IsFinished == nil || !g.query.IsFinished(summary.Tag) || v.FindTag(summary.Tag) == nil) {
			for _, share := range summary.Incidents {
				g.unarchived = append(g.unarchived, unarchivedLoss{newLoss(summary, share), share})
			}
		}
	}
	slices.SortFunc(g.unarchived, func(a, b unarchivedLoss) int { return cmp.Compare(a.key, b.key) })
}

// selectSources returns the number of records that ranking reads.
func (g *grouping) selectSources(v *View) (recordCount int64) {
	tenants := slices.Compact(slices.Sorted(slices.Values(g.query.AllowedTenants)))
	for _, r := range v.runs {
		switch {
		case r.bounds.maxVerdictTime < int64(g.start):
		case g.query.AllowedTenants != nil:
			for _, tenant := range tenants {
				hash := hashFields(tenantTerm, tenant)
				if losses := r.tenantLosses.selectRange(&v.reader, 0, hash, hash); losses.count > 0 {
					g.sources, recordCount = append(g.sources, lossSource{run: r, losses: losses, order: tenantFirst}), recordCount+losses.count
				}
			}
		case r.bounds.minVerdictTime >= int64(g.start):
			g.sources, recordCount = append(g.sources, lossSource{run: r, losses: r.losses, order: keyFirst, hasCounts: true}), recordCount+r.counts.count
		default:
			g.sources, recordCount = append(g.sources, lossSource{run: r, losses: r.losses, order: keyFirst}), recordCount+r.losses.count
		}
	}
	return recordCount
}

// readLosses yields the losses of source within the period whose keys are from first to last.
func (g *grouping) readLosses(reader *pageReader, source lossSource, first, last uint64) iter.Seq[loss] {
	return func(yield func(loss) bool) {
		for record := range source.losses.selectRange(reader, source.getKeyField(), first, last).all(reader) {
			if current := decodeLoss(record, source.order); current.time >= g.start && !yield(current) {
				return
			}
		}
	}
}

// getUnarchived returns the unarchived losses whose keys are from first to last.
func (g *grouping) getUnarchived(first, last uint64) []unarchivedLoss {
	start, _ := slices.BinarySearchFunc(g.unarchived, first, func(a unarchivedLoss, key uint64) int { return cmp.Compare(a.key, key) })
	end := start
	for end < len(g.unarchived) && g.unarchived[end].key <= last {
		end++
	}
	return g.unarchived[start:end]
}

// rankShard keeps the best incidents whose keys are from first to last.
func (g *grouping) rankShard(worker *incidentWorker, first, last uint64) {
	clear(worker.ranks)
	// pending sums up adjacent records of one key.
	var pending rank
	flush := func() {
		if earlier := worker.ranks[pending.key]; pending.traceCount > 0 {
			worker.ranks[pending.key] = rank{pending.key, earlier.traceCount + pending.traceCount, max(earlier.lastTime, pending.lastTime)}
		}
	}
	add := func(key, traceCount, lastTime uint64) {
		if key != pending.key {
			flush()
			pending = rank{key: key}
		}
		pending.traceCount, pending.lastTime = pending.traceCount+traceCount, max(pending.lastTime, lastTime)
	}
	for _, source := range g.sources {
		if source.hasCounts {
			for record := range source.run.counts.selectRange(&worker.reader, 0, first, last).all(&worker.reader) {
				add(getField(record, 0), getField(record, 1), getField(record, 2))
			}
			continue
		}
		for current := range g.readLosses(&worker.reader, source, first, last) {
			add(current.key, 1, current.time)
		}
	}
	for _, current := range g.getUnarchived(first, last) {
		add(current.key, 1, current.time)
	}
	flush()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, current := range worker.ranks {
		if compareRanks(current, g.worstRank) < 0 {
			g.ranks = append(g.ranks, current)
		}
		if len(g.ranks) > 2*g.rankLimit {
			g.trimRanks()
		}
	}
}

// tally sums up the losses of one incident.
type tally struct {
	traceCount, packetCount, firstTime uint64
	// examples has the latest losses, the last first.
	examples   []loss
	tenants    map[uint64]struct{}
	lastTenant uint64
}

func (t *tally) add(added loss) {
	if t.traceCount == 0 {
		t.firstTime = added.time
	}
	if t.traceCount == 0 || added.tenant != t.lastTenant {
		t.tenants[added.tenant], t.lastTenant = struct{}{}, added.tenant
	}
	t.traceCount, t.packetCount, t.firstTime = t.traceCount+1, t.packetCount+uint64(added.packetCount), min(t.firstTime, added.time)
	index := len(t.examples)
	for index > 0 && (added.time > t.examples[index-1].time || added.time == t.examples[index-1].time && added.tag > t.examples[index-1].tag) {
		index--
	}
	// A trace may have several losses in a group of incidents.
	if index < exampleTraceCount && (index == 0 || t.examples[index-1].tag != added.tag) {
		t.examples = slices.Insert(t.examples[:min(len(t.examples), exampleTraceCount-1)], index, added)
	}
}

// locateKeys finds the losses of keys in each source whose scan is faster than a search for each key. buildIncident then takes only those keys.
func (g *grouping) locateKeys(keys map[uint64]bool) {
	var reader pageReader
	for sourceIndex, source := range g.sources {
		if int64(len(keys))*searchCostInRecords <= source.losses.count {
			continue
		}
		located := map[uint64]array{}
		for start, end := int64(0), int64(0); start < source.losses.count; start = end {
			key := getField(source.losses.getSequentially(&reader, start), source.getKeyField())
			for end < source.losses.count && getField(source.losses.getSequentially(&reader, end), source.getKeyField()) == key {
				end++
			}
			if keys[key] {
				located[key] = source.losses.slice(start, end)
			}
		}
		g.sources[sourceIndex].lossesByKey = located
	}
}

func (g *grouping) buildIncident(worker *incidentWorker, key uint64) (*pb.Incident, error) {
	clear(worker.tenants)
	sum := tally{tenants: worker.tenants}
	runsBySite := map[uint64]*run{}
	for _, source := range g.sources {
		first, last := key, key
		if source.lossesByKey != nil {
			source.losses, first, last = source.lossesByKey[key], 0, math.MaxUint64
		}
		var previousSite uint64
		for current := range g.readLosses(&worker.reader, source, first, last) {
			if sum.add(current); current.site != previousSite {
				runsBySite[current.site], previousSite = source.run, current.site
			}
		}
	}
	var share *pb.IncidentShare
	addSite := func(added *pb.IncidentShare) {
		if share == nil {
			share = proto.CloneOf(added)
		}
		generalizeSite(share.GetSite(), added.GetSite())
	}
	for _, current := range g.getUnarchived(key, key) {
		sum.add(current.loss)
		addSite(current.share)
	}
	for site, r := range runsBySite {
		stored := &pb.IncidentShare{}
		if err := proto.Unmarshal(r.sites.get(&worker.reader, site), stored); err != nil {
			return nil, err
		}
		addSite(stored)
	}
	switch packetCount := uint32(min(sum.packetCount, math.MaxUint32)); {
	case share.GetUnproven() != nil:
		share.Unproven.PacketCount = packetCount
	case share.GetSite() == nil:
		return nil, fmt.Errorf("the index lacks the site of incident %s", FormatIncidentKey(key))
	default:
		share.Site.PacketCount = packetCount
	}
	incident := &pb.Incident{Key: FormatIncidentKey(key), Site: share.GetSite(), Unproven: share.GetUnproven()}
	g.setTotals(incident, &sum)
	return incident, nil
}

// setTotals sets the counts of traces and tenants, the times and the examples of incident.
func (g *grouping) setTotals(incident *pb.Incident, sum *tally) {
	incident.TraceCount, incident.TenantCount = uint32(min(sum.traceCount, math.MaxUint32)), uint32(len(sum.tenants))
	if sum.traceCount > 0 {
		incident.FirstTime, incident.LastTime = timestamppb.New(time.UnixMilli(int64(sum.firstTime))), timestamppb.New(time.UnixMilli(int64(sum.examples[0].time)))
	}
	for _, current := range sum.examples {
		incident.ExampleTraceIds = append(incident.ExampleTraceIds, g.query.FormatID(current.tag))
	}
}
