package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/input/flowtext"
	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	"github.com/curiocloud/hoptrace/internal/input/rowfile"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const flowUsage = "the five-tuple or one address as `text`, typed or pasted from a log; - reads standard input"

func newTraceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trace [--vm VM [--nic NIC]] [--flow TEXT]",
		Short: "Trace a flow and wait for the verdict",
		Long: "Trace marks a sample of a flow's packets, follows them hop by hop, and names where they are lost.\n" +
			"The VM is the source of the flow or, for an inbound flow, its destination. Without --vm, the NIC is found by\n" +
			"a public address of the flow, or by a private one with --tenant or --network.\n" +
			"Without --flow, it traces all that the NIC sends, with the replies, and lists the flows that lost packets.\n\n" + exitCodeHelp,
		Example: `  hoptrace trace --vm vm-42 --nic eth0 --flow 'tcp 10.0.1.5:51514 -> 10.0.2.9:443'
  hoptrace trace --vm vm-42
  hoptrace trace --flow 203.0.113.7:443
  hoptrace trace --vm vm-42 --flow 'udp 10.0.1.5:* -> 10.0.2.9:53' --probe -o markdown
  hoptrace trace --flow 'tcp * -> 203.0.113.7:443' --tcp-flags syn
  hoptrace trace --tenant acme --flow 'tcp 10.0.1.5:* -> 10.0.2.9:443' --wait-for-loss --window 1h`,
		Args: cobra.NoArgs,
	}
	request := &pb.TraceRequest{}
	command.Flags().StringVar(&request.Vm, "vm", "", "the VM's ID, or vm/nic")
	command.Flags().StringVar(&request.Nic, "nic", "", "the NIC's name; optional if the VM has one NIC")
	flowText := command.Flags().String("flow", "", flowUsage)
	command.MarkFlagsOneRequired("flow", "vm")
	options := addSubmitFlags(command)
	return withSession(command, func(s *session, _ []string) error {
		if *flowText == "" && command.Flags().Changed("flow") { // An unset shell variable must not widen the trace.
			return markInvalid(errors.New("--flow: the flow is empty; omit the flag to trace all that the VM sends"))
		}
		return s.submit(request, nil, *flowText, options)
	})
}

func newRerunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "rerun ID",
		Short:   "Start a new trace with the request of an earlier one",
		Long:    "Rerun copies the request of trace ID. Flags override its fields.\n\n" + exitCodeHelp,
		Example: "  hoptrace rerun ID --probe\n  hoptrace rerun ID --any-source-port",
		Args:    cobra.ExactArgs(1),
	}
	flowText := command.Flags().String("flow", "", flowUsage)
	anySourcePort := command.Flags().Bool("any-source-port", false, "replace the source port with *")
	command.MarkFlagsMutuallyExclusive("flow", "any-source-port")
	options := addSubmitFlags(command)
	return withSession(command, func(s *session, arguments []string) error {
		earlier, err := s.client.GetTrace(s.ctx, arguments[0], false)
		if err != nil {
			return err
		}
		if *anySourcePort && earlier.GetRequest().GetFlow() != nil {
			earlier.Request.Flow.SourcePort = nil
		}
		return s.submit(requesttext.NewRerun(earlier.GetRequest()), earlier, *flowText, options)
	})
}

// submit creates a trace from request, whose flow flowText sets unless it is empty. earlier is nil unless it is a rerun.
func (s *session) submit(request *pb.TraceRequest, earlier *pb.Trace, flowText string, options *submitOptions) error {
	if flowText != "" {
		pasted, err := s.readFlow(flowText)
		if err != nil {
			return fmt.Errorf("--flow: %w", err)
		}
		tcpFlags, packetSize := options.getFilterTexts()
		notices, err := requesttext.SetSelection(request, pasted, tcpFlags, packetSize)
		if err != nil {
			return markInvalid(err)
		}
		s.printNotices(notices)
	}
	if err := options.apply(request); err != nil {
		return err
	}
	isNICOpen := request.GetVm() == "" || earlier != nil && request.GetNic() == ""
	if earlier != nil {
		requesttext.KeepNIC(request, earlier)
	}
	s.printNotice("Flow: %s", explain.FormatSelection(request))
	key := options.getIdempotencyKey()
	trace, err := s.createTrace(request, key, options.isKeyGenerated)
	if isOutcomeUnknown(err) {
		return fmt.Errorf("%w\nThe trace may have been created. Retry with --idempotency-key %s to get at most one", err, key)
	}
	if err != nil {
		return err
	}
	if isNICOpen {
		s.printNotice("NIC: %s of tenant %s", explain.FormatPort(trace), trace.GetTenant())
	}
	if request.GetFlow() != nil && request.GetFlow().GetSourceAddress() == "" {
		s.printNotice("Traced as: %s", explain.FormatSubject(trace))
	}
	if options.noWait && s.format == formatText {
		return s.printText(explain.Sanitize(trace.GetId()) + "\n")
	}
	if options.noWait {
		return s.printTrace(trace)
	}
	s.printNotice("Trace %s is acknowledged; its verdict is due within %s.", trace.GetId(), explain.FormatDuration(trace.GetRequest().GetDeadline().AsDuration()))
	return s.followTrace(trace.GetId())
}

