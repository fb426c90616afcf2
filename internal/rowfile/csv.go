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

const (
	csvSeparators = ",;\t|"
	// columnUnnamed stands for an empty header cell. Every cell below it must be empty.
	columnUnnamed = -1
)

type csvSource struct {
	schema           *Schema
	reader           *csv.Reader
	skippedLineCount int // Lines of the file before the header.
	columns          []int
}

// newCSVSource reads the header from input, which starts with headerLine.
func newCSVSource(schema *Schema, input io.Reader, headerLine string, skippedLineCount int) (*csvSource, error) {
	reader := csv.NewReader(&errorValueEscaper{input: bufio.NewReader(input)})
	if index := strings.IndexAny(headerLine, csvSeparators); index >= 0 {
		reader.Comma = rune(headerLine[index])
	}
	reader.Comment = '#'
	reader.FieldsPerRecord = -1
	reader.ReuseRecord = true
	reader.TrimLeadingSpace = reader.Comma != '\t'
	source := &csvSource{schema: schema, reader: reader, skippedLineCount: skippedLineCount}
	cells, lineNumber, err := source.readCells()
	if err != nil {
		return nil, err
	}
	if source.columns, err = source.parseHeader(cells); err != nil {
		return nil, WrapLineError(lineNumber, fmt.Errorf("header: %w", err))
	}
	return source, nil
}

func (s *csvSource) parseHeader(cells []string) ([]int, error) {
	var columns []int
	for _, cell := range cells {
		found := columnUnnamed
		if strings.TrimSpace(cell) != "" {
			var err error
			if found, err = s.schema.findColumn(cell); err != nil && len(columns) == 0 {
				return nil, fmt.Errorf("%w; start a line above the header with #", err)
			} else if err != nil {
				return nil, err
			}
			if slices.Contains(columns, found) {
				return nil, fmt.Errorf("field %s appears twice", s.schema.Columns[found])
			}
		}
		columns = append(columns, found)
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
		if err != nil {
			return 0, err
		}
		if s.adoptHeader(cells) {
			continue
		}
		isEmpty := true
		for index, cell := range cells {
			if cell = strings.TrimSpace(cell); cell == "" {
				continue
			}
			if index >= len(s.columns) || s.columns[index] == columnUnnamed {
				return 0, WrapLineError(lineNumber, fmt.Errorf("cell %d is %.60q, but its column has no header", index+1, cell))
			}
			if cell[0] == '#' && errorValuePattern.MatchString(cell) {
				return 0, WrapLineError(lineNumber, fmt.Errorf("%s is %.60q, which is a spreadsheet's error value", s.schema.Columns[s.columns[index]], cell))
			}
			fields[s.columns[index]], isEmpty = cell, false
		}
		if !isEmpty {
			return lineNumber, nil
		}
	}
}

// adoptHeader reports whether cells is another header that starts with the first column, as in concatenated files,
// and if so applies it to the following rows.
func (s *csvSource) adoptHeader(cells []string) bool {
	if !strings.EqualFold(strings.Trim(cells[0], " "+string(byteOrderMark)), s.schema.Columns[0]) {
		return false
	}
	columns, err := s.parseHeader(cells)
	if err == nil {
		s.columns = columns
	}
	return err == nil
}
