package index

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const incidentWorkerCount = 4

// IncidentQuery selects the verdicts that are grouped.
type IncidentQuery struct {
	Since time.Time
	// AllowedTenants is as in Query.
	AllowedTenants []string
	Limit          int
	// Unarchived has further traces with verdicts, in descending order of tag. Those that the index has count once.
	Unarchived []*pb.TraceSummary
	// FormatID returns the ID of a trace.
	FormatID func(tag uint64) string
}

type rank struct{ key, traceCount, lastTime uint64 }

func compareRanks(a, b rank) int {
	return cmp.Or(cmp.Compare(b.traceCount, a.traceCount), cmp.Compare(b.lastTime, a.lastTime), cmp.Compare(a.key, b.key))
}

type bucket struct{ shift, number uint64 }

// grouping is the state of one ListIncidents. It first ranks all incidents by their counts, and then reads the tallies
// of those that it returns. Single losses are read only for the start of the period, or for a query by tenant.
type grouping struct {
	view  *View
	query IncidentQuery
	start uint64
	// unarchived has the traces of the query that the index lacks.
	unarchived map[uint64]*pb.TraceSummary

	mutex sync.Mutex // Guards the fields below.
	// ranks has the best incidents so far, in order.
	ranks   []rank
	buckets map[bucket]bool
}

// ListIncidents returns the incidents with the most traces, and among equals the latest.
func (v *View) ListIncidents(ctx context.Context, query IncidentQuery) ([]*pb.Incident, error) {
	g := &grouping{view: v, query: query, buckets: map[bucket]bool{}, unarchived: map[uint64]*pb.TraceSummary{}}
	g.start = uint64(max(query.Since.UnixMilli(), v.head.GetExpiredTime()+1)) // Some earlier verdicts cannot be listed.
	if err := g.selectUnarchived(); err != nil {
		return nil, err
	}
	var shards [shardCount]map[uint64]rank
	for index := range shards {
		shards[index] = map[uint64]rank{}
	}
	if err := g.visitLosses(ctx, func(current loss) { addRank(shards[current.key>>shardShift], rank{current.key, 1, current.time}) }); err != nil {
		return nil, err
	}
	if err := runParallel(ctx, shardCount, func(shard int) error {
		ranks := shards[shard]
		shards[shard] = nil
		return g.rankShard(uint64(shard), ranks)
	}); err != nil {
		return nil, err
	}
	losses := map[uint64][]loss{}
	for _, current := range g.ranks {
		losses[current.key] = nil
	}
	if err := g.visitLosses(ctx, func(current loss) {
		if earlier, isRanked := losses[current.key]; isRanked {
			losses[current.key] = append(earlier, current)
		}
	}); err != nil {
		return nil, err
	}
	buckets := slices.SortedFunc(maps.Keys(g.buckets), func(a, b bucket) int { return cmp.Or(cmp.Compare(a.shift, b.shift), cmp.Compare(a.number, b.number)) })
	incidents := make([]*pb.Incident, len(g.ranks))
	err := runParallel(ctx, len(g.ranks), func(index int) (err error) {
		key := g.ranks[index].key
		incidents[index], err = g.buildIncident(key, losses[key], buckets)
		return err
	})
	return slices.DeleteFunc(incidents, func(incident *pb.Incident) bool { return incident == nil }), err
}

