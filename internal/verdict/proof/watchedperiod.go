package proof

import (
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxMigrationGap is for how long nothing may watch a migrating NIC. The period of no_traffic leaves that time out.
const maxMigrationGap = int64(2 * time.Second)

var migrationsFollowed = premise[directionQuestion]{"MigrationsFollowed", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	if !q.Applies(fact.Migrations) || q.sample.Direction == pb.Direction_reply {
		return fact.Result{}
	}
	for _, entry := range q.listEntries(q.sample) {
		for index := 1; index < len(entry); index++ {
			if gap := (fact.Interval{Start: entry[index-1].Open.End, End: entry[index].Open.Start}).EstimateDuration(); gap > maxMigrationGap {
				return entry[index].Hop.Fail(&fact.Fact{
					Kind: fact.MarkingPaused, SwitchID: entry[index].GetSwitchId(), Valid: fact.Always,
					Detail: fmt.Sprintf("no packet matched, but nothing watched the NIC for %s after it left %s", time.Duration(gap).Round(time.Second), entry[index-1].GetSwitchId()),
				})
			}
		}
	}
	return fact.Result{}
}}

// no_traffic is a statement about a period in which every entry of the flow was watched at once.
var entriesWatchedTogether = premise[directionQuestion]{"EntriesWatchedTogether", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	if !q.Applies(fact.GatewaysTogether) || q.sample.Direction == pb.Direction_reply {
		return fact.Result{}
	}
	period, last := q.findCommonInterval(q.sample)
	if len(q.listEntries(q.sample)) < 2 || 2*period.EstimateDuration() >= q.Evidence.GetWindow() {
		return fact.Result{}
	}
	return last.Hop.Fail(&fact.Fact{
		Kind: fact.MarkingPaused, SwitchID: last.GetSwitchId(), Valid: fact.Always,
		Detail: "no packet matched, but it began to watch so late that all first hops watched together for under half of the window",
	})
}}

// listEntries returns the origins of sample that are known to have opened, by the entry that they watched in turn.
func (a *Analysis) listEntries(sample *Sample) (entries [][]*fact.Sampling) {
	for index := range sample.Origins {
		origin := &sample.Origins[index]
		if origin.Open.EstimateDuration() == 0 {
			continue
		}
		if entryIndex := slices.IndexFunc(entries, func(entry []*fact.Sampling) bool {
			earlier := entry[len(entry)-1]
			return earlier.LacksPort() && a.isSameEntry(earlier.Origin, origin.Origin)
		}); entryIndex >= 0 {
			entries[entryIndex] = append(entries[entryIndex], origin)
		} else {
			entries = append(entries, []*fact.Sampling{origin})
		}
	}
	return entries
}

// findCommonInterval returns the time in which every entry of sample was watched by its longest origin, and the one of
// those that opened last. That is nil if none has opened.
func (a *Analysis) findCommonInterval(sample *Sample) (common fact.Interval, last *fact.Sampling) {
	for _, entry := range a.listEntries(sample) {
		longest := slices.MaxFunc(entry, func(left, right *fact.Sampling) int {
			return int(left.Open.EstimateDuration() - right.Open.EstimateDuration())
		})
		if last == nil {
			common, last = longest.Open, longest
		}
		if fact.CompareStarts(longest.Open, common) > 0 {
			common.Start, last = longest.Open.Start, longest
		}
		if (fact.Interval{Start: longest.Open.End, End: common.End}).EstimateDuration() > 0 {
			common.End = longest.Open.End
		}
	}
	return common, last
}
