package simulation

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/lab/report"
)

// heapBytesPerWorker is the heap at which garbage is collected. A run keeps only a few megabytes, so the default
// would collect hundreds of times a second.
const heapBytesPerWorker = 128 << 20

type commandOptions struct {
	Series
	shrinksMisses                              bool
	firstSeed                                  uint64
	scheduleCount, workerCount                 int
	outputDirectory, schedulePath, historyPath string
}

// NewCommand returns the command "simulate".
func NewCommand() *cobra.Command {
	var options commandOptions
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Run random fault schedules on virtual time, and check every promise",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.schedulePath != "" {
				return options.replaySchedule(command)
			}
			return options.runSeeds(command)
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&options.firstSeed, "seed", 1, "seed of the first schedule")
	flags.IntVar(&options.scheduleCount, "schedule-count", 10000, "number of schedules, each with about five traces")
	flags.IntVar(&options.workerCount, "worker-count", runtime.GOMAXPROCS(0), "number of schedules that run at once")
	flags.BoolVar(&options.FullSize, "full-size", false, "give every trace the default cap, window and deadline")
	flags.BoolVar(&options.AttachmentFaults, "attachment-faults", false, "concentrate faults between a verdict and the end of its attachment period")
	flags.BoolVar(&options.AnyProtocol, "any-protocol", false, "trace all that a NIC sends, with flows of mixed protocols")
	flags.BoolVar(&options.CompactLinks, "compact-links", false, "make most links carry only the compact mark, and add its faults")
	flags.StringVar(&options.Situation, "situation", "", "give every schedule up to three situations (any), or this one: "+strings.Join(situationNames, ", "))
	flags.StringVar(&options.outputDirectory, "output-directory", "", "write the scripts of shrunk schedules here, as failures are found")
	flags.BoolVar(&options.shrinksMisses, "shrink-misses", true, "with --output-directory, also write one script for each kind of miss at the end")
	flags.StringVar(&options.schedulePath, "schedule", "", "run the script in this file instead, and print its report")
	flags.StringVar(&options.historyPath, "history", "", "with --schedule, write the history to this file")
	return command
}

func (o *commandOptions) runSeeds(command *cobra.Command) error {
	if o.scheduleCount < 1 || o.workerCount < 1 {
		return fmt.Errorf("--schedule-count is %d and --worker-count is %d, expected at least 1", o.scheduleCount, o.workerCount)
	}
	if o.Situation != "" && o.Situation != anySituation && situations[o.Situation] == nil {
		return fmt.Errorf("--situation is %q, expected %s or one of %s", o.Situation, anySituation, strings.Join(situationNames, ", "))
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(min(o.workerCount, runtime.GOMAXPROCS(0))+1) * heapBytesPerWorker))
	if o.outputDirectory != "" {
		if err := os.MkdirAll(o.outputDirectory, 0o755); err != nil {
			return err
		}
	}
	progress := newProgressReporter(command.OutOrStdout(), o.scheduleCount, o.writeProblem)
	summary := o.RunSeeds(command.Context(), o.firstSeed, o.scheduleCount, o.workerCount, progress.handleOutcome)
	if err := errors.Join(progress.err, summary.WriteText(command.OutOrStdout(), time.Since(progress.startTime))); err != nil {
		return err
	}
	if o.shrinksMisses && command.Context().Err() == nil {
		if err := o.writeMisses(summary.ListProblems()); err != nil {
			return err
		}
	}
	if summary.FailedScheduleCount > 0 {
		return fmt.Errorf("%d of %d schedules broke a promise", summary.FailedScheduleCount, summary.ScheduleCount)
	}
	return command.Context().Err()
}

func (o *commandOptions) writeMisses(problems []*Problem) error {
	var group errgroup.Group
	group.SetLimit(o.workerCount)
	for index, problem := range problems {
		if problem.Kind == MissKind {
			group.Go(func() error { return o.writeProblem(fmt.Sprintf("%02d-%s", index+1, MissKind), problem) })
		}
	}
	return group.Wait()
}

// writeProblem writes the shrunk schedule of problem to NAME-seed-SEED.txt in the output directory, if there is one.
func (o *commandOptions) writeProblem(name string, problem *Problem) error {
	if o.outputDirectory == "" {
		return nil
	}
	path := filepath.Join(o.outputDirectory, fmt.Sprintf("%s-seed-%d.txt", name, problem.Seed))
	return os.WriteFile(path, []byte(o.ShrinkProblem(problem).String()), 0o644)
}

func (o *commandOptions) replaySchedule(command *cobra.Command) error {
	file, err := os.Open(o.schedulePath)
	if err != nil {
		return err
	}
	defer file.Close()
	script, err := ReadScript(file)
	if err != nil {
		return fmt.Errorf("%s: %w", o.schedulePath, err)
	}
	outcome := script.Run()
	if outcome.History != nil {
		err = report.Build(outcome.History, outcome.Result).WriteText(command.OutOrStdout())
		fmt.Fprintln(command.OutOrStdout(), strings.Join(outcome.DescribeVerdicts(), "\n"))
		if o.historyPath != "" {
			err = errors.Join(err, writeFile(o.historyPath, func(file *os.File) error { return outcome.History.Write(file) }))
		}
	}
	for _, failure := range outcome.Failures {
		err = errors.Join(err, errors.New(strings.TrimSpace(failure.Kind+": "+failure.Cause+"\n"+failure.Stack)))
	}
	return err
}

func writeFile(path string, write func(*os.File) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
