package ovs

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess"
	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/pathmtu"
	"github.com/curiocloud/hoptrace/internal/datapath/ovs/openflow"
)

const (
	// lastUsableTable precedes the table that Open vSwitch reserves for itself.
	lastUsableTable  = 253
	maxMetadataIndex = 63
	minRuleTimeout   = 3 * time.Second
	maxRuleTimeout   = math.MaxUint16 * time.Second
)

// NewCommand returns the command "ovs".
func NewCommand() *cobra.Command {
	var config Config
	var options agentprocess.Options
	command := &cobra.Command{
		Use:   "ovs",
		Short: "Run the agent of an Open vSwitch bridge",
		Long: "Run the agent of an Open vSwitch bridge with the user-space datapath, in the network namespace of ovs-vswitchd.\n" +
			"The bridge's flows must resubmit to the agent's hook tables, as docs/open-vswitch.md describes.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := config.validate(); err != nil {
				return err
			}
			// Open vSwitch's programs would resolve a relative path against their own run directory.
			if config.RunDirectory, err = filepath.Abs(config.RunDirectory); err != nil {
				return err
			}
			return options.Run(command, func(ctx context.Context, process *agentprocess.Process) error {
				Run(ctx, config, process)
				return nil
			})
		},
	}
	options.AddFlags(command)
	flags := command.Flags()
	flags.StringSliceVar(&config.UnderlayInterfaces, "underlay-interface", nil, "every interface on which Geneve packets arrive or leave")
	flags.StringVar(&config.PeersFile, "peers-file", "", "file with a tunnel address and a switch ID on each line")
	flags.StringVar(&config.Bridge, "bridge", "br-int", "bridge that has the tunnel ports")
	flags.StringVar(&config.RunDirectory, "run-directory", "/var/run/openvswitch", "directory with db.sock and the bridge's management socket")
	flags.Uint8Var(&config.FirstTable, "first-table", 240, fmt.Sprintf("first of %d OpenFlow tables that the bridge does not use", tableCount))
	flags.IntVar(&config.RegisterIndex, "register-index", 15, "number of the register that passes the argument to a hook")
	flags.IntVar(&config.MetadataIndex, "metadata-index", maxMetadataIndex, "number of the tun_metadata field for the mark, unless one is mapped")
	flags.DurationVar(&config.RuleTimeout, "rule-timeout", 30*time.Second, "time after which log rules expire if the agent stops renewing them")
	pathmtu.AddFlag(flags, &config.MinUnderlayMTU)
	for _, name := range []string{"underlay-interface", "peers-file"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func (c *Config) validate() error {
	const maxFirstTable = lastUsableTable + 1 - uint8(tableCount)
	switch {
	case c.FirstTable < 1 || c.FirstTable > maxFirstTable:
		return fmt.Errorf("--first-table is %d, expected 1 to %d", c.FirstTable, maxFirstTable)
	case c.RegisterIndex < 0 || c.RegisterIndex >= openflow.RegisterCount:
		return fmt.Errorf("--register-index is %d, expected 0 to %d", c.RegisterIndex, openflow.RegisterCount-1)
	case c.MetadataIndex < 0 || c.MetadataIndex > maxMetadataIndex:
		return fmt.Errorf("--metadata-index is %d, expected 0 to %d", c.MetadataIndex, maxMetadataIndex)
	case c.RuleTimeout < minRuleTimeout || c.RuleTimeout > maxRuleTimeout:
		return fmt.Errorf("--rule-timeout is %s, expected %s to %s", c.RuleTimeout, minRuleTimeout, maxRuleTimeout)
	case len(c.UnderlayInterfaces) == 0:
		return fmt.Errorf("--underlay-interface is %q, expected at least one interface", c.UnderlayInterfaces)
	}
	_, err := agentprocess.ReadPeers(c.PeersFile)
	return err
}
