package daemon

import (
	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/client"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

type adminClient = hoptracev1connect.AdminServiceClient

// bindAdminClient adds the API flags to command, and makes it call run with a controller that answers, and
// reaches a quorum if requiresQuorum is set.
func bindAdminClient(command *cobra.Command, requiresQuorum bool, run func(*cobra.Command, adminClient, []string) error) *cobra.Command {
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
		service, err := client.BindAdmin(command.Context(), connection, requiresQuorum)
		if err != nil {
			return err
		}
		return run(command, service, arguments)
	}
	return command
}
