package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// printedMemberCount is the most members, and the most unreachable switches, that a table has beneath a group.
	printedMemberCount = 3
	memberPrefix       = "- "
)

func newIncidentsCommand() *cobra.Command {
	command := &cobra.Command{Use: "incidents", Short: "Group recent verdicts by the hop, link or rule that they name, and those by their common cause", Args: cobra.NoArgs}
	periodText := command.Flags().String("period", "1h", "how far back to look, as a `duration` such as 15m or 7d")
	limit := command.Flags().Uint32("limit", 20, fmt.Sprintf("most incidents to print, up to %d; 0 for that many", explain.MaxIncidentCount))
	isUngrouped := command.Flags().Bool("ungrouped", false, "infer no common causes: print one row for each hop, link or rule")
	return withSession(command, func(s *session, _ []string) error {
		period, err := requesttext.ParseDuration("--period", *periodText)
		if err != nil {
			return markInvalid(err)
		}
		rowLimit := min(cmp.Or(*limit, explain.MaxIncidentCount), explain.MaxIncidentCount)
		response, err := s.client.ListIncidents(s.ctx, &pb.ListIncidentsRequest{Period: durationpb.New(period), Limit: rowLimit + 1, GroupByCause: !*isUngrouped})
		if err != nil {
			return err
		}
		s.printNotices(explain.LimitIncidents(response, int(rowLimit)))
		result := &table{header: []string{"Traces", "Tenants", "Packets", "Last verdict", "Example", "Loss site"}}
		for _, incident := range response.GetIncidents() {
			addIncidentRow(result, incident, "")
			addMemberRows(result, incident)
		}
		return s.printResult(response, append(buildUnreachableTables(response.GetUnreachableSwitches()), result)...)
	})
}

func addIncidentRow(result *table, incident *pb.Incident, prefix string) {
	described, lastTime, exampleIDs := explain.DescribeIncident(incident), "", incident.GetExampleTraceIds()
	text := prefix + described.String()
	if incident.GetLastTime() != nil {
		lastTime = explain.FormatTime(incident.GetLastTime().AsTime())
	}
	if waited := incident.GetUnreachableSwitches(); len(waited) > 0 {
		text += "; needed by " + explain.FormatCount(incident.GetRunningTraceCount(), "running trace")
		exampleIDs = append(exampleIDs, waited[0].GetExampleTraceIds()...)
	}
	result.addRow(fmt.Sprint(incident.GetTraceCount()), fmt.Sprint(incident.GetTenantCount()), fmt.Sprint(described.PacketCount), lastTime, getFirstID(exampleIDs), text)
}

func addMemberRows(result *table, group *pb.Incident) {
	for _, member := range group.GetMembers()[:min(len(group.GetMembers()), printedMemberCount)] {
		addIncidentRow(result, member, memberPrefix)
	}
	for _, waited := range group.GetUnreachableSwitches()[:min(len(group.GetUnreachableSwitches()), printedMemberCount)] {
		result.addRow("", fmt.Sprint(waited.GetTenantCount()), "", "", getFirstID(waited.GetExampleTraceIds()), fmt.Sprintf("%s%s is %s (provisional); needed by %s",
			memberPrefix, waited.GetSwitchId(), explain.DescribeUnreachable(waited), explain.FormatCount(waited.GetRunningTraceCount(), "running trace")))
	}
	if omitted := explain.DescribeOmittedMembers(group, printedMemberCount); omitted != "" {
		result.addRow("", "", "", "", "", memberPrefix+omitted)
	}
}
