package flowtext

import (
	"slices"
	"strings"
)

// isBoxDrawing reports whether character draws the frame of a terminal's pane or of a table.
func isBoxDrawing(character rune) bool { return character >= '\u2500' && character <= '\u259f' }

// removeFrame removes what stands between the two halves of a wrapped token without being part of the text: the borders of a frame
// with their padding, and the indentation that all lines share. text has no other white space than spaces and line breaks.
func removeFrame(text string) string {
	lines := slices.DeleteFunc(strings.Split(text, "\n"), func(line string) bool {
		return !strings.ContainsFunc(line, func(character rune) bool { return !isBoxDrawing(character) && !strings.ContainsRune(" +-=", character) }) &&
			(strings.ContainsFunc(line, isBoxDrawing) || strings.Count(line, "+") >= 2 || strings.TrimSpace(line) == "")
	})
	if len(lines) == 0 {
		return ""
	}
	hasBars := !slices.ContainsFunc(lines, func(line string) bool { return !strings.HasPrefix(strings.TrimLeft(line, " "), "|") })
	isBorder := func(character rune) bool { return isBoxDrawing(character) || hasBars && character == '|' }
	var borderedIndexes []int
	for index, line := range lines {
		if trimmed := strings.TrimLeft(line, " "); strings.IndexFunc(trimmed, isBorder) == 0 {
			line = strings.TrimLeftFunc(trimmed, isBorder)
		}
		if trimmed := strings.TrimRight(line, " "); strings.TrimRightFunc(trimmed, isBorder) != trimmed {
			line, borderedIndexes = strings.TrimRightFunc(trimmed, isBorder), append(borderedIndexes, index)
		}
		lines[index] = line
	}
	// A line with more padding than another one was not cut at the border, and keeps a space that says so.
	for len(borderedIndexes) > 0 && !slices.ContainsFunc(borderedIndexes, func(index int) bool { return !strings.HasSuffix(lines[index], " ") }) {
		for _, index := range borderedIndexes {
			lines[index] = lines[index][:len(lines[index])-1]
		}
	}
	for !slices.ContainsFunc(lines, func(line string) bool { return !strings.HasPrefix(line, " ") }) {
		for index := range lines {
			lines[index] = lines[index][1:]
		}
	}
	return strings.Join(lines, "\n")
}
