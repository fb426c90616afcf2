package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/input/requesttext"
)

// session is what a command that calls the API works with.
type session struct {
	*printer
	client *client.Client
}

// withSession gives command the connection and output flags, and makes it call run. If the command's usage line
// ends in ID, the shell completes trace IDs, and a link to the trace's page may stand for the ID.
func withSession(command *cobra.Command, run func(s *session, arguments []string) error) *cobra.Command {
	flags := &client.Flags{}
	flags.Register(command.Flags())
	takesID := strings.HasSuffix(command.Use, " ID")
	if takesID {
		command.ValidArgsFunction = newTraceIDCompleter(flags)
	}
	return withPrinter(command, func(output *printer, arguments []string) error {
		if takesID {
			arguments[0], _ = requesttext.FindTraceID(arguments[0])
		}
		config, err := flags.LoadConfig()
		if err != nil {
			return markInvalid(err)
		}
		config.OnRetryAfter = output.reportRetry
		api, err := client.New(config)
		if err != nil {
			return markInvalid(err)
		}
		defer api.Close()
		return run(&session{printer: output, client: api}, arguments)
	})
}
