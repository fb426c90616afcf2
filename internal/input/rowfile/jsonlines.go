package rowfile

import (
	"bufio"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

type jsonSource struct {
	schema     *Schema
	extra      *extraColumns
	input      *bufio.Reader
	lineNumber int
}

func (s *jsonSource) readRow(fields []string) (int, error) {
	for {
		line, err := readLine(s.input)
		if err != nil {
			return 0, err
		}
		s.lineNumber++
		line = strings.TrimSpace(strings.TrimPrefix(line, string(byteOrderMark)))
		if line == "" || line[0] == '#' {
			continue
		}
		if err := s.parseObject(line, fields); err != nil {
			return 0, WrapLineError(s.lineNumber, err)
		}
		return s.lineNumber, nil
	}
}

// parseObject lets encoding/json validate line, and then slices the members out of it. Decoding into a map instead
// allocates for every name and value, which dominates the import of millions of lines.
func (s *jsonSource) parseObject(line string, fields []string) error {
	if line[0] != '{' {
		return fmt.Errorf("the line is %.60q, expected a JSON object", line)
	}
	if !json.Valid([]byte(line)) {
		return fmt.Errorf("expected one complete JSON object on the line: %w", json.Unmarshal([]byte(line), &struct{}{}))
	}
	var newNames []string
	present := make([]int, 0, 32)
	for token, rest := cutToken(line[1:]); token != "}"; token, rest = cutToken(rest) {
		name, index := unquote(token), -1
		if !s.extra.contains(name) {
			if index = s.schema.findColumn(name); index < 0 {
				newNames = append(newNames, name)
			}
		}
		if index < 0 {
			rest = skipValue(rest)
			continue
		}
		present = append(present, index)
		column := s.schema.Columns[index]
		if fields[index] != "" {
			return fmt.Errorf("field %s appears twice", column)
		}
		text, after, valid := s.cutCell(column, rest)
		if !valid {
			return fmt.Errorf("%s is %.60q, expected a string, or an array of strings in a list field", column, strings.Trim(rest[:len(rest)-len(after)], jsonSeparators))
		}
		fields[index], rest = strings.TrimSpace(text), after
	}
	for _, name := range newNames {
		if err := s.extra.add(name, present); err != nil {
			return err
		}
	}
	return nil
}

// skipValue returns what follows the value at the start of text.
func skipValue(text string) (rest string) {
	for depth := 0; ; {
		var token string
		switch token, text = cutToken(text); token {
		case "{", "[":
			depth++
		case "}", "]":
			depth--
		}
		if depth == 0 {
			return text
		}
	}
}

// cutCell returns the value at the start of text as a CSV cell of column would hold it.
func (s *jsonSource) cutCell(column, text string) (cell, rest string, valid bool) {
	token, rest := cutToken(text)
	switch token[0] {
	case 'n':
		return "", rest, true
	case '{':
		return "", "", false
	case 't', 'f':
		return token, rest, slices.Contains(s.schema.BooleanColumns, column)
	case '"':
		return unquote(token), rest, true
	case '[':
		items := make([]string, 0, 4)
		for token, rest = cutToken(rest); token[0] == '"'; token, rest = cutToken(rest) {
			items = append(items, unquote(token))
		}
		return strings.Join(items, " "), rest, token == "]" && slices.Contains(s.schema.ListColumns, column)
	}
	return token, rest, true // A number.
}

const jsonSeparators = " \t\r\n,:"

// cutToken returns the next bracket, string or literal of text, which is the non-empty end of a valid JSON object.
func cutToken(text string) (token, rest string) {
	for strings.IndexByte(jsonSeparators, text[0]) >= 0 {
		text = text[1:]
	}
	end := 1
	switch text[0] {
	case '{', '}', '[', ']':
	case '"':
		for ; text[end] != '"'; end++ {
			if text[end] == '\\' {
				end++
			}
		}
		end++
	default:
		end = strings.IndexAny(text, jsonSeparators+"]}")
	}
	return text[:end], text[end:]
}

// unquote returns the value of a valid JSON string.
func unquote(token string) string {
	if !strings.Contains(token, `\`) {
		return token[1 : len(token)-1]
	}
	var value string
	_ = json.Unmarshal([]byte(token), &value) // The token is valid.
	return value
}