// createTrace lets an overloaded controller refuse without reading the store if isKeyUnused is set.
func (s *session) createTrace(request *pb.TraceRequest, key string, isKeyUnused bool) (*pb.Trace, error) {
	if isKeyUnused {
		return s.client.CreateTraceWithUnusedKey(s.ctx, request, key)
	}
	return s.client.CreateTrace(s.ctx, request, key)
}

func (o *submitOptions) getIdempotencyKey() string {
	if o.idempotencyKey == "" {
		o.idempotencyKey, o.isKeyGenerated = client.NewIdempotencyKey(), true
	}
	return o.idempotencyKey
}

func isOutcomeUnknown(err error) bool {
	return connect.CodeOf(err) == connect.CodeUnavailable || connect.CodeOf(err) == connect.CodeCanceled
}

// readFlow parses text, or standard input if text is "-".
func (p *printer) readFlow(text string) (flowtext.Result, error) {
	if text == "-" {
		input, err := p.openInput(text)
		if err != nil {
			return flowtext.Result{}, err
		}
		defer input.Close()
		pasted, err := io.ReadAll(io.LimitReader(rowfile.DecodeText(input), flowtext.MaxTextBytes+1))
		if err != nil {
			return flowtext.Result{}, err
		}
		text = string(pasted)
	}
	result, err := flowtext.Parse(text)
	return result, markInvalid(err)
}

// followTrace waits for the verdict of trace id, prints it, and returns its exit code.
func (s *session) followTrace(id string) error {
	trace, err := s.waitForVerdict(id)
	if err != nil {
		return err
	}
	if err := s.printTrace(trace); err != nil {
		return err
	}
	return exitWithOutcome(trace.GetVerdict().GetOutcome())
}

// waitForVerdict shows provisional progress meanwhile if the output is text on a terminal, and otherwise its notices.
func (s *session) waitForVerdict(id string) (trace *pb.Trace, err error) {
	if s.terminalHeight == 0 || s.format != formatText {
		stopReporting := s.startReporter(func(ctx context.Context) { s.reportTraceNotices(ctx, id) })
		trace, err = s.client.WaitForVerdict(s.ctx, id, false)
		stopReporting()
	} else {
		trace, err = s.client.WatchTrace(s.ctx, id, func(update *pb.WatchTraceResponse) {
			s.drawLive(explain.FormatProgressText(update, s.style))
		})
		s.drawLive("")
	}
	if isOutcomeUnknown(err) || connect.CodeOf(err) == connect.CodeUnauthenticated {
		return nil, fmt.Errorf("%w\nThe trace is not affected. Resume with: hoptrace watch %s", err, id)
	}
	if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodePermissionDenied {
		return nil, fmt.Errorf("%w\nIf the token has lost access to the trace, resume with another token: hoptrace watch %s", err, id)
	}
	return trace, err
}

func newWatchCommand() *cobra.Command {
	return withSession(&cobra.Command{
		Use:   "watch ID",
		Short: "Wait for the verdict of a trace, with live progress on a terminal",
		Long:  "Watch waits for the verdict of trace ID and prints it.\n\n" + exitCodeHelp,
		Args:  cobra.ExactArgs(1),
	}, func(s *session, arguments []string) error { return s.followTrace(arguments[0]) })
}

func newCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel ID",
		Short: "End a trace now, and print the verdict of the evidence so far",
		Args:  cobra.ExactArgs(1),
	}
	noWait := command.Flags().Bool("no-wait", false, "return once the request is stored")
	return withSession(command, func(s *session, arguments []string) error {
		trace, err := s.client.CancelTrace(s.ctx, arguments[0])
		if err != nil {
			return err
		}
		s.printNotice("%s", explain.DescribeCancellation(trace))
		if trace.GetVerdict() == nil && !*noWait {
			if trace, err = s.waitForVerdict(trace.GetId()); err != nil {
				return err
			}
			s.printNotice("%s", explain.DescribeCancellation(trace))
		}
		return s.printTrace(trace)
	})
}
