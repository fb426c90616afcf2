package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check [SWITCH...]",
		Short: "Say which switches can be traced, and for the others why not and what to change",
		Long: "Check asks the agent of each switch of the inventory, or of the given ones, through the collectors. It marks no packet.\n" +
			"It exits with 0 unless a switch cannot be traced at all, and then with 5. -o json has every switch.",
		Example: "  hoptrace check\n  hoptrace check --vm vm-42",
	}
	request := &pb.CheckSwitchesRequest{}
	command.Flags().StringVar(&request.Vm, "vm", "", "only the switches of this VM's NICs, and their routers and gateways")
	return withSession(command, func(s *session, arguments []string) error {
		request.SwitchIds = arguments
		result := &pb.CheckSwitchesResponse{}
		for isFirst := true; isFirst || request.GetPageToken() != ""; isFirst = false {
			page, err := s.client.CheckSwitches(s.ctx, request)
			if err != nil {
				return err
			}
			result.Checks, result.SwitchCount, request.PageToken = append(result.Checks, page.GetChecks()...), page.GetSwitchCount(), page.GetNextPageToken()
			if request.GetPageToken() != "" {
				s.printNotice("Checked %d of %d switches.", len(result.GetChecks()), result.GetSwitchCount())
			}
		}
		if err := s.printChecks(result); err != nil {
			return err
		}
		if slices.ContainsFunc(result.GetChecks(), func(check *pb.SwitchCheck) bool { return check.GetTraceability() == pb.Traceability_untraceable }) {
			return &exitError{code: exitInconclusive}
		}
		return nil
	})
}

func (s *session) printChecks(result *pb.CheckSwitchesResponse) error {
	findings := explain.GroupLimitations(result.GetChecks())
	if s.format == formatText {
		var text strings.Builder
		fmt.Fprintln(&text, explain.SummarizeChecks(result.GetChecks()))
		for _, finding := range findings {
			fmt.Fprintf(&text, "\n%s (%s): %s\n  Why     %s\n", strings.ToUpper(finding.FormatStatus()), finding.Topic, finding.Switches, finding.Effect)
			if finding.Example != "" {
				fmt.Fprintf(&text, "  Seen    %s\n", finding.Example)
			}
			fmt.Fprintf(&text, "  Change  %s\n", finding.Remedy)
		}
		return s.printText(text.String())
	}
	summary, limitations := &table{header: []string{"Result"}}, &table{header: []string{"Status", "Topic", "Switches", "Why", "Seen", "Change"}}
	summary.addRow(explain.SummarizeChecks(result.GetChecks()))
	for _, finding := range findings {
		limitations.addRow(finding.FormatStatus(), finding.Topic, finding.Switches, finding.Effect, finding.Example, finding.Remedy)
	}
	return s.printResult(result, summary, limitations)
}
