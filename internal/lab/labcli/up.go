package labcli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/lab/cluster"
	"github.com/curiocloud/hoptrace/internal/lab/runner"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
)

const (
	environmentFile = "env.sh"
	maxExampleCount = 12
)

func newUpCommand() *cobra.Command {
	var flags labFlags
	command := &cobra.Command{
		Use:   "up [SCENARIO]",
		Short: "Start a cluster with a scenario's traffic and faults, and leave it running until Ctrl-C",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options, err := flags.buildOptions(command, append(arguments, demoScenario)[0])
			if err != nil {
				return err
			}
			// A takeover between any two switches can be injected later, so no declaration would be true.
			options.IsInteractive, options.Scenario.Switches.OmitsFailoverGroups = true, true
			lab, err := runner.Start(command.Context(), options)
			if err == nil {
				err = errors.Join(serveLab(command, lab, options.Directory), lab.Close())
			}
			return errors.Join(err, flags.removeTemporaryDirectory(options.Directory))
		},
	}
	flags.register(command)
	return command
}

// serveLab returns nil when the command is interrupted.
func serveLab(command *cobra.Command, lab *runner.Lab, directory string) error {
	if err := lab.StartTraffic(); err != nil {
		return err
	}
	server, err := startFaultServer(lab, directory)
	if err != nil {
		return err
	}
	defer server.Close()
	environment, err := buildEnvironment(lab, directory)
	if err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(directory, environmentFile), []byte(environment), 0o600); err != nil {
		return err
	}
	fmt.Fprint(command.OutOrStdout(), buildInstructions(lab, directory, environment))
	if err := lab.Wait(); !errors.Is(err, context.Cause(command.Context())) {
		return err
	}
	return nil
}

// buildEnvironment returns the shell commands that connect to lab. They put hoptrace and hoptrace-lab on the PATH,
// so that they also work after `go run`.
func buildEnvironment(lab *runner.Lab, directory string) (string, error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	binDirectory := filepath.Join(directory, "bin")
	script := fmt.Sprintf("#!/bin/sh\nexec %s %s \"$@\"\n", quoteForShell(executable), cluster.ProductCommand)
	err = errors.Join(os.Mkdir(binDirectory, 0o700), os.Symlink(executable, filepath.Join(binDirectory, "hoptrace-lab")),
		os.WriteFile(filepath.Join(binDirectory, "hoptrace"), []byte(script), 0o700))
	return fmt.Sprintf("export HOPTRACE_SERVER=%s\nexport HOPTRACE_CA_FILE=%s\nexport HOPTRACE_TOKEN=\"$(cat %s)\"\nexport %s=%s\nexport PATH=\"$PATH\":%s\n",
		strings.Join(lab.ListServers(), ","), quoteForShell(lab.Cluster.CAPath()), quoteForShell(lab.Cluster.TokenPath()),
		directoryVariable, quoteForShell(directory), quoteForShell(binDirectory)), err
}

func quoteForShell(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

func buildInstructions(lab *runner.Lab, directory, environment string) string {
	var text strings.Builder
	fmt.Fprintf(&text, "\nThe cluster is running. Connect from another terminal:\n\n  . %s\n\nwhich sets\n\n",
		quoteForShell(filepath.Join(directory, environmentFile)))
	for line := range strings.Lines(environment) {
		text.WriteString("  " + line)
	}
	text.WriteString("\nTrace a flow:\n")
	shownGroups := map[string]bool{}
	for _, trace := range lab.Plan.Traces {
		if group := trace.Flow.Group; !shownGroups[group.Name] && len(shownGroups) < maxExampleCount {
			shownGroups[group.Name] = true
			fmt.Fprintf(&text, "\n  # %s\n  %s\n", strings.TrimSuffix(group.Name+": "+explain.Sanitize(group.Description), ": "),
				formatTraceCommand("hoptrace", trace.Request))
		}
	}
	fmt.Fprintf(&text, "\nInject and clear faults:\n\n"+
		"  hoptrace-lab fault inject silent_drop --flow %s hop=last probability=0.3\n"+
		"  hoptrace-lab fault inject kill controller=leader duration=10s\n"+
		"  hoptrace-lab fault list\n  hoptrace-lab fault clear all\n\n"+
		"The web page is at https://%s (sign in with the token).\nThe nodes' logs are in %s. Ctrl-C stops everything.\n",
		lab.Plan.Flows[0].Group.Name, lab.ListServers()[0], filepath.Join(directory, cluster.LogDirectory))
	return text.String()
}
