package labcli

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/curiocloud/hoptrace/internal/lab/runner"
	"github.com/curiocloud/hoptrace/internal/lab/topology"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// demoScenario is the built-in scenario of demo, and the default of up.
const demoScenario = "demo"

func newDemoCommand() *cobra.Command {
	var flags labFlags
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a cluster, trace flows with injected faults, print the verdicts and exit",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options, err := flags.buildOptions(command, demoScenario)
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			result, err := runner.Run(command.Context(), options, func(planned *topology.Trace, trace *pb.Trace) {
				fmt.Fprintf(output, "\n== %s: %s\n$ %s\n%s\n", planned.Name, explain.Sanitize(planned.Flow.Group.Description),
					formatTraceCommand("hoptrace", planned.Request), explain.FormatVerdictText(trace, getStyle(output)))
			})
			if err == nil && result.Passed() {
				fmt.Fprintf(output, "\nAll %d verdicts agree with the network's own ledger. A tracer that blames silence after 1 s would have got %d wrong.\n"+
					"To try it yourself: hoptrace-lab up\n", result.Report.TraceCount, result.Report.TimerTracerWrongVerdictCount)
			} else if err == nil {
				err = result.WriteSummary(output)
			}
			return flags.finishRun(command, options.Directory, result, err)
		},
	}
	flags.register(command)
	return command
}

func getStyle(output io.Writer) explain.Style {
	file, isFile := output.(*os.File)
	if !isFile {
		return explain.Style{}
	}
	width, _, err := term.GetSize(int(file.Fd()))
	return explain.Style{Color: err == nil && os.Getenv("NO_COLOR") == "", Width: max(0, width)}
}

// formatTraceCommand returns the shell command by which program submits request, without its limits.
func formatTraceCommand(program string, request *pb.TraceRequest) string {
	text := fmt.Sprintf("%s trace --vm %s --nic %s", program, request.GetVm(), request.GetNic())
	if request.GetFlow() != nil {
		text += fmt.Sprintf(" --flow '%s'", explain.FormatFlow(request.GetFlow()))
	}
	if request.GetProbe() {
		text += " --probe"
	}
	return text
}
