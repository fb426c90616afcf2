// Package labcli implements the hoptrace-lab command line.
package labcli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/cli"
	"github.com/curiocloud/hoptrace/internal/lab/cluster"
	"github.com/curiocloud/hoptrace/internal/lab/simulation"
	"github.com/curiocloud/hoptrace/internal/lab/switchhost"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	"github.com/curiocloud/hoptrace/internal/version"
)

// The exit codes.
const (
	exitSuccess     = 0
	exitFailedRun   = 1
	exitError       = 2
	exitInterrupted = 130
)

// errRunFailed is returned for a run that finished and did not pass.
var errRunFailed = errors.New("the run failed")

// Main runs the command line of this process and returns its exit code. The first SIGINT or SIGTERM stops the lab in
// order, and a second ends the process; the kernel then kills the nodes.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	context.AfterFunc(ctx, stop)
	if len(os.Args) > 1 && os.Args[1] == cluster.ProductCommand {
		product := cli.NewRootCommand()
		product.SetArgs(os.Args[2:])
		return cli.Execute(ctx, product)
	}
	// A closed standard output then fails a write instead of ending the process before it has removed its directory.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	return execute(ctx, newRootCommand())
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "hoptrace-lab",
		Short: "Run hoptrace over stand-in switches, inject faults and score the verdicts",
		Long: "Run hoptrace over stand-in switches, inject faults and score the verdicts.\n" +
			"`hoptrace-lab " + cluster.ProductCommand + " ...` is the hoptrace command line.",
		Version:       version.Get(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(newDemoCommand(), newRunCommand(), newScoreCommand(), newUpCommand(), newFaultCommand(), newStatusCommand(), newCheckCommand(), newPrepareCommand(),
		simulation.NewCommand(), switchhost.NewCommand())
	return root
}

func execute(ctx context.Context, root *cobra.Command) int {
	err := root.ExecuteContext(ctx)
	if err == nil {
		return exitSuccess
	}
	if ctx.Err() != nil {
		root.PrintErrln("hoptrace-lab: interrupted")
		return exitInterrupted
	}
	for line := range strings.SplitSeq(strings.TrimSpace(err.Error()), "\n") {
		fmt.Fprintln(root.ErrOrStderr(), "hoptrace-lab:", explain.Sanitize(strings.ReplaceAll(line, "\t", "  ")))
	}
	if errors.Is(err, errRunFailed) {
		return exitFailedRun
	}
	return exitError
}
