package cli

import (
	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "get ID",
		Short:   "Print a trace as it is now",
		Long:    "Get prints trace ID without waiting. With -o json it includes the evidence, which verify can check offline.",
		Example: "  hoptrace get ID -o markdown\n  hoptrace get ID -o json > trace.json && hoptrace verify trace.json",
		Args:    cobra.ExactArgs(1),
	}
	evidence := command.Flags().Bool("evidence", false, "include the evidence and the late records (default true with -o json)")
	return withSession(command, func(s *session, arguments []string) error {
		includeEvidence := *evidence || s.format == formatJSON && !command.Flags().Changed("evidence")
		trace, err := s.client.GetTrace(s.ctx, arguments[0], includeEvidence)
		if err != nil {
			return err
		}
		if err := s.printTrace(trace); err != nil || s.format == formatJSON {
			return err
		}
		for _, section := range explain.BuildEvidenceTables(trace) {
			if err := s.printText("\n" + section.Title + "\n\n"); err != nil {
				return err
			}
			if err := s.printTables(&table{section.Header, section.Rows}); err != nil {
				return err
			}
		}
		return nil
	})
}
