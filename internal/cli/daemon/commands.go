// Package daemon provides the commands that run and administer controllers and collectors.
package daemon

import (
	"fmt"

	"github.com/spf13/cobra"
)

// Commands returns the commands of this package, for mounting under the root command. A command
// stops gracefully when its context ends.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		newControllerCommand(), newCollectorCommand(), newCertsCommand(), newTokenCommand(),
		newClusterCommand(), newMemberCommand(), newBackupCommand(), newRestoreCommand(),
	}
}

// newGroupCommand returns a command that fails on an unknown subcommand; cobra would exit with 0.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(fmt.Sprintf("command %s: %v", command.Name(), err))
		}
	}
}
