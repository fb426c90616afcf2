package rowfile

import (
	"regexp"
	"strings"
)

// errorValuePattern matches a first cell that a spreadsheet saved for a failed formula, such as #N/A, #REF! or #DIV/0!.
var errorValuePattern = regexp.MustCompile(`^#(?:N/A|NV|[¡¿]?[\p{Lu}/0]+[!?]) *(?:[\n` + csvSeparators + `]|$)`)

// needsEscape reports whether a spreadsheet would take text, without its leading apostrophes, as a formula or an error value.
func needsEscape(text string) bool {
	text = strings.TrimLeft(text, "'")
	return text != "" && strings.IndexByte("=+-@#", text[0]) >= 0
}

// EscapeCell returns text as a CSV cell that a spreadsheet shows as text, and that a Reader reads as text again.
func EscapeCell(text string) string {
	if needsEscape(text) {
		return "'" + text
	}
	return text
}

func unescapeCell(cell string) string {
	if text, isEscaped := strings.CutPrefix(cell, "'"); isEscaped && needsEscape(text) {
		return text
	}
	return cell
}
