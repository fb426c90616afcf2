package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/sync/semaphore"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	maxConcurrentSubmissionCount = 256
	readmissionDelay             = time.Second
)

func newBatchCommand() *cobra.Command {
	optionalNames := requesttext.ListFieldNames(func(field requesttext.Field) bool { return field.Section != "" })
	command := &cobra.Command{
		Use:   "batch FILE",
		Short: "Trace every row of a CSV or JSON Lines file",
		Long: "Batch submits one trace for each row of FILE (- reads standard input), and waits for the verdicts.\n" +
			"The fields are flow, and optionally:\n" + strings.Join(optionalNames, ", ") + ".\n" +
			"Flags give the values for empty fields. Nothing is submitted if a row is malformed.\n\n" +
			"The exit code is that of a refused row, or else the first that occurs of 4 dropped, 3 denied, 5 inconclusive, 0 no_loss.",
		Example: "  printf 'vm,flow\\nvm-42,tcp 10.0.1.5:* -> 10.0.2.9:443\\n' | hoptrace batch - --note 'ticket 4711'",
		Args:    cobra.ExactArgs(1),
	}
	options := addSubmitFlags(command)
	return withSession(command, func(s *session, arguments []string) error {
		defaults := &pb.TraceRequest{}
		if err := options.apply(defaults); err != nil {
			return err
		}
		file, err := s.openInput(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		rows, notice, err := readBatch(file, defaults)
		if err != nil {
			return markInvalid(fmt.Errorf("%s: nothing was submitted:\n%w", arguments[0], err))
		}
		if notice != "" {
			s.printNotice("%s", notice)
		}
		s.printRowNotices(rows)
		s.runBatch(rows, options)
		if err := s.printBatch(rows); err != nil {
			return err
		}
		return concludeBatch(rows, options.getIdempotencyKey())
	})
}

// printRowNotices prints each distinct notice once, with the first line that has it.
func (p *printer) printRowNotices(rows []batchRow) {
	var notices []string
	lineNumbersByNotice := map[string][]int{}
	for _, row := range rows {
		for _, notice := range row.notices {
			if lineNumbersByNotice[notice] = append(lineNumbersByNotice[notice], row.lineNumber); len(lineNumbersByNotice[notice]) == 1 {
				notices = append(notices, notice)
			}
		}
	}
	for _, notice := range notices {
		if lineNumbers := lineNumbersByNotice[notice]; len(lineNumbers) == 1 {
			p.printNotice("Line %d: %s", lineNumbers[0], notice)
		} else {
			p.printNotice("Line %d and %d more: %s", lineNumbers[0], len(lineNumbers)-1, notice)
		}
	}
}

// runBatch sets the trace or the error of each row.
func (s *session) runBatch(rows []batchRow, options *submitOptions) {
	// A failure that every later row would repeat ends the batch.
	ctx, cancel := context.WithCancelCause(s.ctx)
	defer cancel(nil)
	var acknowledgedCount, waitingCount, verdictCount atomic.Int64
	stopProgress := s.showProgress(func() string {
		return fmt.Sprintf("%d of %d acknowledged, %d with a verdict\n", acknowledgedCount.Load(), len(rows), verdictCount.Load())
	})
	defer stopProgress()
	var ownIDs sync.Map
	defer s.startReporter(func(ctx context.Context) {
		s.reportUnreachableSwitches(ctx, func(id string) bool {
			_, isOwn := ownIDs.Load(id)
			return isOwn
		})
	})()
	bulk := s.client.NewBulk(s.ctx, !options.noWait)
	defer bulk.Close()
	submissions := semaphore.NewWeighted(maxConcurrentSubmissionCount)
	var group sync.WaitGroup
	defer group.Wait()
	for index, key := range buildRowKeys(rows, options.getIdempotencyKey()) {
		row := &rows[index]
		if submissions.Acquire(ctx, 1) != nil {
			row.err = fmt.Errorf("not submitted: %w", context.Cause(ctx))
			continue
		}
		group.Go(func() {
			// At an admission limit a row waits for as long as the batch's own traces occupy slots, or did when it was refused.
			for {
				earlierVerdictCount := verdictCount.Load()
				row.trace, row.err = bulk.CreateTrace(s.ctx, row.request, key, options.isKeyGenerated)
				if connect.CodeOf(row.err) != connect.CodeResourceExhausted || waitingCount.Load() == 0 && verdictCount.Load() == earlierVerdictCount {
					break
				}
				time.Sleep(readmissionDelay)
			}
			if connect.CodeOf(row.err) == connect.CodeUnavailable || connect.CodeOf(row.err) == connect.CodeUnauthenticated {
				cancel(row.err)
			}
			if submissions.Release(1); row.err != nil {
				return
			}
			if acknowledgedCount.Add(1); options.noWait {
				return
			}
			ownIDs.Store(row.trace.GetId(), true)
			waitingCount.Add(1)
			defer waitingCount.Add(-1)
			var decided *pb.Trace
			if decided, row.err = bulk.WaitForVerdict(s.ctx, row.trace); row.err == nil {
				row.trace = decided
				verdictCount.Add(1)
			}
		})
	}
}

// buildRowKeys derives each row's idempotency key from its request, not its line, so that a file can be corrected,
// extended or reordered and submitted again under batchKey.
func buildRowKeys(rows []batchRow, batchKey string) []string {
	keys := make([]string, len(rows))
	occurrenceCounts := map[string]int{}
	for index, row := range rows {
		key := requesttext.DeriveKey(batchKey, row.request)
		occurrenceCounts[key]++
		keys[index] = fmt.Sprintf("%s-%d", key, occurrenceCounts[key])
	}
	return keys
}

// showProgress redraws the result of describe on a terminal, until the returned function is called.
func (p *printer) showProgress(describe func() string) (stop func()) {
	if p.terminalHeight == 0 {
		return func() {}
	}
	stopped := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		defer p.drawLive("")
		for {
			select {
			case <-stopped:
				return
			case <-time.After(200 * time.Millisecond):
				p.drawLive(describe())
			}
		}
	})
	return func() {
		close(stopped)
		group.Wait()
	}
}

