package rowfile

import (
	"bufio"
	"errors"
	"regexp"
)

// errorValuePattern matches a first cell that a spreadsheet saved for a failed formula, such as #N/A, #REF! or #DIV/0!.
var errorValuePattern = regexp.MustCompile(`^#(?:N/A|NV|[¡¿]?[\p{Lu}/0]+[!?]) *(?:[\n` + csvSeparators + `]|$)`)

// errorValueEscaper puts a space before a line that starts with an error value, which encoding/csv would otherwise
// skip as a comment.
type errorValueEscaper struct {
	input     *bufio.Reader
	pending   []byte
	err       error
	isMidLine bool
}

func (e *errorValueEscaper) Read(buffer []byte) (int, error) {
	if len(e.pending) == 0 && e.err == nil {
		e.pending, e.err = e.input.ReadSlice('\n')
		if !e.isMidLine && len(e.pending) > 0 && e.pending[0] == '#' && errorValuePattern.Match(e.pending) {
			e.pending = append([]byte{' '}, e.pending...)
		}
		if e.isMidLine = errors.Is(e.err, bufio.ErrBufferFull); e.isMidLine {
			e.err = nil
		}
	}
	if len(e.pending) == 0 {
		return 0, e.err
	}
	byteCount := copy(buffer, e.pending)
	e.pending = e.pending[byteCount:]
	return byteCount, nil
}
