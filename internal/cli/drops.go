package cli

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func newDropsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drops",
		Short: "Show the packets that a VM's switch, or any switch, has dropped in the last day",
		Long: "Drops reads the counts that the agents keep by the minute, with or without a trace. A period that an agent did not watch is unknown.\n" +
			"It exits with 5 if an agent does not answer or keeps no drop history, and otherwise with 0. -o json has every minute.",
		Example: "  hoptrace drops --vm vm-42 --since 12h\n  hoptrace drops --switch router-3 --since 02:30 --until 03:30",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.String("vm", "", "the `VM` whose ports to show")
	flags.String("nic", "", "only this `NIC` of the VM")
	flags.String("switch", "", "the whole switch with this `ID`; with --vm, the VM's ports there, as after a migration")
	flags.String("since", "", "start of the period: a `time` such as 12h or 03:00, in UTC or with an offset (default: an hour before its end)")
	flags.String("until", "", "end of the period, a `time` too (default: now)")
	command.MarkFlagsOneRequired("vm", "switch")
	return withSession(command, func(s *session, _ []string) error {
		request, err := requesttext.ParseDrops(func(name string) string { return flags.Lookup(name).Value.String() }, time.Now())
		if err != nil {
			return markInvalid(err)
		}
		response, err := s.client.ListDrops(s.ctx, request)
		if err != nil {
			return err
		}
		if err := s.printDrops(response); err != nil {
			return err
		}
		for _, history := range response.GetHistories() {
			if slices.ContainsFunc(history.GetGaps(), func(gap *pb.DropGap) bool {
				return gap.GetCause() == pb.DropGapCause_gap_unreachable || gap.GetCause() == pb.DropGapCause_gap_unsupported
			}) {
				return &exitError{code: exitInconclusive}
			}
		}
		return nil
	})
}

func (s *session) printDrops(response *pb.ListDropsResponse) (err error) {
	if s.format == formatJSON {
		return s.printMessage(response)
	}
	printParagraph := func(text string) {
		if text != "" {
			err = errors.Join(err, s.printLine(text, nil), s.printText("\n"))
		}
	}
	for _, history := range response.GetHistories() {
		drops := explain.DescribeDrops(history)
		periods, causes := &table{header: []string{"Start", "End", "Result"}}, &table{header: []string{"Packets", "Peak minute", "From", "To", "Example flow", "Cause"}}
		for _, period := range drops.Periods {
			periods.addRow(explain.FormatTime(period.Start), explain.FormatTime(period.End), period.Text)
		}
		for _, cause := range drops.Causes {
			causes.addRow(fmt.Sprint(cause.PacketCount), cause.Peak, cause.From, cause.To, cause.Flow, cause.Text)
		}
		printParagraph(drops.Title + ": " + drops.Summary)
		for _, result := range []*table{periods, causes} {
			if len(result.rows) > 0 {
				err = errors.Join(err, s.printTables(result), s.printText("\n"))
			}
		}
		printParagraph(drops.Omission)
		if index := slices.IndexFunc(drops.Causes, func(cause explain.DropCause) bool { return cause.Flow != "" }); index >= 0 {
			cause := drops.Causes[index]
			printParagraph("Trace it: " + explain.FormatTraceCommand(cause.VM, cause.NIC, cause.Flow))
		}
	}
	return errors.Join(err, s.printLine(explain.DropsCaveat, nil))
}
