package linux

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess"
	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/pathmtu"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	"github.com/curiocloud/hoptrace/internal/datapath/ovn"
)

const (
	minRingKiB, maxRingKiB                   = 64, 1 << 20
	minFingerprintCount, maxFingerprintCount = 1 << 10, 1 << 25
	minRefreshInterval                       = 100 * time.Millisecond
)

// config is documented by the flags of NewCommand.
type config struct {
	underlayInterfaces, tunnelInterfaces, markSafeInterfaces []string
	peersFile, portsFile                                     string
	usesOVN, usesNFTables                                    bool
	ovnHost                                                  ovn.Host
	northboundAddresses                                      string
	socketMarkMask, ringKiB, fingerprintCount                uint32
	minUnderlayMTU                                           uint16
	refreshInterval, refusalPeriod                           time.Duration
}

// NewCommand returns the command "linux".
func NewCommand() *cobra.Command {
	var options agentprocess.Options
	var c config
	command := &cobra.Command{
		Use:   "linux",
		Short: "Run the agent of a Linux host with OVN, kernel Open vSwitch, a bridge or routing",
		Long: "Run the agent of a Linux host. It attaches eBPF programs around the kernel's datapath, which stays unchanged, and\n" +
			"can be the first hop of a trace. docs/linux.md describes it.",
		Example: "  hoptrace agent linux --ovn --underlay-interface eth0 --switch-id hv-7 \\\n" +
			"      --certificate-directory /etc/hoptrace/agent --listen-address 192.0.2.7:7444",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := c.validate(); err != nil {
				return err
			}
			return options.Run(command, func(ctx context.Context, process *agentprocess.Process) error {
				err := run(ctx, &c, process)
				if refusal := describeRefusal(err); refusal != nil {
					process.ReportRefusal(ctx, c.refusalPeriod, refusal)
				}
				return err
			})
		},
	}
	options.AddFlags(command)
	flags := command.Flags()
	flags.StringSliceVar(&c.underlayInterfaces, "underlay-interface", nil, "every physical interface on which tunnel packets arrive or leave")
	flags.StringSliceVar(&c.tunnelInterfaces, "tunnel-interface", nil, "interfaces that build Geneve headers from tunnel metadata, besides those of type geneve")
	flags.StringVar(&c.peersFile, "peers-file", "", "file with a tunnel address and a switch ID on each line")
	flags.StringVar(&c.portsFile, "ports-file", "", "file with an interface, its port name and its network identifier on each line")
	flags.BoolVar(&c.usesOVN, "ovn", false, "take peers and ports from OVN, and name the ACL of a denial")
	flags.StringVar(&c.ovnHost.RunDirectory, "run-directory", "/var/run/openvswitch", "directory with the sockets of Open vSwitch")
	flags.StringVar(&c.northboundAddresses, "ovn-northbound", os.Getenv("OVN_NB_DB"), "`addresses` of the northbound database, from which a denial gets its ACL's ID; $OVN_NB_DB is the default")
	c.ovnHost.Southbound.AddTLSFlags(flags)
	flags.BoolVar(&c.usesNFTables, "nftables", true, "name the nftables rule of a denial, if the host has nft; this adds two tables named hoptrace")
	flags.Uint32Var(&c.socketMarkMask, "skb-mark-mask", 0xFFFF0000, "consecutive bits of skb->mark that nothing else on the host uses")
	flags.Lookup("skb-mark-mask").DefValue = fmt.Sprintf("%#x", c.socketMarkMask)
	flags.StringSliceVar(&c.markSafeInterfaces, "mark-safe-interface", nil, "interfaces whose eBPF programs read no bit of --skb-mark-mask")
	pathmtu.AddFlag(flags, &c.minUnderlayMTU)
	flags.Uint32Var(&c.ringKiB, "ring-kib", 16<<10, "size of the kernel's buffer of events; a marked packet takes 0.6 KiB")
	flags.Uint32Var(&c.fingerprintCount, "fingerprint-count", 1<<20, "unmarked tunnel packets of traced flows in each of the kernel's two rings of fingerprints; a packet takes 24 bytes")
	flags.DurationVar(&c.refreshInterval, "refresh-interval", 2*time.Second, "time between readings of the interfaces, the peers and the ports")
	// It is off by default, so that an agent that is started by hand exits at once. See journal/switch-check.md.
	flags.DurationVar(&c.refusalPeriod, "refusal-period", 0, "time for which an agent that refuses its host tells hoptrace check why, before it exits")
	cobra.CheckErr(command.MarkFlagRequired("underlay-interface"))
	command.MarkFlagsOneRequired("ovn", "peers-file")
	return command
}

func (c *config) validate() error {
	bitCount := bits.OnesCount32(c.socketMarkMask)
	switch isConsecutive := bitCount == bits.Len32(c.socketMarkMask)-bits.TrailingZeros32(c.socketMarkMask); {
	case !isConsecutive || bitCount < hooks.MinSocketMarkBitCount || bitCount > hooks.MaxSocketMarkBitCount:
		return fmt.Errorf("--skb-mark-mask is %#x, expected %d to %d consecutive bits", c.socketMarkMask, hooks.MinSocketMarkBitCount, hooks.MaxSocketMarkBitCount)
	case bits.OnesCount32(c.ringKiB) != 1 || c.ringKiB < minRingKiB || c.ringKiB > maxRingKiB:
		return fmt.Errorf("--ring-kib is %d, expected a power of 2 from %d to %d", c.ringKiB, minRingKiB, maxRingKiB)
	case bits.OnesCount32(c.fingerprintCount) != 1 || c.fingerprintCount < minFingerprintCount || c.fingerprintCount > maxFingerprintCount:
		return fmt.Errorf("--fingerprint-count is %d, expected a power of 2 from %d to %d", c.fingerprintCount, minFingerprintCount, maxFingerprintCount)
	case c.refreshInterval < minRefreshInterval:
		return fmt.Errorf("--refresh-interval is %s, expected at least %s", c.refreshInterval, minRefreshInterval)
	case len(c.underlayInterfaces) == 0:
		return errors.New("--underlay-interface is empty, expected at least one interface")
	}
	_, err := c.readFiles()
	return err
}
