package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// Each controller reports every reportIntervalCount intervals, and is live for liveIntervalCount after that.
	reportIntervalCount = 2
	liveIntervalCount   = 5
	// A controller that could not archive leaves that to another for failureIntervalCount intervals.
	failureIntervalCount = 60
	// growthPeriod is the time over which the growth of the archive is measured.
	growthPeriod = 24 * time.Hour
)

// runReports does not wait for a view, so that the revision which the view is loaded from is pinned.
func (a *Archive) runReports(ctx context.Context) {
	// isCurrent is set once the view has caught up with the store after a load.
	for isCurrent := false; ctx.Err() == nil; {
		report := a.buildReport()
		report.IsLoading = report.GetIsLoading() || !isCurrent
		writeContext, cancel := context.WithTimeout(ctx, liveIntervalCount*a.config.Interval)
		report.PinnedRevision, report.ReportTime = a.readPinnedRevision(writeContext), a.clock.GetLatest()
		a.report.Store(report)
		// The store logs its own outages.
		_, err := a.store.Transact(writeContext, kv.BulkWrite, clientv3.OpPut(layout.ArchiveNodePrefix+a.config.Name, layout.EncodeMessage(report)))
		cancel()
		if err != nil && !report.GetIsLoading() && a.waitUntilReadable(ctx) {
			continue
		}
		// Readiness must reach the others at once: an operator who has waited for it may remove a controller next.
		sleepContext, cancel := context.WithTimeout(ctx, reportIntervalCount*a.config.Interval)
		if report.GetIsLoading() {
			_, err := a.readView(sleepContext)
			if isCurrent = err == nil; !isCurrent {
				<-sleepContext.Done()
			}
		} else {
			_, _ = a.copies.waitUntil(sleepContext, func(*copyStatus) bool { return (a.checkCopies() == nil) != report.GetHasCopies() }) // It fails at the timeout.
		}
		cancel()
	}
}

// waitUntilReadable withholds reports, which can be stored although this controller cannot read. It would stay the archiver.
func (a *Archive) waitUntilReadable(ctx context.Context) (hasFailed bool) {
	for ; !hasFailed || contexttime.Sleep(ctx, a.config.Interval); hasFailed = true {
		readContext, cancel := context.WithTimeout(ctx, liveIntervalCount*a.config.Interval)
		_, err := a.store.ReadRevision(readContext)
		if cancel(); err == nil {
			break
		}
	}
	return hasFailed
}

// readPinnedRevision returns the oldest revision that this controller is reading, or may start to read from now on.
func (a *Archive) readPinnedRevision(ctx context.Context) int64 {
	revision := a.store.GetAppliedRevision()
	if revision == 0 {
		revision, _ = a.store.ReadRevision(ctx) // After an error it is 0, and the write of the report fails too.
	}
	if pinned := a.store.GetPinnedRevision(); revision == 0 || pinned > 0 && pinned < revision {
		return pinned
	}
	return revision
}

func (a *Archive) buildReport() *pb.ArchiveNode {
	report := &pb.ArchiveNode{HasCopies: a.checkCopies() == nil, IsUploading: a.isUploading.Load()}
	report.HasLocalSegments = a.config.EarlierCopies == nil || !a.hasNoLocalFiles.Load()
	report.UnlistedBytes = uint64(a.unlistedDiskBytes.Load() + a.unlistedBucketBytes.Load())
	if copies, _ := a.copies.get(); copies != nil {
		report.MissingSegmentCount, report.CopiedPosition = uint64(copies.missingCount), copies.copiedPosition
	}
	report.MissingSegmentCount += a.uncopiedSegmentCount.Load()
	if last := a.archivingFailure.Load(); last != nil && time.Since(last.time) < failureIntervalCount*a.config.Interval {
		report.ArchivingError = strings.ToValidUTF8(last.text, "?")
	}
	if last := a.indexingError.Load(); last != nil {
		report.IndexingError = strings.ToValidUTF8(last.text, "?")
	}
	freeBytes, _ := objects.GetFreeBytes(a.config.Directory) // A disk that does not answer counts as full.
	report.FreeBytes, report.IsDiskLow = uint64(freeBytes), freeBytes < a.config.MinFreeBytes
	current, _ := a.view.get()
	if report.IsLoading = current == nil || current.head == nil || a.store.GetAppliedRevision() == 0; report.GetIsLoading() {
		return report
	}
	indexed := a.index.State()
	if end := current.head.GetEndPosition(); indexed.GetEndPosition() < end {
		report.UnindexedTraceCount = end - max(indexed.GetEndPosition(), current.head.GetStartPosition())
	}
	current.segments.Scan(func(_ uint64, info *pb.Segment) bool {
		if a.lostSegments.has(info) || slices.ContainsFunc(indexed.GetGaps(), func(gap *pb.Segment) bool { return current.findSegment(gap.GetFirstPosition()) == info }) {
			report.LostSegmentCount++
		}
		return true
	})
	if archiveBytes := current.countBytes(); archiveBytes > 0 && a.clock.GetLatest() != 0 {
		localBytes := a.index.GetDiskBytes()
		if _, isReplicated := a.config.Objects.(*objects.Replicated); isReplicated {
			localBytes += archiveBytes
		}
		growth := estimateGrowth(current.segments.Values(), time.UnixMilli(a.clock.GetLatest()), a.config.Retention) * float64(localBytes) / float64(archiveBytes)
		if growth > 0 {
			report.DaysUntilFull = new(float64(max(freeBytes-a.config.MinFreeBytes, 0)) / growth)
		}
	}
	return report
}