func runParallel(ctx context.Context, count int, run func(index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(incidentWorkerCount)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return run(index) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (g *grouping) selectUnarchived() error {
	cursors := &cursorSet{view: g.view}
	rows := cursors.open(rowKind)
	filter := Query{AllowedTenants: g.query.AllowedTenants, VerdictSince: time.UnixMilli(int64(g.start))}
	for _, summary := range g.query.Unarchived {
		if filter.Matches(summary) && rows.get(summary.GetTag()) == nil {
			g.unarchived[summary.GetTag()] = summary
		}
	}
	return cursors.close()
}

func addRank(ranks map[uint64]rank, added rank) {
	earlier := ranks[added.key]
	ranks[added.key] = rank{added.key, earlier.traceCount + added.traceCount, max(earlier.lastTime, added.lastTime)}
}

// visitLosses passes the losses of the period that rankShard does not count to visit.
func (g *grouping) visitLosses(ctx context.Context, visit func(loss)) error {
	var losses []loss
	for _, summary := range g.unarchived {
		losses = appendLosses(losses[:0], summary)
		for _, current := range losses {
			visit(current)
		}
	}
	visitValue := func(value []byte) error {
		for ; len(value) > 0; value = value[lossSize:] {
			if current := decodeLoss(value); current.time >= g.start {
				visit(current)
			}
		}
		return ctx.Err()
	}
	if g.query.AllowedTenants == nil {
		return readValue(g.view.snapshot, formatKey(lossesKind, g.start>>fineShift), visitValue)
	}
	// The counts show which buckets exist, at less cost than the keys of all tenants.
	numbers := map[uint64]bool{}
	for shard := range uint64(shardCount) {
		start, end := formatKey(countsKind, coarseShift, shard, g.start>>coarseShift), formatKey(countsKind, coarseShift, shard+1)
		if err := scanKeys(g.view.snapshot, start, end, func(key, _ []byte) error {
			numbers[parseKey(key, 2)] = true
			return nil
		}); err != nil {
			return err
		}
	}
	var err error
	for _, tenant := range slices.Compact(slices.Sorted(slices.Values(g.query.AllowedTenants))) {
		for coarse := range numbers {
			for number := max(coarse<<(coarseShift-middleShift), g.start>>middleShift); number>>(coarseShift-middleShift) == coarse && err == nil; number++ {
				err = readValue(g.view.snapshot, formatKey(tenantLossesKind, number, hashFields(tenantTerm, tenant)), visitValue)
			}
		}
	}
	return err
}

// rankShard adds to ranks the counts of the buckets that follow the first fine one, and keeps the best incidents.
func (g *grouping) rankShard(shard uint64, ranks map[uint64]rank) error {
	var buckets []bucket
	for level, shift := range bucketShifts {
		if g.query.AllowedTenants != nil {
			break
		}
		end := uint64(maxNumber)
		if level+1 < len(bucketShifts) {
			end = (g.start>>bucketShifts[level+1] + 1) << (bucketShifts[level+1] - shift)
		}
		if err := scanKeys(g.view.snapshot, formatKey(countsKind, shift, shard, g.start>>shift+1), formatKey(countsKind, shift, shard, end), func(key, value []byte) error {
			number := parseKey(key, 2)
			buckets = append(buckets, bucket{shift, number})
			for order := binary.BigEndian; len(value) > 0; value = value[countSize:] {
				addRank(ranks, rank{order.Uint64(value), uint64(order.Uint32(value[8:])), number<<shift + uint64(order.Uint32(value[12:]))})
			}
			return nil
		}); err != nil {
			return err
		}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, current := range buckets {
		g.buckets[current] = true
	}
	for _, current := range ranks {
		if len(g.ranks) < g.query.Limit || compareRanks(current, g.ranks[len(g.ranks)-1]) < 0 {
			index, _ := slices.BinarySearchFunc(g.ranks, current, compareRanks)
			g.ranks = slices.Insert(g.ranks[:min(len(g.ranks), g.query.Limit-1)], index, current)
		}
	}
	return nil
}

// buildIncident returns nil if the incident's latest trace has expired, as one with a verdict time in the future can.
func (g *grouping) buildIncident(key uint64, losses []loss, buckets []bucket) (*pb.Incident, error) {
	var sum tally
	if len(losses) > 0 {
		sum = newTally(losses)
	}
	var err error
	for _, current := range buckets {
		err = errors.Join(err, readValue(g.view.snapshot, formatKey(tallyKind, current.shift, current.number, key), func(value []byte) error {
			sum.add(decodeTally(value))
			return nil
		}))
	}
	if err != nil {
		return nil, err
	}
	latest := g.unarchived[sum.examples[0].tag]
	if latest == nil {
		if latest, err = g.view.GetSummary(sum.examples[0].tag); latest == nil {
			return nil, err
		}
	}
	share, packetCount := proto.CloneOf(findShare(latest, key)), uint32(min(sum.packetCount, math.MaxUint32))
	if share.GetSite() == nil {
		share.Unproven.PacketCount = packetCount
	} else if share.Site.PacketCount = packetCount; sum.sender == 0 {
		share.Site.PreviousSwitchId = ""
	}
	incident := &pb.Incident{
		Key: FormatIncidentKey(key), Site: share.GetSite(), Unproven: share.GetUnproven(),
		TraceCount: uint32(min(sum.traceCount, math.MaxUint32)), TenantCount: uint32(len(sum.tenants) / 8),
		FirstTime: timestamppb.New(time.UnixMilli(int64(sum.firstTime))), LastTime: timestamppb.New(time.UnixMilli(int64(sum.examples[0].time))),
	}
	for _, current := range sum.examples {
		incident.ExampleTraceIds = append(incident.ExampleTraceIds, g.query.FormatID(current.tag))
	}
	return incident, nil
}