func (p *printer) printBatch(rows []batchRow) error {
	if p.format == formatJSON {
		return p.printBatchJSON(rows)
	}
	result := &table{header: []string{"Line", "ID", "NIC", "Flow", "Outcome", "Finding"}}
	for _, row := range rows {
		trace, status, finding := row.trace, explain.FormatStatus(row.trace), explain.FormatFinding(row.trace)
		if trace == nil {
			trace, status = &pb.Trace{Request: row.request}, "error"
		}
		if row.err != nil {
			finding = client.ErrorMessage(row.err)
		}
		result.addRow(fmt.Sprint(row.lineNumber), trace.GetId(), explain.FormatPort(trace), explain.FormatSelection(row.request), status, finding)
	}
	return p.printTables(result)
}

func (p *printer) printBatchJSON(rows []batchRow) error {
	type rowJSON struct {
		Line  int             `json:"line"`
		Trace json.RawMessage `json:"trace,omitempty"`
		Error string          `json:"error,omitempty"`
	}
	results := make([]rowJSON, len(rows))
	for index, row := range rows {
		results[index].Line = row.lineNumber
		if row.err != nil {
			results[index].Error = client.ErrorMessage(row.err)
		}
		if row.trace != nil {
			var err error
			if results[index].Trace, err = explain.JSONOptions.Marshal(row.trace); err != nil {
				return err
			}
		}
	}
	encoded, err := json.Marshal(map[string][]rowJSON{"results": results})
	if err != nil {
		return err
	}
	return p.printJSON(encoded)
}

// concludeBatch returns the error that gives the batch its exit code.
func concludeBatch(rows []batchRow, batchKey string) error {
	if failed := slices.DeleteFunc(slices.Clone(rows), func(row batchRow) bool { return row.err == nil }); len(failed) > 0 {
		return errors.Join(fmt.Errorf("%d of %s failed, first line %d: %w", len(failed), explain.FormatCount(len(rows), "row"), failed[0].lineNumber, failed[0].err),
			fmt.Errorf("submit the file again with --idempotency-key %s to trace no row twice", batchKey))
	}
	for _, outcome := range []pb.Outcome{pb.Outcome_dropped, pb.Outcome_denied, pb.Outcome_inconclusive} {
		if slices.ContainsFunc(rows, func(row batchRow) bool { return row.trace.GetVerdict().GetOutcome() == outcome }) {
			return exitWithOutcome(outcome)
		}
	}
	return nil
}