// isStalled reports whether this controller's last attempt to archive has failed, and no other has succeeded since. Unlike the
// report of the failure, which only hands the work on, it lasts while the controllers take turns.
func (a *Archive) isStalled() bool {
	current, _ := a.view.get()
	return current != nil && a.archivingFailure.Load() != nil && current.finishedTags.Len() > 0 && current.head.GetEndPosition() == a.failedPosition.Load()
}

// expireOldReports follows a load, which has taken every stored report as just received, also that of a removed controller.
func (a *Archive) expireOldReports(nodes map[string]nodeReport) {
	var newestTime int64
	for _, report := range nodes {
		newestTime = max(newestTime, report.GetReportTime())
	}
	for name, report := range nodes {
		if newestTime-report.GetReportTime() > (liveIntervalCount * a.config.Interval).Milliseconds() {
			nodes[name] = nodeReport{report.ArchiveNode, report.receiveTime.Add(-liveIntervalCount * a.config.Interval)}
		}
	}
}

func (v *view) countBytes() (byteCount int64) {
	v.segments.Scan(func(_ uint64, info *pb.Segment) bool {
		byteCount += info.GetSize()
		return true
	})
	return byteCount
}

// estimateGrowth returns the bytes a day that recent segments have added, less those that expire in as long a period.
func estimateGrowth(segments []*pb.Segment, now time.Time, retention time.Duration) float64 {
	end := now.UnixMilli()
	period := min(growthPeriod.Milliseconds(), retention.Milliseconds(), max(end-segments[0].GetFirstRetentionStart(), time.Minute.Milliseconds()))
	// countFrom returns the bytes of info from start on, as if its traces were spread evenly.
	countFrom := func(info *pb.Segment, start int64) float64 {
		span := max(info.GetRetentionStart()-info.GetFirstRetentionStart(), 0) + 1
		return float64(info.GetSize()) * float64(min(max(info.GetRetentionStart()+1-start, 0), span)) / float64(span)
	}
	var netBytes float64
	for _, info := range segments {
		expiringBytes := float64(info.GetSize()) - countFrom(info, end+period-retention.Milliseconds())
		netBytes += countFrom(info, end-period) - expiringBytes
	}
	return netBytes * float64((24 * time.Hour).Milliseconds()) / float64(period)
}

// listLiveNodes returns the names of the controllers with a recent report, sorted.
func (a *Archive) listLiveNodes(current *view) (names []string) {
	for name, report := range current.nodes {
		if time.Since(report.receiveTime) < liveIntervalCount*a.config.Interval {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// isArchiver reports whether this controller should change the manifest: it is the preferred one, or there is none.
func (a *Archive) isArchiver(current *view) bool {
	name := a.findPreferredArchiver(current)
	return name == "" || name == a.config.Name
}

// findPreferredArchiver returns the first controller that is live, has loaded the manifest, has not failed and has space, or "".
func (a *Archive) findPreferredArchiver(current *view) string {
	return a.findLoadedNode(current, func(report nodeReport) bool { return report.GetArchivingError() == "" && !report.GetIsDiskLow() })
}

// isFirstLoadedNode reports whether no other controller that is live and has loaded the manifest precedes this one.
func (a *Archive) isFirstLoadedNode(current *view) bool {
	name := a.findLoadedNode(current, func(nodeReport) bool { return true })
	return name == "" || name == a.config.Name
}

func (a *Archive) findLoadedNode(current *view, isEligible func(nodeReport) bool) string {
	for _, name := range a.listLiveNodes(current) {
		if report := current.nodes[name]; !report.GetIsLoading() && isEligible(report) {
			return name
		}
	}
	return ""
}

// CheckSpace returns an error while so many disks are nearly full that new traces should be refused. The acknowledged
// ones then still finish, and are archived.
func (a *Archive) CheckSpace() error {
	current, _ := a.view.get()
	if current == nil {
		return nil
	}
	names := a.listLiveNodes(current)
	lowNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !current.nodes[name].GetIsDiskLow() })
	if len(lowNames) > 0 && 2*len(lowNames) >= len(names) {
		return fmt.Errorf("the disks of %s have less than %d free bytes; free space or shorten --retention", strings.Join(lowNames, ", "), a.config.MinFreeBytes)
	}
	return nil
}

// GetStatus returns nil until the manifest is loaded.
func (a *Archive) GetStatus() *pb.ArchiveStatus {
	current, _ := a.view.get()
	if current == nil || current.head == nil {
		return nil
	}
	status := &pb.ArchiveStatus{
		Location: a.config.Objects.Location(), TraceCount: current.head.GetEndPosition() - current.head.GetStartPosition(),
		SizeBytes: uint64(current.countBytes()), SegmentCount: uint64(current.segments.Len()),
		WaitingTraceCount: uint64(max(current.finishedTags.Len()-int(current.head.GetEndPosition()-current.removedPosition), 0)),
		Retention:         durationpb.New(a.config.Retention), EvidenceRetention: durationpb.New(a.config.EvidenceRetention),
	}
	for _, name := range a.listLiveNodes(current) {
		report := current.nodes[name]
		status.UnlistedBytes = max(status.GetUnlistedBytes(), report.GetUnlistedBytes())
		status.LostSegmentCount = max(status.GetLostSegmentCount(), report.GetLostSegmentCount())
		var loadingError string
		if report.GetIsLoading() {
			loadingError = "it has not loaded the traces and the manifest"
		}
		status.Nodes = append(status.Nodes, &pb.ArchiveNodeStatus{
			Name: name, FreeBytes: report.GetFreeBytes(), MissingSegmentCount: report.GetMissingSegmentCount(), UnindexedTraceCount: report.GetUnindexedTraceCount(),
			DaysUntilFull: report.DaysUntilFull, Error: cmp.Or(report.GetArchivingError(), report.GetIndexingError(), loadingError),
		})
	}
	return status
}
