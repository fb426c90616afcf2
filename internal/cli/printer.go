package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	formatText     = "text"
	formatJSON     = "json"
	formatMarkdown = "markdown"
)

// printer writes results to standard output, in the chosen format, and notices to standard error.
type printer struct {
	ctx    context.Context
	input  io.Reader
	output io.Writer
	format string
	style  explain.Style
	// terminalHeight is 0 unless output is a terminal that can be redrawn.
	terminalHeight int

	noticeMutex  sync.Mutex // Guards noticeOutput and live.
	noticeOutput io.Writer
	live         *liveView
	retryNotice  sync.Once
}

// withPrinter gives command the --output flag, and makes it call run.
func withPrinter(command *cobra.Command, run func(output *printer, arguments []string) error) *cobra.Command {
	format := addChoiceFlag(command, "output", "o", "output format", formatText, formatText, formatJSON, formatMarkdown)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		output := &printer{ctx: command.Context(), input: command.InOrStdin(), output: command.OutOrStdout(), noticeOutput: command.ErrOrStderr(), format: format.value}
		if file, isFile := output.output.(*os.File); isFile && os.Getenv("TERM") != "dumb" {
			if width, height, err := term.GetSize(int(file.Fd())); err == nil {
				output.style = explain.Style{Color: os.Getenv("NO_COLOR") == "", Width: width}
				output.terminalHeight = height
			}
		}
		return run(output, arguments)
	}
	return command
}

func (p *printer) printNotice(format string, values ...any) {
	p.noticeMutex.Lock()
	defer p.noticeMutex.Unlock()
	if p.live != nil { // The next redraw would erase the notice.
		p.live.clear()
	}
	fmt.Fprintln(p.noticeOutput, explain.Sanitize(fmt.Sprintf(format, values...)))
}

// drawLive replaces the block that it last drew on the terminal with text. The empty text ends the block.
func (p *printer) drawLive(text string) {
	p.noticeMutex.Lock()
	defer p.noticeMutex.Unlock()
	if p.live == nil {
		p.live = &liveView{output: p.output, height: p.terminalHeight}
	}
	if p.live.draw(text); text == "" {
		p.live = nil
	}
}

func (p *printer) printNotices(notices []string) {
	for _, notice := range notices {
		p.printNotice("%s", notice)
	}
}

func (p *printer) reportRetry(refusal error, delay time.Duration) {
	p.retryNotice.Do(func() { p.printNotice("Retrying in %s: %s", delay, client.ErrorMessage(refusal)) })
}

func (p *printer) printText(text string) error {
	_, err := io.WriteString(p.output, text)
	return err
}

func (p *printer) printMessage(message proto.Message) error {
	encoded, err := explain.JSONOptions.Marshal(message)
	if err != nil {
		return err
	}
	return p.printJSON(encoded)
}

func (p *printer) printJSON(encoded []byte) error {
	text, err := explain.IndentJSON(encoded)
	if err != nil {
		return err
	}
	return p.printText(text)
}

// table is a result with rows.
type table struct {
	header []string
	rows   [][]string
}

func (t *table) addRow(cells ...string) { t.rows = append(t.rows, cells) }

func (t *table) formatText() string {
	var builder strings.Builder
	writer := tabwriter.NewWriter(&builder, 0, 0, 2, ' ', 0)
	fmt.Fprintln(writer, strings.ToUpper(strings.Join(t.header, "\t")))
	for _, row := range t.rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			if cells[index] = explain.Sanitize(cell); cell == "" {
				cells[index] = "-"
			}
		}
		fmt.Fprintln(writer, strings.Join(cells, "\t"))
	}
	writer.Flush()
	return builder.String()
}

// printResult prints message as JSON, and tables in the other formats.
func (p *printer) printResult(message proto.Message, tables ...*table) error {
	if p.format == formatJSON {
		return p.printMessage(message)
	}
	return p.printTables(tables...)
}

func (p *printer) printTables(tables ...*table) error {
	texts := make([]string, len(tables))
	for index, result := range tables {
		if p.format == formatMarkdown {
			texts[index] = explain.FormatMarkdownTable(result.header, result.rows)
		} else {
			texts[index] = result.formatText()
		}
	}
	return p.printText(strings.Join(texts, "\n"))
}

// printLine prints encoded in the JSON format, and line in the others.
func (p *printer) printLine(line string, encoded []byte) error {
	switch p.format {
	case formatJSON:
		return p.printJSON(encoded)
	case formatMarkdown:
		return p.printText(explain.EscapeMarkdown(line) + "\n")
	default:
		return p.printText(explain.Sanitize(line) + "\n")
	}
}

// printConfirmation prints message in the JSON format, and line in the others.
func (p *printer) printConfirmation(line string, message proto.Message) error {
	encoded, err := explain.JSONOptions.Marshal(message)
	if err != nil {
		return err
	}
	return p.printLine(line, encoded)
}

func (p *printer) printTrace(trace *pb.Trace) error {
	switch p.format {
	case formatJSON:
		return p.printMessage(trace)
	case formatMarkdown:
		return p.printText(explain.FormatMarkdown(trace))
	default:
		return p.printText(explain.FormatText(trace, p.style))
	}
}

// openInput opens the file at path, or standard input for "-".
func (p *printer) openInput(path string) (io.ReadCloser, error) {
	if path == "-" {
		// A read of standard input cannot be cancelled, but one of a pipe can.
		reader, writer := io.Pipe()
		stopWatching := context.AfterFunc(p.ctx, func() { writer.CloseWithError(p.ctx.Err()) })
		go func() {
			defer stopWatching()
			_, err := io.Copy(writer, p.input)
			writer.CloseWithError(err)
		}()
		return reader, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, markInvalid(err)
	}
	return file, nil
}
