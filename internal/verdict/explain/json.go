package explain

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf16"

	"google.golang.org/protobuf/encoding/protojson"
)

// JSONOptions encode a message with the field names of its .proto file, and with counts of 0.
var JSONOptions = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

// IndentJSON indents encoded, and escapes the invisible characters that JSON allows in strings, such as C1 controls.
func IndentJSON(encoded []byte) (string, error) {
	var indented bytes.Buffer
	if err := json.Indent(&indented, encoded, "", "  "); err != nil {
		return "", err
	}
	indented.WriteByte('\n')
	if !bytes.ContainsFunc(encoded, func(character rune) bool { return !isPrintableASCII(character) }) {
		return indented.String(), nil
	}
	var builder strings.Builder
	builder.Grow(indented.Len())
	for _, character := range indented.String() {
		if character == '\n' || unicode.IsGraphic(character) {
			builder.WriteRune(character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			fmt.Fprintf(&builder, `\u%04x`, unit)
		}
	}
	return builder.String(), nil
}
