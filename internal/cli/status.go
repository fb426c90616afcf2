package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxStatusSwitchCount is the most unreachable switches in a status.
const maxStatusSwitchCount = 50

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Print the state of the controllers, the collectors and the store", Args: cobra.NoArgs}
	return withSession(command, func(s *session, _ []string) error {
		status, err := s.client.GetStatus(s.ctx)
		if err != nil {
			return err
		}
		overview := &table{header: []string{"Version", "Running traces", "Switches", "VMs", "Store", "Caller"}}
		overview.addRow(status.GetVersion(), fmt.Sprint(status.GetRunningTraceCount()), fmt.Sprint(status.GetSwitchCount()), fmt.Sprint(status.GetVmCount()),
			fmt.Sprintf("%.1f of %d MiB", float64(status.GetStoreSizeBytes())/(1<<20), status.GetStoreQuotaBytes()>>20),
			fmt.Sprintf("%s (%s)", status.GetCallerName(), status.GetCallerRole()))
		controllers := &table{header: []string{"Controller", "Peer address", "State"}}
		for _, controller := range status.GetControllers() {
			controllers.addRow(controller.GetName(), controller.GetAddress(), describeController(controller))
		}
		collectors := &table{header: []string{"Collector", "Address", "Running traces"}}
		for _, collector := range status.GetCollectors() {
			collectors.addRow(collector.GetName(), collector.GetAddress(), describeLoad(collector))
		}
		if status.GetAreCollectorsUnknown() {
			s.printNotice("The controller's writes to the store fail, so it cannot tell which collectors run. Check the store's quota and quorum.")
		} else if len(status.GetCollectors()) == 0 {
			s.printNotice("No collector is running: traces are acknowledged, but get no verdict until one starts.")
		}
		if status.GetOverdueTraceCount() > 0 {
			s.printNotice("Overdue: %s without a verdict a minute after the deadline.", explain.FormatCount(status.GetOverdueTraceCount(), "trace"))
		}
		if len(status.GetUnreachableSwitches()) >= maxStatusSwitchCount {
			s.printNotice("More than %d switches may be unreachable: see hoptrace incidents --limit 0.", maxStatusSwitchCount)
		}
		return s.printResult(status, slices.Concat([]*table{overview, controllers, collectors},
			buildUnreachableTables(status.GetUnreachableSwitches()), buildArchiveTables(status.GetArchive()))...)
	})
}

// buildUnreachableTables returns no table if switches is empty.
func buildUnreachableTables(switches []*pb.UnreachableSwitch) []*table {
	if len(switches) == 0 {
		return nil
	}
	result := &table{header: []string{"Switch", "State (provisional)", "Running traces", "Tenants", "Example"}}
	for _, unreachable := range switches {
		result.addRow(unreachable.GetSwitchId(), explain.DescribeUnreachable(unreachable), fmt.Sprint(unreachable.GetRunningTraceCount()),
			fmt.Sprint(unreachable.GetTenantCount()), getFirstID(unreachable.GetExampleTraceIds()))
	}
	return []*table{result}
}

func getFirstID(ids []string) string { return strings.Join(ids[:min(1, len(ids))], "") }

func buildArchiveTables(archive *pb.ArchiveStatus) []*table {
	if archive == nil {
		return nil
	}
	size := formatBytes(archive.GetSizeBytes())
	if archive.GetUnlistedBytes() > 0 {
		size += fmt.Sprintf(" and %s of old segments", formatBytes(archive.GetUnlistedBytes()))
	}
	overview := &table{header: []string{"Archive", "Traces", "Size", "Segments", "Lost segments", "Waiting traces", "Retention", "Evidence retention"}}
	overview.addRow(archive.GetLocation(), fmt.Sprint(archive.GetTraceCount()), size, fmt.Sprint(archive.GetSegmentCount()),
		fmt.Sprint(archive.GetLostSegmentCount()), fmt.Sprint(archive.GetWaitingTraceCount()), formatRetention(archive.GetRetention()), formatRetention(archive.GetEvidenceRetention()))
	nodes := &table{header: []string{"Archive node", "Free", "Full in", "Missing segments", "Unindexed traces", "Error"}}
	for _, node := range archive.GetNodes() {
		fullIn := ""
		if node.DaysUntilFull != nil {
			fullIn = fmt.Sprintf("%.1f days", node.GetDaysUntilFull())
		}
		nodes.addRow(node.GetName(), formatBytes(node.GetFreeBytes()), fullIn, fmt.Sprint(node.GetMissingSegmentCount()), fmt.Sprint(node.GetUnindexedTraceCount()), node.GetError())
	}
	return []*table{overview, nodes}
}

func formatBytes(byteCount uint64) string {
	if byteCount < 1<<30 {
		return fmt.Sprintf("%.1f MiB", float64(byteCount)/(1<<20))
	}
	return fmt.Sprintf("%.1f GiB", float64(byteCount)/(1<<30))
}

func formatRetention(retention *durationpb.Duration) string {
	const day = 24 * time.Hour
	switch duration := retention.AsDuration(); {
	case duration == 0:
		return ""
	case duration%day == 0:
		return explain.FormatCount(int(duration/day), "day")
	default:
		return explain.FormatDuration(duration)
	}
}

func describeController(controller *pb.ControllerStatus) string {
	switch {
	case !controller.GetReachable():
		return "unreachable"
	case controller.GetLeader():
		return "leader"
	case controller.GetLearner():
		return "learner"
	default:
		return "follower"
	}
}

// describeLoad returns the running traces of collector, with what holds it back.
func describeLoad(collector *pb.CollectorStatus) string {
	text := fmt.Sprint(collector.GetRunningTraceCount())
	if queuedCount := collector.GetQueuedTraceCount(); queuedCount > 0 {
		text += fmt.Sprintf(", and %d queued", queuedCount)
	}
	switch collector.GetCpuSupply() {
	case pb.CPUSupply_cpu_constrained:
		text += " (gets under 30% of a core)"
	case pb.CPUSupply_cpu_starved:
		text += " (starved of CPU time)"
	case pb.CPUSupply_cpu_sufficient:
	}
	return text
}
