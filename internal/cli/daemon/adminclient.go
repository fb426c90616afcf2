package daemon

import (
	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

type adminClient = hoptracev1connect.AdminServiceClient

// adminRequirement is what a command needs of a controller.
type adminRequirement uint8

const (
	requiresAnswer adminRequirement = iota
	requiresQuorum
	requiresReadableStore
)

// bindAdminClient adds the API flags to command, and makes it call run with a controller that meets requirement.
func bindAdminClient(command *cobra.Command, requirement adminRequirement, run func(*cobra.Command, adminClient, []string) error) *cobra.Command {
	var flags client.Flags
	flags.Register(command.Flags())
	command.RunE = func(command *cobra.Command, arguments []string) error {
		config, err := flags.LoadConfig()
		if err != nil {
			return err
		}
		connection, err := client.New(config)
		if err != nil {
			return err
		}
		defer connection.Close()
		var service adminClient
		if requirement == requiresReadableStore {
			service, err = client.Bind(command.Context(), connection, hoptracev1connect.NewAdminServiceClient)
		} else {
			service, err = client.BindAdmin(command.Context(), connection, requirement == requiresQuorum)
		}
		if err != nil {
			return err
		}
		return run(command, service, arguments)
	}
	return command
}
