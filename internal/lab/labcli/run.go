package labcli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/lab/cluster"
	"github.com/curiocloud/hoptrace/internal/lab/report"
	"github.com/curiocloud/hoptrace/internal/lab/runner"
)

// maxSavedTraceCount bounds the history that a failed run saves without being asked, to about 100 MB.
const maxSavedTraceCount = 1500

type runFlags struct {
	labFlags
	reportPath, historyPath, attachDirectory string
	omittedGroup, baselinePath, excerptPath  string
	startAfter                               time.Duration
	operatorFaults, hasSparseMarks           bool
}

func newRunCommand() *cobra.Command {
	var flags runFlags
	command := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Run a scenario and score its verdicts",
		Long: "Run a scenario and score its verdicts. SCENARIO is a YAML file or the name of a built-in scenario.\n" +
			"Exit codes: 0 every gate is zero and every expectation is met, 1 otherwise, 2 error, 130 interrupted.",
		Example: "  hoptrace-lab run scenarios/smoke.yaml\n  hoptrace-lab run peak --scale 0.1 --seed 7 --report peak.json",
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, arguments []string) error { return flags.run(command, arguments[0]) },
	}
	flags.register(command)
	command.Flags().StringVar(&flags.reportPath, "report", "", "write the score to this file as JSON")
	command.Flags().StringVar(&flags.historyPath, "history", "", "write every call, every fault and the ledger to this file as JSON Lines")
	command.Flags().StringVar(&flags.excerptPath, "excerpt", "", "write the history of only the wrong, unanswered and slowest traces to this file")
	command.Flags().DurationVar(&flags.startAfter, "start-after", 0, "start the scenario this long after the command, for faults on an operator's schedule (default: when it is set up)")
	command.Flags().StringVar(&flags.attachDirectory, "attach", "", "use the running nodes of this directory, which prepare wrote, instead of starting any")
	command.Flags().BoolVar(&flags.operatorFaults, "operator-faults", false, "with --attach, print the faults of controllers and collectors for the operator to apply")
	command.Flags().StringVar(&flags.omittedGroup, "omit-group", "", "leave out the flows of this report group, and keep all else as the seed draws it")
	command.Flags().StringVar(&flags.baselinePath, "baseline", "", "compare the scenario's relative targets with this report of an earlier run; if that had --sparse-marks, charge further loss in sockets to tracing")
	command.Flags().BoolVar(&flags.hasSparseMarks, "sparse-marks", false, "give each trace at most 4 marks, to measure what the flows lose without the load of tracing")
	command.MarkFlagsMutuallyExclusive("attach", "hoptrace-binary")
	return command
}

func (f *runFlags) run(command *cobra.Command, path string) error {
	commandTime := time.Now()
	// A path that cannot be written is reported before the run, which may take minutes.
	for _, outputPath := range []string{f.reportPath, f.historyPath, f.excerptPath} {
		if outputPath != "" && (isDirectory(outputPath) || !isDirectory(filepath.Dir(outputPath))) {
			return fmt.Errorf("output path is %s, expected a file in an existing directory", outputPath)
		}
	}
	baseline, err := f.loadBaseline()
	if err != nil {
		return err
	}
	options, err := f.buildOptions(command, path)
	if err != nil {
		return err
	}
	options.OmittedGroup, options.Baseline = f.omittedGroup, baseline
	if options.HasSparseMarks = f.hasSparseMarks; f.hasSparseMarks {
		options.Scenario.UseSparseMarks()
	}
	options.AttachDirectory, options.OperatorFaults = f.attachDirectory, f.operatorFaults
	options.KeepsLedger, options.BuildsExcerpt = f.historyPath != "", f.excerptPath != ""
	if f.startAfter != 0 {
		options.StartTime = commandTime.Add(f.startAfter)
	}
	result, err := runner.Run(command.Context(), options, nil)
	if err == nil {
		fmt.Fprintln(command.ErrOrStderr())
		err = errors.Join(result.WriteSummary(command.OutOrStdout()),
			writeFile(f.reportPath, result.Report.WriteJSON), writeFile(f.historyPath, result.History.Write), writeFile(f.excerptPath, result.Excerpt.Write))
	}
	return f.finishRun(command, options.Directory, result, err)
}

// loadBaseline returns nil without --baseline.
func (f *runFlags) loadBaseline() (report.Values, error) {
	if f.baselinePath == "" {
		return nil, nil
	}
	encoded, err := os.ReadFile(f.baselinePath)
	if err != nil {
		return nil, fmt.Errorf("--baseline: %w", err)
	}
	values, err := report.ParseValues(encoded)
	if err != nil {
		return nil, fmt.Errorf("--baseline is %s, expected a file that --report wrote: %w", f.baselinePath, err)
	}
	return values, nil
}

// finishRun returns the error of a run. It removes a temporary directory, except for the logs of a run that failed.
func (f *labFlags) finishRun(command *cobra.Command, directory string, result *runner.Result, err error) error {
	if err == nil && !result.Passed() {
		err = errRunFailed
	}
	logDirectory := filepath.Join(directory, cluster.LogDirectory)
	if err != nil && command.Context().Err() == nil && isDirectory(logDirectory) {
		if f.workDirectory == "" {
			err = errors.Join(err, os.Rename(logDirectory, directory+"-logs"))
			logDirectory = directory + "-logs"
		}
		if result != nil && len(result.History.Traces) <= maxSavedTraceCount {
			err = errors.Join(err, writeFile(filepath.Join(logDirectory, "history.jsonl"), result.History.Write))
		}
		err = fmt.Errorf("%w\nthe logs are in %s", err, logDirectory)
	}
	return errors.Join(err, f.removeTemporaryDirectory(directory))
}

// writeFile does nothing if path is empty.
func writeFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	return errors.Join(write(buffered), buffered.Flush(), file.Close())
}
