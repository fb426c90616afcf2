package cli

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// newTraceIDCompleter offers the newest traces, each with its outcome and flow. It offers nothing on a failure.
func newTraceIDCompleter(flags *client.Flags) cobra.CompletionFunc {
	const directive = cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveKeepOrder
	return func(command *cobra.Command, arguments []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
		config, err := flags.LoadConfig()
		if err != nil || len(arguments) > 0 {
			return nil, directive
		}
		config.RetryTimeout = 2 * time.Second
		api, err := client.New(config)
		if err != nil {
			return nil, directive
		}
		defer api.Close()
		page, _ := api.ListTraces(command.Context(), &pb.ListTracesRequest{PageSize: 50})
		var completions []cobra.Completion
		for _, trace := range page.GetTraces() {
			if strings.HasPrefix(trace.GetId(), prefix) {
				completions = append(completions, cobra.CompletionWithDesc(trace.GetId(), explain.FormatStatus(trace)+" "+explain.FormatSubject(trace)))
			}
		}
		return completions, directive
	}
}
