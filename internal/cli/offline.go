package cli

import (
	"encoding/json"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	"github.com/curiocloud/hoptrace/internal/version"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// flowJSON is pb.Flow with null for a wildcard port, which protojson would omit.
type flowJSON struct {
	Protocol           string  `json:"protocol"`
	SourceAddress      string  `json:"source_address"`
	SourcePort         *uint32 `json:"source_port"`
	DestinationAddress string  `json:"destination_address"`
	DestinationPort    *uint32 `json:"destination_port"`
	// These have the syntax of the flags of the same names.
	TCPFlags   string `json:"tcp_flags,omitempty"`
	PacketSize string `json:"packet_size,omitempty"`
}

func newParseFlowCommand() *cobra.Command {
	return withPrinter(&cobra.Command{
		Use:   "parse-flow TEXT",
		Short: "Print the five-tuple that pasted text describes",
		Long: "Parse-flow reads TEXT as --flow does, and needs no server. It reads standard input if TEXT is - or absent.\n" +
			"It understands tcpdump, tshark, conntrack, ss, netstat, flow logs, iptables, Open vSwitch, Wireshark filters and Go errors.",
		Example:           `  hoptrace parse-flow 'IP 10.0.1.5.51514 > 10.0.2.9.443: Flags [S]' -o json`,
		ValidArgsFunction: cobra.NoFileCompletions,
	}, func(output *printer, arguments []string) error {
		if len(arguments) == 0 {
			arguments = []string{"-"}
		}
		pasted, err := output.readFlow(strings.Join(arguments, " "))
		if err != nil {
			return err
		}
		output.printNotices(pasted.Notices)
		message := pasted.Proto()
		encoded, err := json.Marshal(flowJSON{
			message.GetProtocol(), message.GetSourceAddress(), message.SourcePort, message.GetDestinationAddress(), message.DestinationPort,
			explain.FormatTCPFlags(pasted.Filter), explain.FormatSizeBounds(pasted.Filter),
		})
		if err != nil {
			return err
		}
		return output.printLine(explain.FormatSelection(&pb.TraceRequest{Flow: message, Filter: pasted.Filter}), encoded)
	})
}

func newVersionCommand() *cobra.Command {
	return withPrinter(&cobra.Command{Use: "version", Short: "Print the version", Args: cobra.NoArgs}, func(output *printer, _ []string) error {
		encoded, err := json.Marshal(map[string]string{"version": version.Get(), "go_version": runtime.Version()})
		if err != nil {
			return err
		}
		return output.printLine("hoptrace "+version.Get()+" "+runtime.Version(), encoded)
	})
}
