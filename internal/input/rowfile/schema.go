package rowfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

const (
	maxIgnoredCount = 200
	// maxComparedBytes exceeds the name of every field, so a longer name is no misspelling of one.
	maxComparedBytes = 100
)

// Schema describes the fields of a file.
type Schema struct {
	// Columns are the fields' names, in lower case with underscores.
	Columns []string
	// ListColumns may be arrays of strings in JSON Lines. Their items are joined with spaces.
	ListColumns []string
	// BooleanColumns may be true or false in JSON Lines.
	BooleanColumns []string
	// TextColumns hold free text, so a row of a CSV file that starts with one of them may start with #.
	TextColumns []string
	// ExactColumns have common words as names, so an unknown field that resembles one of them is ignored like any other.
	ExactColumns []string
	// CommonWords are in the names of many unrelated fields, so sharing only these with a column is no resemblance.
	CommonWords []string
}

// findColumn matches name without regard to letter case, spaces, hyphens and underscores. It returns -1 for an unknown name.
func (s *Schema) findColumn(name string) int {
	if index := slices.Index(s.Columns, name); index >= 0 {
		return index
	}
	folded := foldName(name)
	return slices.IndexFunc(s.Columns, func(known string) bool { return foldName(known) == folded })
}

func foldName(name string) string {
	return strings.Map(func(character rune) rune {
		if character == '_' || character == '-' || character == byteOrderMark || unicode.IsSpace(character) {
			return -1
		}
		return unicode.ToLower(character)
	}, name)
}

// wordPattern also splits a name in camel case.
var wordPattern = regexp.MustCompile(`\p{Lu}?\p{Ll}+|\pL+`)

// synonyms are the words that people write in place of those in the names of fields.
var synonyms = map[string]string{
	"src": "source", "from": "source", "dst": "destination", "dest": "destination", "to": "destination", "target": "destination",
	"sport": "source port", "dport": "destination port", "saddr": "source address", "daddr": "destination address",
	"srcport": "source port", "dstport": "destination port", "srcip": "source address", "dstip": "destination address",
	"srcaddr": "source address", "dstaddr": "destination address",
	"ip": "address", "ips": "address", "addr": "address", "proto": "protocol", "dir": "direction", "gw": "gateway", "net": "network",
	"interface": "nic", "duration": "window", "timeout": "deadline", "floating": "public",
}

// listWords leaves out the words that say nothing about a column's content.
func listWords(name string) (words []string) {
	for _, word := range wordPattern.FindAllString(name, -1) {
		word = strings.ToLower(word)
		if synonym, isKnown := synonyms[word]; isKnown {
			words = append(words, strings.Fields(synonym)...)
		} else if !slices.Contains([]string{"id", "ids", "name", "for"}, word) {
			words = append(words, word)
		}
	}
	return words
}

// isMisspelling allows two edits in a long word and one in a short one. A very short word must also keep its first letter
// or all its letters, because "date" is no misspelling of "rate".
func isMisspelling(written, known string) bool {
	switch distance := computeEditDistance(written, known); {
	case len(known) > 6:
		return distance <= 2
	case len(known) > 4:
		return distance <= 1
	default:
		keepsLetters := !strings.ContainsFunc(written, func(letter rune) bool { return !strings.ContainsRune(known, letter) })
		return distance <= 1 && written != "" && (written[0] == known[0] || keepsLetters)
	}
}

// computeEditDistance counts the insertions, deletions, substitutions and transpositions of bytes that turn a into b.
func computeEditDistance(a, b string) int {
	distances := make([][]int, len(a)+1)
	for i := range distances {
		distances[i] = make([]int, len(b)+1)
		for j := range distances[i] {
			switch {
			case i == 0 || j == 0:
				distances[i][j] = i + j
			case a[i-1] == b[j-1]:
				distances[i][j] = distances[i-1][j-1]
			default:
				distances[i][j] = 1 + min(distances[i-1][j], distances[i][j-1], distances[i-1][j-1])
				if i > 1 && j > 1 && a[i-1] == b[j-2] && a[i-2] == b[j-1] {
					distances[i][j] = min(distances[i][j], 1+distances[i-2][j-2])
				}
			}
		}
	}
	return distances[len(a)][len(b)]
}

// findIntendedColumn returns the field that the unknown name may stand for, or "". Fields that are present are no candidates.
func (s *Schema) findIntendedColumn(name string, present []int) string {
	if len(name) > maxComparedBytes {
		return ""
	}
	intended, bestCount, words := "", 0, listWords(name)
	for index, column := range s.Columns {
		if slices.Contains(present, index) || slices.Contains(s.ExactColumns, column) {
			continue
		}
		if isMisspelling(foldName(name), foldName(column)) {
			return column
		}
		sharedCount, sharesRareWord := 0, false
		for _, known := range listWords(column) {
			if slices.ContainsFunc(words, func(word string) bool { return isMisspelling(word, known) }) {
				sharedCount, sharesRareWord = sharedCount+1, sharesRareWord || !slices.Contains(s.CommonWords, known)
			}
		}
		// Most of the name must come from the field: "Dst" does, and "Reply to customer" does not.
		if sharesRareWord && sharedCount > bestCount && 2*sharedCount >= len(words) {
			intended, bestCount = column, sharedCount
		}
	}
	return intended
}

// extraColumns collects the names in a file that are not fields of its schema.
type extraColumns struct {
	schema *Schema
	names  []string
}

// add returns an error if ignoring name could drop a value that was meant for a field. present has the indexes of the fields
// beside name.
func (e *extraColumns) add(name string, present []int) error {
	switch intended := e.schema.findIntendedColumn(name, present); {
	case intended != "":
		return fmt.Errorf("field %.60q is unknown, and resembles %s; correct its name, or give it an unrelated one to have it ignored", name, intended)
	case e.contains(name):
		return nil
	case len(e.names) == maxIgnoredCount:
		return fmt.Errorf("more than %d fields are unknown, expected fields among %s", maxIgnoredCount, strings.Join(e.schema.Columns, ", "))
	}
	e.names = append(e.names, strings.Clone(truncateName(name)))
	return nil
}

func (e *extraColumns) contains(name string) bool {
	return slices.Contains(e.names, truncateName(name))
}

func truncateName(name string) string { return name[:min(len(name), maxComparedBytes+1)] }
