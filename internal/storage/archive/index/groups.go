package index

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// MaxFindingCount bounds the time and memory of a grouping. It exceeds the switches of a region.
	MaxFindingCount = 1 << 17
	// MaxMemberCount is the most members that a group lists.
	MaxMemberCount = 10
	// searchCostInRecords is the number of records that a scan reads in the time of one binary search.
	searchCostInRecords = 512
)

// Finding is an incident before grouping: the verdicts that name one site or one unproven switch.
type Finding struct {
	Key, TraceCount, PacketCount uint64
	// Share has the site, or the unproven cause, of one of the verdicts. It must not be modified.
	Share *pb.IncidentShare
}

// Row is one incident of a grouped list.
type Row struct {
	// Keys has the keys of the row's findings, most traces first. No other row has any of them.
	Keys []uint64
	// Group is nil for a row that is one finding. ListIncidents adds its members, counts, times and examples.
	Group *pb.Incident
	// FurtherTenants count as tenants of Group, beside those of its findings.
	FurtherTenants []string
}

func (g *grouping) listRows(ctx context.Context) ([]*pb.Incident, error) {
	findings, err := g.listFindings(ctx)
	if err != nil {
		return nil, err
	}
	rows := g.query.GroupFindings(findings)
	if err := g.tallyGroups(ctx, rows); err != nil {
		return nil, err
	}
	memberKeys := map[uint64]bool{}
	for _, row := range rows {
		for _, key := range row.Keys[:min(len(row.Keys), MaxMemberCount)] {
			memberKeys[key] = true
		}
	}
	g.locateKeys(memberKeys)
	incidents := make([]*pb.Incident, len(rows))
	return incidents, runParallel(ctx, len(rows), func(worker *incidentWorker, index int) error {
		row := rows[index]
		members := make([]*pb.Incident, min(len(row.Keys), MaxMemberCount))
		for memberIndex := range members {
			member, err := g.buildIncident(worker, row.Keys[memberIndex])
			if err != nil {
				return err
			}
			members[memberIndex] = member
		}
		if row.Group == nil {
			incidents[index] = members[0]
		} else {
			incidents[index], row.Group.Members, row.Group.MemberCount = row.Group, members, uint32(len(row.Keys))
		}
		return nil
	})
}

func (g *grouping) listFindings(ctx context.Context) ([]*Finding, error) {
	if err := g.rankIncidents(ctx, MaxFindingCount); err != nil {
		return nil, err
	}
	findings, findingsByKey := make([]*Finding, len(g.ranks)), make(map[uint64]*Finding, len(g.ranks))
	for index, ranked := range g.ranks {
		findings[index] = &Finding{Key: ranked.key, TraceCount: ranked.traceCount}
		findingsByKey[ranked.key] = findings[index]
	}
	for _, current := range g.unarchived {
		if finding := findingsByKey[current.key]; finding != nil {
			finding.Share, finding.PacketCount = current.share, finding.PacketCount+uint64(current.packetCount)
		}
	}
	var siteReader pageReader
	for _, source := range g.sources {
		err := visitLosses(ctx, g, source, findingsByKey, func(finding *Finding, current loss) error {
			if finding.PacketCount += uint64(current.packetCount); finding.Share != nil {
				return nil
			}
			finding.Share = &pb.IncidentShare{}
			return proto.Unmarshal(source.run.sites.get(&siteReader, current.site), finding.Share)
		})
		if err != nil {
			return nil, err
		}
	}
	for _, finding := range findings {
		if finding.Share.GetSite() == nil && finding.Share.GetUnproven() == nil {
			return nil, fmt.Errorf("the index lacks the site of incident %s", FormatIncidentKey(finding.Key))
		}
	}
	return findings, nil
}

// visitLosses passes each loss of source that is within the period and has a key of values to visit, with that key's value.
func visitLosses[Value any](ctx context.Context, g *grouping, source lossSource, values map[uint64]*Value, visit func(*Value, loss) error) error {
	var reader pageReader
	visitRange := func(first, last uint64) error {
		for current := range g.readLosses(&reader, source, first, last) {
			if value := values[current.key]; value != nil {
				if err := visit(value, current); err != nil {
					return err
				}
			}
		}
		return ctx.Err()
	}
	if int64(len(values))*searchCostInRecords > source.losses.count {
		return visitRange(0, 1<<64-1)
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if err := visitRange(key, key); err != nil {
			return err
		}
	}
	return nil
}

// groupTally is the tally of a group, in which a trace may have several losses. All those of one trace are in one source.
type groupTally struct {
	tally
	// sourceTags has the tag of each loss that the current source has added.
	sourceTags []uint64
}

func (t *groupTally) addLoss(added loss) {
	t.add(added)
	t.sourceTags = append(t.sourceTags, added.tag)
}

// finishSource counts each trace of the current source once.
func (t *groupTally) finishSource() {
	slices.Sort(t.sourceTags)
	t.traceCount -= uint64(len(t.sourceTags) - len(slices.Compact(t.sourceTags)))
	t.sourceTags = nil
}

// tallyGroups sets the totals of each Row.Group.
func (g *grouping) tallyGroups(ctx context.Context, rows []Row) error {
	tallies, talliesByKey := map[*pb.Incident]*groupTally{}, map[uint64]*groupTally{}
	for _, row := range rows {
		if row.Group == nil {
			continue
		}
		sum := &groupTally{tally: tally{tenants: map[uint64]struct{}{}}}
		tallies[row.Group] = sum
		for _, key := range row.Keys {
			talliesByKey[key] = sum
		}
		for _, tenant := range row.FurtherTenants {
			sum.tenants[hashFields(tenantTerm, tenant)] = struct{}{}
		}
	}
	finishSource := func() {
		for _, sum := range tallies {
			sum.finishSource()
		}
	}
	for _, current := range g.unarchived {
		if sum := talliesByKey[current.key]; sum != nil {
			sum.addLoss(current.loss)
		}
	}
	finishSource()
	for _, source := range g.sources {
		if err := visitLosses(ctx, g, source, talliesByKey, func(sum *groupTally, current loss) error {
			sum.addLoss(current)
			return nil
		}); err != nil {
			return err
		}
		finishSource()
	}
	for group, sum := range tallies {
		g.setTotals(group, &sum.tally)
	}
	return nil
}
