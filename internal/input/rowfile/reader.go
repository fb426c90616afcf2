// Package rowfile reads rows of named fields from CSV or JSON Lines, as editors and spreadsheets save them.
package rowfile

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"

	unicodeencoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	maxLineBytes  = 1 << 20
	byteOrderMark = '\uFEFF'
)

// rowSource reads the rows of one file format into fields, which is empty.
type rowSource interface {
	readRow(fields []string) (lineNumber int, err error)
}

// Reader reads a file in UTF-8 or, with a byte order mark, UTF-16.
type Reader struct {
	input  *bufio.Reader
	extra  extraColumns
	source rowSource // Nil until the format is known.
}

// NewReader returns a Reader that takes the format from the first line of input that is not blank or a comment.
func NewReader(input io.Reader, schema *Schema) *Reader {
	return &Reader{input: bufio.NewReaderSize(&lineNormalizer{input: DecodeText(input)}, 64<<10), extra: extraColumns{schema: schema}}
}

// DecodeText returns input as UTF-8 without a byte order mark.
func DecodeText(input io.Reader) io.Reader {
	return transform.NewReader(input, unicodeencoding.BOMOverride(transform.Nop))
}

// ReadRow stores the next row in fields, which has one element for each of Schema.Columns. It returns io.EOF after
// the last row. Any other error of the file's content names the line.
func (r *Reader) ReadRow(fields []string) (lineNumber int, err error) {
	if r.source == nil {
		source, err := r.openRowSource()
		if err != nil {
			return 0, err
		}
		r.source = source
	}
	clear(fields)
	return r.source.readRow(fields)
}

// FormatNotice returns a sentence that names the columns that were ignored so far, or "" if there are none.
func (r *Reader) FormatNotice() string {
	quoted := make([]string, len(r.extra.names))
	for index, name := range r.extra.names {
		quoted[index] = fmt.Sprintf("%.60q", name)
	}
	switch len(quoted) {
	case 0:
		return ""
	case 1:
		return "Ignored the column " + quoted[0] + "."
	}
	return "Ignored the columns " + strings.Join(quoted, ", ") + "."
}

// openRowSource skips blank lines, empty rows, comments and a spreadsheet's "sep=" line, and detects the format.
func (r *Reader) openRowSource() (rowSource, error) {
	for skippedLineCount := 0; ; skippedLineCount++ {
		line, err := readLine(r.input)
		if err != nil {
			return nil, err
		}
		text := strings.Trim(line, csvSeparators+" \"\n")
		if text == "" || text[0] == '#' || strings.EqualFold(text, "sep=") {
			continue
		}
		rest := io.MultiReader(strings.NewReader(line), r.input)
		switch text[0] {
		case '[':
			return nil, WrapLineError(skippedLineCount+1, errors.New("found a JSON array, expected one JSON object on each line"))
		case '{':
			return &jsonSource{schema: r.extra.schema, extra: &r.extra, input: bufio.NewReader(rest), lineNumber: skippedLineCount}, nil
		}
		return newCSVSource(&r.extra, rest, line, skippedLineCount)
	}
}

// readLine returns io.EOF only if no text is left.
func readLine(input *bufio.Reader) (string, error) {
	line, err := input.ReadString('\n')
	if errors.Is(err, io.EOF) && line != "" {
		return line, nil
	}
	return line, err
}

// WrapLineError returns err with the prefix "line N: ".
func WrapLineError(lineNumber int, err error) error {
	return fmt.Errorf("line %d: %w", lineNumber, err)
}

// lineNormalizer replaces CRLF and CR with LF, and refuses a line longer than maxLineBytes.
type lineNormalizer struct {
	input               io.Reader
	lineCount           int
	lineBytes           int
	afterCarriageReturn bool
}

func (n *lineNormalizer) Read(buffer []byte) (int, error) {
	readCount, err := n.input.Read(buffer)
	output := buffer[:0]
	for _, character := range buffer[:readCount] {
		switch {
		case character == '\n' && n.afterCarriageReturn:
		case character == '\n' || character == '\r':
			output = append(output, '\n')
			n.lineCount++
			n.lineBytes = 0
		case n.lineBytes == maxLineBytes:
			return len(output), WrapLineError(n.lineCount+1, fmt.Errorf("the line is longer than %d bytes", maxLineBytes))
		default:
			output = append(output, character)
			n.lineBytes++
		}
		n.afterCarriageReturn = character == '\r'
	}
	return len(output), err
}
