package rowfile

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

const csvSeparators = ",;\t|"

// The elements of csvSource.columns that are not indexes of fields.
const (
	// columnUnnamed stands for an empty header cell. Every cell below it must be empty.
	columnUnnamed = -1
	columnIgnored = -2
)

type csvSource struct {
	schema           *Schema
	extra            *extraColumns
	lines            *csvLineReader
	reader           *csv.Reader
	skippedLineCount int // Lines of the file before the header.
	columns          []int
	// firstName is the first cell of the header.
	firstName string
}

// newCSVSource reads the header from input, which starts with headerLine.
func newCSVSource(extra *extraColumns, input io.Reader, headerLine string, skippedLineCount int) (*csvSource, error) {
	lines := &csvLineReader{input: bufio.NewReader(input), lineNumber: skippedLineCount}
	reader := csv.NewReader(lines)
	reader.Comma = selectSeparator(extra.schema, headerLine)
	reader.FieldsPerRecord = -1
	reader.ReuseRecord = true
	reader.TrimLeadingSpace = reader.Comma != '\t'
	source := &csvSource{schema: extra.schema, extra: extra, lines: lines, reader: reader, skippedLineCount: skippedLineCount}
	cells, lineNumber, err := source.readCells()
	if err != nil {
		return nil, err
	}
	return source, source.applyHeader(cells, lineNumber)
}

// selectSeparator returns the separator that splits headerLine into the most names of fields. The name of an extra column
// may contain another one.
func selectSeparator(schema *Schema, headerLine string) rune {
	selected, bestCount := ',', 0
	if index := strings.IndexAny(headerLine, csvSeparators); index >= 0 {
		selected = rune(headerLine[index])
	}
	for _, separator := range csvSeparators {
		if fieldCount := countFields(schema, strings.Split(strings.ReplaceAll(headerLine, `"`, ""), string(separator))); fieldCount > bestCount {
			selected, bestCount = separator, fieldCount
		}
	}
	return selected
}

func countFields(schema *Schema, names []string) (fieldCount int) {
	for _, name := range names {
		if name != "" && schema.findColumn(name) >= 0 {
			fieldCount++
		}
	}
	return fieldCount
}

func (s *csvSource) applyHeader(cells []string, lineNumber int) error {
	columns, err := s.parseHeader(cells)
	if err != nil {
		return WrapLineError(lineNumber, fmt.Errorf("header: %w", err))
	}
	s.columns, s.firstName = columns, strings.Clone(trimName(cells[0]))
	s.lines.separator, s.lines.cellCount = s.reader.Comma, len(cells)
	// Free text in the first column may start with #, and its row must not be lost as a comment.
	s.lines.hasComments = columns[0] != columnIgnored && (columns[0] < 0 || !slices.Contains(s.schema.TextColumns, s.schema.Columns[columns[0]]))
	if s.reader.Comment = 0; s.lines.hasComments {
		s.reader.Comment = '#'
	}
	return nil
}

func trimName(cell string) string { return strings.Trim(cell, " \t"+string(byteOrderMark)) }

func (s *csvSource) parseHeader(cells []string) ([]int, error) {
	columns, present := make([]int, len(cells)), []int{}
	for index, cell := range cells {
		switch columns[index] = s.schema.findColumn(cell); {
		case trimName(cell) == "":
			columns[index] = columnUnnamed
		case columns[index] < 0:
			columns[index] = columnIgnored
		case slices.Contains(present, columns[index]):
			return nil, fmt.Errorf("field %s appears twice", s.schema.Columns[columns[index]])
		default:
			present = append(present, columns[index])
		}
	}
	if len(present) == 0 {
		return nil, fmt.Errorf("field %.60q is unknown, expected one of %s; start a line above the header with #", cells[0], strings.Join(s.schema.Columns, ", "))
	}
	for index, column := range columns {
		if column != columnIgnored {
			continue
		}
		if err := s.extra.add(trimName(cells[index]), present); err != nil {
			return nil, err
		}
	}
	return columns, nil
}

func (s *csvSource) readCells() (cells []string, lineNumber int, err error) {
	cells, err = s.reader.Read()
	if parseError, found := errors.AsType[*csv.ParseError](err); found {
		return nil, 0, WrapLineError(s.skippedLineCount+parseError.StartLine, parseError.Err)
	}
	if err != nil {
		return nil, 0, err
	}
	lineNumber, _ = s.reader.FieldPos(0)
	return cells, s.skippedLineCount + lineNumber, nil
}

func (s *csvSource) readRow(fields []string) (int, error) {
	for {
		cells, lineNumber, err := s.readCells()
		isEmpty := true
		switch {
		case err != nil:
			return 0, err
		case s.isHeader(cells):
			err = s.applyHeader(cells, lineNumber)
		case len(cells) == 1 && !s.lines.hasComments && strings.HasPrefix(cells[0], "#"):
		default:
			isEmpty, err = s.storeCells(fields, cells, lineNumber)
		}
		if err != nil || !isEmpty {
			return lineNumber, err
		}
	}
}

// isHeader reports whether cells is a later header, as in concatenated files.
func (s *csvSource) isHeader(cells []string) bool {
	name := trimName(cells[0])
	return name != "" && (strings.EqualFold(name, s.schema.Columns[0]) || strings.EqualFold(name, s.firstName)) && countFields(s.schema, cells) > 1
}

func (s *csvSource) storeCells(fields, cells []string, lineNumber int) (isEmpty bool, err error) {
	isEmpty = true
	for index, cell := range cells {
		switch cell = strings.TrimSpace(cell); {
		case cell == "":
		case index >= len(s.columns) || s.columns[index] == columnUnnamed:
			return false, WrapLineError(lineNumber, fmt.Errorf("cell %d is %.60q, but its column has no header", index+1, cell))
		case s.columns[index] == columnIgnored:
		case cell[0] == '#' && errorValuePattern.MatchString(cell):
			return false, WrapLineError(lineNumber, fmt.Errorf("%s is %.60q, which is a spreadsheet's error value", s.schema.Columns[s.columns[index]], cell))
		case cell[0] == '#' && index == 0 && s.lines.hasComments && len(cells) == len(s.columns):
			return false, WrapLineError(lineNumber, fmt.Errorf("the line starts with %.60q like a comment, but has the header's %d cells: put a space after the #, or write '# if that is its %s",
				cell, len(cells), s.schema.Columns[s.columns[0]]))
		default:
			fields[s.columns[index]], isEmpty = unescapeCell(cell), false
		}
	}
	return isEmpty, nil
}
