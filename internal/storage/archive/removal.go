package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

// removalIntervalCount intervals let a controller compare its files with the manifest, and report that.
const removalIntervalCount = repairIntervalCount + 2*reportIntervalCount + 1

// CheckRemoval returns an error if the running controller name may have segments that the others or the bucket lack.
// runningNames are controllers that run, although they may not have reported yet. It waits until the others have reported
// a copy of each segment that exists at the call, or that they lack one.
func (a *Archive) CheckRemoval(ctx context.Context, name string, runningNames ...string) error {
	current, err := a.readView(ctx)
	if err != nil {
		return err
	}
	for endPosition, deadline := current.head.GetEndPosition(), time.Now().Add(removalIntervalCount*a.config.Interval); ; {
		isFinal, refusal := a.checkReports(current, name, runningNames, endPosition)
		if isFinal || time.Now().After(deadline) || !contexttime.Sleep(ctx, a.config.Interval/10) {
			return refusal
		}
		if current, err = a.waitForRevision(ctx, 0); err != nil {
			return err
		}
	}
}

// checkReports is CheckRemoval for the reports of current. isFinal is false if a later report may change the result.
func (a *Archive) checkReports(current *view, name string, runningNames []string, endPosition uint64) (isFinal bool, err error) {
	liveNames := a.listLiveNodes(current)
	names := slices.Compact(slices.Sorted(slices.Values(slices.Concat(liveNames, runningNames))))
	if !slices.Contains(names, name) {
		return true, nil
	}
	if current.nodes[name].GetIsUploading() {
		return false, fmt.Errorf("controller %s is still uploading its segments to %s", name, a.config.Objects.Location())
	}
	// After a pause or a partition, has_copies is about a manifest from before it.
	fetchingNames := slices.DeleteFunc(slices.Clone(names), func(other string) bool {
		report := current.nodes[other]
		return other == name || slices.Contains(liveNames, other) && report.GetHasCopies() && (report.CopiedPosition == nil || report.GetCopiedPosition() >= endPosition)
	})
	// A controller that lacks copies itself is of no use to the others while one has them all.
	isIncomplete := func(other string) bool {
		return !current.nodes[other].GetHasCopies() && current.nodes[other].GetMissingSegmentCount() > 0
	}
	if len(fetchingNames) == 0 || isIncomplete(name) && len(fetchingNames) < len(names)-1 {
		return true, nil
	}
	index := slices.IndexFunc(fetchingNames, isIncomplete)
	return index >= 0 && !isIncomplete(name), fmt.Errorf("controller %s is still fetching the archive; wait until it is ready", fetchingNames[max(index, 0)])
}
