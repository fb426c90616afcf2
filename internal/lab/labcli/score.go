package labcli

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/report"
)

func newScoreCommand() *cobra.Command {
	var reportPath string
	command := &cobra.Command{
		Use:   "score HISTORY",
		Short: "Score the history of an earlier run by this build's rules",
		Long: "Score the history of an earlier run by this build's rules. A history has no expectations, so only the gates count.\n" +
			"Exit codes: 0 every gate is zero, 1 otherwise, 2 error.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			recorded, err := loadHistory(arguments[0])
			if err != nil {
				return err
			}
			score := report.Build(recorded, checker.Check(recorded))
			if err := score.CheckTargets(recorded.Run.Targets, nil); err != nil {
				return err
			}
			if err := errors.Join(score.WriteText(command.OutOrStdout()), writeFile(reportPath, score.WriteJSON)); err != nil || score.Passed() {
				return err
			}
			return errRunFailed
		},
	}
	command.Flags().StringVar(&reportPath, "report", "", "write the score to this file as JSON")
	return command
}

func loadHistory(path string) (*history.History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	recorded, err := history.Read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return recorded, nil
}
