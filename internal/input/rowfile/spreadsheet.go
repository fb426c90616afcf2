package rowfile

import (
	"regexp"
	"strings"
)

// errorValuePattern matches a first cell that a spreadsheet saved for a failed formula, in any language. Most end in ! or ?, as #REF!
// and #DIV/0! do. The translations of #N/A are two abbreviations, as in #N/D and #Н/Д, or one of the listed words.
var errorValuePattern = regexp.MustCompile(`^#(?:\p{L}{1,2}/\p{L}{1,2}|NV|YOK|SAKNAS|HIÁNYZIK|NENÍ_K_DISPOZICI|NEDOSTUPNÝ|GETTING_DATA|[¡¿]?[\p{Lu}/0_.]+[!?]) *(?:[\n` +
	csvSeparators + `]|$)`)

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
