package labcli

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/lab/cluster"
	"github.com/curiocloud/hoptrace/internal/lab/runner"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/lab/topology"
)

// compile returns the plan of the scenario at path.
func (f *scenarioFlags) compile(command *cobra.Command, path string) (*topology.Plan, error) {
	loaded, err := f.load(command, path)
	if err != nil {
		return nil, err
	}
	plan, err := topology.Compile(loaded, f.seed)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return plan, nil
}

func newCheckCommand() *cobra.Command {
	var flags scenarioFlags
	command := &cobra.Command{
		Use:   "check SCENARIO...",
		Short: "Validate scenarios and print their sizes, without running them",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			for _, path := range paths {
				plan, err := flags.compile(command, path)
				if errors.Is(err, topology.ErrRealNetwork) {
					fmt.Fprintf(command.OutOrStdout(), "%s: a valid real network\n", path)
					continue
				}
				if err != nil {
					return err
				}
				faults := &plan.Faults
				fmt.Fprintf(command.OutOrStdout(), "%s: %d switches in %d processes, %d VMs, %d flows, %d traces, %d network faults, %d tracer faults\n",
					path, len(plan.Switches), runner.CountSwitchProcesses(plan), plan.VMCount(), len(plan.Flows), len(plan.Traces),
					len(faults.Network)+len(faults.Migrations), len(faults.Tracer)+len(faults.Actions))
			}
			return nil
		},
	}
	flags.register(command)
	return command
}

func newPrepareCommand() *cobra.Command {
	var flags scenarioFlags
	var machinesPath, outputDirectory string
	command := &cobra.Command{
		Use:   "prepare SCENARIO --machines FILE --output-directory DIRECTORY",
		Short: "Write the credentials and start scripts of a run on several machines",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			machines, err := scenario.LoadMachines(machinesPath)
			if err != nil {
				return err
			}
			plan, err := flags.compile(command, arguments[0])
			if err != nil {
				return err
			}
			directory, err := createEmptyDirectory("--output-directory", outputDirectory)
			if err != nil {
				return err
			}
			scriptNames, err := cluster.Prepare(command.Context(), directory, machines, plan.Scenario, runner.CountSwitchProcesses(plan))
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			fmt.Fprintf(output, "Copy %s and hoptrace-lab to each machine, and run its script there:\n\n", outputDirectory)
			for _, name := range scriptNames {
				fmt.Fprintf(output, "  %s\n", filepath.Join(outputDirectory, name))
			}
			fmt.Fprintf(output, "\nThen, on any machine:\n\n  hoptrace-lab run %s --scale %g --attach %s\n", arguments[0], flags.scale, outputDirectory)
			return nil
		},
	}
	flags.register(command)
	command.Flags().StringVar(&machinesPath, "machines", "", "YAML file that lists the hosts of the controllers, the collectors and the switches")
	command.Flags().StringVar(&outputDirectory, "output-directory", "", "new or empty directory for the credentials and scripts")
	cobra.CheckErr(command.MarkFlagRequired("machines"))
	cobra.CheckErr(command.MarkFlagRequired("output-directory"))
	return command
}
