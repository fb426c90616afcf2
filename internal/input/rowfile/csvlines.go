package rowfile

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"strings"
)

// csvLineReader passes lines to encoding/csv one at a time. It bounds a row, which an unclosed quote would extend to the
// end of the input. It also puts a space before a row that starts with #, which would be skipped as a comment.
type csvLineReader struct {
	input *bufio.Reader
	// hasComments is set while a line that starts with # is a comment.
	hasComments bool
	// separator and cellCount are those of the latest header.
	separator rune
	cellCount int
	pending   []byte
	err       error

	lineNumber, rowLineNumber, rowBytes int
	isMidLine, isInQuotes, isInComment  bool
}

func (r *csvLineReader) Read(buffer []byte) (int, error) {
	if len(r.pending) == 0 && r.err == nil {
		r.readPending()
	}
	if len(r.pending) == 0 {
		return 0, r.err
	}
	byteCount := copy(buffer, r.pending)
	r.pending = r.pending[byteCount:]
	return byteCount, nil
}

// readPending reads a line, or as much of it as fits the buffer of r.input.
func (r *csvLineReader) readPending() {
	r.pending, r.err = r.input.ReadSlice('\n')
	if !r.isMidLine {
		r.lineNumber++
	}
	if !r.isMidLine && !r.isInQuotes {
		r.rowLineNumber, r.rowBytes = r.lineNumber, 0
		r.isInComment = r.hasComments && bytes.HasPrefix(r.pending, []byte{'#'})
		if r.isInComment && (errorValuePattern.Match(r.pending) || r.mayBeRow(r.pending)) {
			r.pending, r.isInComment = append([]byte{' '}, r.pending...), false
		}
	}
	if r.isMidLine = errors.Is(r.err, bufio.ErrBufferFull); r.isMidLine {
		r.err = nil
	}
	if !r.isInComment && bytes.Count(r.pending, []byte{'"'})%2 == 1 {
		r.isInQuotes = !r.isInQuotes
	}
	if r.rowBytes += len(r.pending); r.rowBytes > maxLineBytes && r.lineNumber > r.rowLineNumber {
		r.pending, r.err = nil, WrapLineError(r.rowLineNumber, fmt.Errorf("the row is longer than %d bytes; a quote in it may not be closed", maxLineBytes))
	}
}

// mayBeRow reports whether line, which starts with #, has as many cells as the header and does not read as a comment.
// A spreadsheet pads a comment to that width with empty cells.
func (r *csvLineReader) mayBeRow(line []byte) bool {
	reader := csv.NewReader(bytes.NewReader(line))
	reader.Comma, reader.LazyQuotes = r.separator, true
	cells, err := reader.Read()
	if err != nil || len(cells) != r.cellCount || r.cellCount <= 1 || strings.HasPrefix(cells[0], "# ") {
		return false
	}
	isPadded := strings.TrimSpace(strings.Join(cells[1:], "")) == ""
	return !isPadded || cells[0] != "#" && !strings.Contains(cells[0], " ")
}
