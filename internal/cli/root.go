// Package cli implements the hoptrace command line.
package cli

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/cli/daemon"
	"github.com/curiocloud/hoptrace/internal/datapath/linux"
	"github.com/curiocloud/hoptrace/internal/datapath/ovs"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	"github.com/curiocloud/hoptrace/internal/version"
)

// NewRootCommand returns the hoptrace command.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "hoptrace",
		Short: "Find the virtual switch or router that drops a tenant's traffic",
		Example: `  export HOPTRACE_SERVER=ctl-1:7443,ctl-2:7443,ctl-3:7443 HOPTRACE_CA_FILE=ca.pem HOPTRACE_TOKEN=...
  hoptrace trace --vm vm-42 --nic eth0 --flow 'tcp 10.0.1.5:51514 -> 10.0.2.9:443'`,
		Version:       version.Get(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addGroup := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	addGroup("Tracing", newTraceCommand(), newBatchCommand(), newRerunCommand(), newWatchCommand(), newCancelCommand(), newParseFlowCommand())
	addGroup("Results", newGetCommand(), newListCommand(), newIncidentsCommand(), newDropsCommand(), newVerifyCommand())
	addGroup("Operation", append(daemon.Commands(), newParentCommand("agent", "Run an agent beside a switch", linux.NewCommand(), ovs.NewCommand()), newInventoryCommand(), newEnrolmentCommand(), newStatusCommand(), newCheckCommand())...)
	root.AddCommand(newVersionCommand())
	return root
}

// Main runs the command line of this process and returns its exit code. The first SIGINT or SIGTERM cancels the
// command's context, and a second ends the process.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return Execute(ctx, NewRootCommand())
}

// Execute runs root, prints its error and returns the exit code.
func Execute(ctx context.Context, root *cobra.Command) int {
	hasStarted := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups())
		hasStarted = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	exit, hasCode := errors.AsType[*exitError](err)
	if hasCode && exit.cause == nil {
		return exit.code
	}
	lines := strings.Split(strings.TrimSpace(client.ErrorMessage(err)), "\n")
	for index, line := range lines {
		lines[index] = explain.Sanitize(strings.ReplaceAll(line, "\t", "  "))
	}
	root.PrintErrln("hoptrace:", strings.Join(lines, "\n"))
	switch code := connect.CodeOf(err); {
	case ctx.Err() != nil:
		return exitInterrupted
	case hasCode:
		return exit.code
	case !hasStarted:
		root.PrintErrf("Run '%s --help' for usage.\n", command.CommandPath())
		return exitInvalidInput
	case code == connect.CodeInvalidArgument || code == connect.CodeNotFound || code == connect.CodeAlreadyExists:
		return exitInvalidInput
	default:
		return exitFailure
	}
}
